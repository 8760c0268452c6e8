#pragma once

#include <unordered_map>

#include "checker/history.h"
#include "checker/reserved_load.h"

namespace wavelength {

struct SampledReservation {
  ReservedRates rates;
  // The highest rate within each sample's kReservedInterval, rounded up to the ledger's resolution.
  ReservedRates interval_rates;
  BurstSizes burst_sizes;  // Only if the reservation has a burst.
};

// A malformed reservation has no value.
using SampledReservations =
    std::unordered_map<const pb::Reservation*, std::optional<SampledReservation>>;

// Sets the value of each key of `reservations` to its rates at the ascending `times`. Uses several
// threads for many keys.
void SampleReservations(const TitlesByVersion& titles, double byte_scale,
                        std::span<const Duration> times, SampledReservations& reservations);

}  // namespace wavelength
