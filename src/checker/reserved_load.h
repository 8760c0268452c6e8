#pragma once

#include <optional>
#include <span>
#include <vector>

#include "catalog/title.h"
#include "protocol/reservation.pb.h"
#include "protocol/window_size.h"

namespace wavelength {

// The rates, in bits per second, that one reservation holds at a list of ledger times.
struct ReservedRates {
  std::vector<int64_t> send;
  std::vector<int64_t> fetch;
};

// The promises hold for each interval of this length, counted from ledger time 0.
inline constexpr Duration kReservedInterval = 1s;

// The bytes that each hop transfers before the end of the startup.
struct BurstSizes {
  Bytes send;
  Bytes fetch;
};

// The schedules of one reservation, which must outlive this object.
class ReservedSchedules {
 public:
  // Returns nothing if a schedule refers to something that `title`, which may be null, does not
  // have.
  static std::optional<ReservedSchedules> Decode(const pb::Reservation& reservation,
                                                 const Title* title);

  // Evaluates the formula in reservation.proto at the ascending `times`, and takes the highest rate
  // of the `interval` that contains each.
  ReservedRates SampleRates(std::span<const Duration> times, Duration interval = 1us) const;
  BurstSizes ComputeBurstSizes() const;
  const Polyline& send_points() const { return send_.points; }

 private:
  // Without a schedule, a hop has no points.
  struct Hop {
    Polyline points;
    std::vector<int64_t> rates;  // Element i is that of the segment that ends at point i + 1.
  };

  explicit ReservedSchedules(const pb::Reservation& reservation) : reservation_(&reservation) {}

  bool DecodeHop(const pb::ReservedSchedule& schedule, const Title* title, Hop& hop) const;
  std::vector<int64_t> SampleHop(const Hop& hop, int64_t floor, std::span<const Duration> times,
                                 Duration interval) const;
  Bytes ComputeBurstSize(const pb::ReservedSchedule& schedule, const Hop& hop) const;

  const pb::Reservation* reservation_;
  Hop send_;
  Hop fetch_;
};

// What the reservation holds of its relay's buffer at the ledger time `time`.
inline Bytes GetBufferSize(const pb::Reservation& reservation, Duration time) {
  return GetWindowSize(Bytes(reservation.relay_buffer_bytes()), reservation.window_size_fractions(),
                       time - Duration(reservation.cohort_start_us()));
}

}  // namespace wavelength
