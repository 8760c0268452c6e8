#pragma once

#include <chrono>
#include <cmath>
#include <compare>
#include <concepts>
#include <cstdint>

namespace wavelength {

using namespace std::chrono_literals;

// Intervals, and positions on a title's decode timeline.
using Duration = std::chrono::microseconds;

// A reading of one process's monotonic clock, or of a virtual one. Never sent to another node.
using Instant = std::chrono::time_point<std::chrono::steady_clock, Duration>;

// Drivers only: a core receives the time as an argument.
inline Instant ReadClock() {
  return std::chrono::time_point_cast<Duration>(std::chrono::steady_clock::now());
}

// Drivers only: the wall clock, which can jump, as the time since the Unix epoch.
inline Duration ReadUnixTime() {
  return std::chrono::duration_cast<Duration>(std::chrono::system_clock::now().time_since_epoch());
}

constexpr double ToSeconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

inline Duration FromSeconds(double seconds) { return Duration(std::llround(seconds * 1e6)); }

// A signed 64-bit amount that does not mix with amounts of another Unit.
template <typename Unit>
class Quantity {
 public:
  constexpr Quantity() = default;
  constexpr explicit Quantity(int64_t count) : count_(count) {}

  constexpr int64_t count() const { return count_; }

  // Multiplies by `factor` and rounds to the nearest integer.
  Quantity ScaleBy(double factor) const {
    return Quantity(std::llround(static_cast<double>(count_) * factor));
  }

  constexpr auto operator<=>(const Quantity&) const = default;
  constexpr Quantity operator+(Quantity other) const { return Quantity(count_ + other.count_); }
  constexpr Quantity operator-(Quantity other) const { return Quantity(count_ - other.count_); }
  constexpr Quantity operator-() const { return Quantity(-count_); }
  constexpr Quantity& operator+=(Quantity other) { return *this = *this + other; }
  constexpr Quantity& operator-=(Quantity other) { return *this = *this - other; }
  constexpr Quantity operator*(std::integral auto factor) const {
    return Quantity(count_ * static_cast<int64_t>(factor));
  }
  constexpr Quantity operator/(std::integral auto divisor) const {
    return Quantity(count_ / static_cast<int64_t>(divisor));
  }
  constexpr double operator/(Quantity other) const {
    return static_cast<double>(count_) / static_cast<double>(other.count_);
  }

 private:
  int64_t count_ = 0;
};

// A size or a byte offset.
using Bytes = Quantity<struct ByteUnit>;
// count() is in bits per second.
using Rate = Quantity<struct BitsPerSecondUnit>;

constexpr Bytes operator""_B(unsigned long long count) { return Bytes(1) * count; }
constexpr Bytes operator""_KiB(unsigned long long count) { return Bytes(1 << 10) * count; }
constexpr Bytes operator""_MiB(unsigned long long count) { return Bytes(1 << 20) * count; }
constexpr Bytes operator""_GiB(unsigned long long count) { return Bytes(1 << 30) * count; }
constexpr Rate operator""_kbps(unsigned long long count) { return Rate(1'000) * count; }
constexpr Rate operator""_Mbps(unsigned long long count) { return Rate(1'000'000) * count; }
constexpr Rate operator""_Gbps(unsigned long long count) { return Rate(1'000'000'000) * count; }

// value * numerator / denominator without intermediate overflow, for a non-negative product and a
// positive denominator.
constexpr int64_t MultiplyDivideFloor(int64_t value, int64_t numerator, int64_t denominator) {
  int64_t product = 0;
  if (!__builtin_mul_overflow(value, numerator, &product)) return product / denominator;
  return static_cast<int64_t>(static_cast<__int128>(value) * numerator / denominator);
}

constexpr int64_t MultiplyDivideCeil(int64_t value, int64_t numerator, int64_t denominator) {
  const int64_t quotient = MultiplyDivideFloor(value, numerator, denominator);
  return quotient +
         (static_cast<__int128>(quotient) * denominator < static_cast<__int128>(value) * numerator);
}

// The rate, in bits per second, of one byte per microsecond.
inline constexpr int64_t kBytePerMicrosecond = 8'000'000;

// The bytes that `rate` transfers in `duration`, rounded down.
constexpr Bytes operator*(Rate rate, Duration duration) {
  return Bytes(MultiplyDivideFloor(rate.count(), duration.count(), kBytePerMicrosecond));
}

// The least rate that transfers `size` within a positive `duration`.
constexpr Rate operator/(Bytes size, Duration duration) {
  return Rate(MultiplyDivideCeil(size.count(), kBytePerMicrosecond, duration.count()));
}

// The least time in which a positive `rate` transfers `size`.
constexpr Duration operator/(Bytes size, Rate rate) {
  return Duration(MultiplyDivideCeil(size.count(), kBytePerMicrosecond, rate.count()));
}

}  // namespace wavelength
