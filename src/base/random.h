#pragma once

#include <cmath>
#include <cstdint>

namespace wavelength {

// The SplitMix64 finalizer: a bijection in which each input bit affects every output bit.
constexpr uint64_t MixBits(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

inline constexpr uint64_t kSplitMixIncrement = 0x9e3779b97f4a7c15;

// Returns an independent seed for element `index` of the collection that `seed` generates.
constexpr uint64_t DeriveSeed(uint64_t seed, uint64_t index) {
  return MixBits(MixBits(seed) + (index + 1) * kSplitMixIncrement);
}

// A seeded generator whose sequence, unlike those of the standard distributions, does not depend
// on the C++ library. Not for secrets.
class Random {
 public:
  explicit Random(uint64_t seed) : state_(seed) {}

  uint64_t DrawBits() { return MixBits(state_ += kSplitMixIncrement); }

  // Uniform in [0, count).
  uint64_t DrawIndex(uint64_t count) {
    return static_cast<uint64_t>(static_cast<unsigned __int128>(DrawBits()) * count >> 64);
  }

  // Uniform in [low, high).
  double DrawUniform(double low = 0, double high = 1) {
    return low + (high - low) * static_cast<double>(DrawBits() >> 11) * 0x1p-53;
  }

  bool DrawBernoulli(double probability) { return DrawUniform() < probability; }

  double DrawExponential(double mean) { return -mean * std::log1p(-DrawUniform()); }

 private:
  uint64_t state_;
};

}  // namespace wavelength
