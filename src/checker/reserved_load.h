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

// Evaluates the formula in reservation.proto at the ascending `times`. Returns nothing if a
// schedule refers to something that `title`, which may be null, does not have.
std::optional<ReservedRates> SampleReservedRates(const pb::Reservation& reservation,
                                                 const Title* title,
                                                 std::span<const Duration> times);

}  // namespace wavelength
