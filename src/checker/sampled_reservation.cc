#include "checker/sampled_reservation.h"

#include <cmath>
#include <thread>

#include "base/parallel_for.h"

namespace wavelength {
namespace {

constexpr double kRateResolution = 1024;  // Of a reservation, in b/s at byte_scale 1.
// Sampling these takes over ten times as long as starting a thread.
constexpr size_t kMinReservationsPerThread = 64;

// Rounds each positive rate to the next higher multiple of `unit`.
void RoundRatesUp(int64_t unit, std::span<int64_t> rates) {
  int64_t previous_rate = 0;
  int64_t rounded_rate = 0;
  for (int64_t& rate : rates) {
    if (std::exchange(previous_rate, rate) != rate)
      rounded_rate = rate > 0 ? (rate / unit + 1) * unit : 0;
    rate = rounded_rate;
  }
}

std::optional<SampledReservation> SampleReservation(const pb::Reservation& reservation,
                                                    const TitlesByVersion& titles, int64_t unit,
                                                    std::span<const Duration> times) {
  const auto title = titles.find(reservation.request().title_version());
  const std::optional<ReservedSchedules> schedules =
      ReservedSchedules::Decode(reservation, title == titles.end() ? nullptr : title->second);
  if (!schedules) return std::nullopt;
  SampledReservation sampled{schedules->SampleRates(times),
                             schedules->SampleRates(times, kReservedInterval)};
  RoundRatesUp(unit, sampled.interval_rates.send);
  RoundRatesUp(unit, sampled.interval_rates.fetch);
  if (reservation.skipped_delay_us() != 0) sampled.burst_sizes = schedules->ComputeBurstSizes();
  return sampled;
}

}  // namespace

void SampleReservations(const TitlesByVersion& titles, double byte_scale,
                        std::span<const Duration> times, SampledReservations& reservations) {
  const int64_t unit = std::max<int64_t>(1, std::llround(kRateResolution * byte_scale));
  std::vector<SampledReservations::value_type*> entries;
  entries.reserve(reservations.size());
  for (auto& entry : reservations) entries.push_back(&entry);
  const size_t thread_count = std::min<size_t>(std::thread::hardware_concurrency(),
                                               entries.size() / kMinReservationsPerThread + 1);
  RunInParallel(entries.size(), thread_count, [&](size_t index) {
    entries[index]->second = SampleReservation(*entries[index]->first, titles, unit, times);
  });
}

}  // namespace wavelength
