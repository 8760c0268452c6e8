#include "node/core/capacity/path_reporter.h"

#include "capacity/media/lasting_delay.h"

namespace wavelength {
namespace {

// A report delays the detection of a drop by this many slots, and costs each controller a message.
constexpr int kSlotsPerReport = 2;
// The estimate of the ledger time varies by less. It is half of the slack in the shortest proof.
constexpr Duration kMaxSlotJitter = 1ms;
// Media counts when it is acknowledged, which is a request's and a reply's round trip into a cycle,
// and is read at the end of that slot.
constexpr Duration kMediaDelay = 2 * kSlotTime;
// A path with this queue stays busy until the next timestamp, so more padding would only displace
// media.
constexpr Duration kMaxPaddedQueueDelay = kSlotTime * 3 / 2;
// A relay with this queue can receive no more, so padding would prove nothing of a shared link.
constexpr Duration kMaxPaddedIngressDelay = kSlotTime;

}  // namespace

Rate PathReporter::GetOfferedRate(const std::string& region, Instant now) const {
  Rate rate;
  for (const auto& [shard, offer] : offers_) {
    const auto& rates = offer.order.offered_bps_by_region();
    const auto entry = rates.find(region);
    if (now < offer.end_time && entry != rates.end()) rate = std::max(rate, Rate(entry->second));
  }
  return rate;
}

void PathReporter::HandleOffer(uint32_t shard, const pb::PathOffer& offer, Instant now) {
  for (const auto& [region, rate_bps] : offer.offered_bps_by_region()) {
    if (GetOfferedRate(region, now) > Rate()) continue;
    paths_[region].account.StartOffer(Rate(rate_bps), offer.is_immediate() ? 0us : kMediaDelay,
                                      now);
  }
  offers_[shard] = {offer, now + std::min(Duration(offer.duration_us()), kBatchCycle)};
}

void PathReporter::AddQueueDelay(const std::string& region, Duration delay,
                                 const TimestampMessage& reply) {
  Path& path = paths_[region];
  const Duration ingress_delay = reply.ingress_delay;
  path.stolen_cpu_percent = reply.stolen_cpu_percent;
  path.is_congested = delay >= kMaxPaddedQueueDelay || ingress_delay >= kMaxPaddedIngressDelay;
  delay = SubtractKnownDelay(delay, ingress_delay);
  path.slot_delay = std::min(delay, path.slot_delay.value_or(delay));
}

void PathReporter::HandleReading(const LinkReading& reading, Instant cycle_origin,
                                 const LedgerOrigins& ledger_origins, Duration egress_delay) {
  const int64_t end_slot = (reading.time - cycle_origin) / kSlotTime;
  const auto send_report = [this] {
    if (report_.slot_count() > 0) effects_.ReportPaths(std::exchange(report_, {}));
  };
  // After a pause of this process or a change of the ledger time, the leaders have left those
  // slots.
  const bool is_continued = std::abs(end_slot - next_slot_) <= kSlotsPerCycle;
  const bool has_new_region = std::ranges::any_of(
      reading.regions, [&](const auto& entry) { return paths_.try_emplace(entry.first).second; });
  if (!is_continued || has_new_region || std::cmp_not_equal(report_.paths_size(), paths_.size()))
    send_report();
  for (; is_continued && next_slot_ < end_slot; ++next_slot_) {
    const Instant end_time = cycle_origin + kSlotTime * (next_slot_ + 1);
    const double fraction = ToSeconds(end_time - reading_time_) /
                            ToSeconds(std::max(reading.time - reading_time_, Duration(1)));
    for (const auto& [shard, origin] : ledger_origins)
      report_.mutable_ledger_time_us_by_shard()->insert({shard, (end_time - origin).count()});
    AppendSlot(reading, std::clamp(fraction, 0.0, 1.0), egress_delay);
    if ((next_slot_ + 1) % kSlotsPerReport == 0) send_report();
  }
  if (!is_continued) {
    next_slot_ = end_slot;
    reported_time_ = reading.time;
  }
  reading_time_ = reading.time;
  for (const auto& [region, totals] : reading.regions) {
    Path& path = paths_[region];
    path.account.AddMedia(totals.media - std::exchange(path.totals, totals).media);
    if (!is_continued) path.reported_totals = totals;
  }
}

// The slot ends at `fraction` of the time from the last reading to `reading`.
void PathReporter::AppendSlot(const LinkReading& reading, double fraction, Duration egress_delay) {
  if (report_.slot_count() == 0) {
    report_.set_first_slot(next_slot_);
    for (const auto& [region, path] : paths_) report_.add_paths()->set_region(region);
  }
  report_.set_slot_count(report_.slot_count() + 1);
  // A slot lasts longer if the ledger time has stepped back, as at a takeover. Its bytes must not
  // prove a higher rate than that of its whole duration.
  const Instant end_time =
      reading_time_ + FromSeconds(ToSeconds(reading.time - reading_time_) * fraction);
  const Duration duration = end_time - std::exchange(reported_time_, end_time);
  const double scale =
      duration > kSlotTime + kMaxSlotJitter ? ToSeconds(kSlotTime) / ToSeconds(duration) : 1;
  for (pb::PathSlots& slots : *report_.mutable_paths()) {
    Path& path = paths_.at(slots.region());
    const auto entry = reading.regions.find(slots.region());
    const DeliveredTotals totals = entry == reading.regions.end() ? path.totals : entry->second;
    const auto take_size = [&](Bytes DeliveredTotals::* field) {
      const Bytes total =
          path.totals.*field + (totals.*field - path.totals.*field).ScaleBy(fraction);
      return (total - std::exchange(path.reported_totals.*field, total)).ScaleBy(scale).count();
    };
    slots.set_stolen_cpu_percent(std::max(stolen_cpu_percent_, path.stolen_cpu_percent));
    slots.add_media_bytes(take_size(&DeliveredTotals::media));
    slots.add_padding_bytes(take_size(&DeliveredTotals::padding));
    const std::optional<Duration> delay = std::exchange(path.slot_delay, std::nullopt);
    slots.add_queue_delay_us(static_cast<int32_t>(
        delay ? std::min<Duration>(SubtractKnownDelay(*delay, egress_delay), 1min).count() : -1));
  }
}

Instant PathReporter::SendPadding(
    Instant now, const std::function<void(const std::string&, Bytes)>& send_padding) {
  Instant next_time = Instant::max();
  for (auto& [region, path] : paths_) {
    const Rate rate = GetOfferedRate(region, now);
    if (rate <= Rate()) continue;
    if (now >= path.account.GetNextPaddingTime(rate) - kPaddingInterval / 2) {
      const Bytes size = path.account.TakePadding(rate, now);
      if (size > 0_B && !path.is_congested) send_padding(region, size);
    }
    next_time = std::min(next_time, path.account.GetNextPaddingTime(rate));
  }
  return next_time;
}

}  // namespace wavelength
