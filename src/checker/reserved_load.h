#pragma once

#include <optional>
#include <span>
#include <vector>

#include "catalog/title.h"
#include "protocol/reservation.pb.h"

namespace wavelength {

// The rates, in bits per second, that one reservation holds at a list of ledger times.
struct ReservedRates {
  std::vector<int64_t> send;
  std::vector<int64_t> fetch;
};

// The promises hold for each interval of this length, counted from ledger time 0.
inline constexpr Duration kReservedInterval = 1s;

// Evaluates the formula in reservation.proto at the ascending `times`, and takes the highest rate
// of the `interval` that contains each. Returns nothing if a schedule refers to something that
// `title`, which may be null, does not have.
std::optional<ReservedRates> SampleReservedRates(const pb::Reservation& reservation,
                                                 const Title* title,
                                                 std::span<const Duration> times,
                                                 Duration interval = 1us);

// The bytes that each hop transfers before the end of the startup.
struct BurstSizes {
  Bytes send;
  Bytes fetch;
};

// Requires that SampleReservedRates accepts the arguments.
BurstSizes ComputeBurstSizes(const pb::Reservation& reservation, const Title& title);

}  // namespace wavelength
