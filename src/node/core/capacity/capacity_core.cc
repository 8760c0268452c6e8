#include "node/core/capacity/capacity_core.h"

#include <spdlog/spdlog.h>

#include "capacity/link_rates.h"

namespace wavelength {
namespace {

// A worker sleeps for one tick of its timer, and the link stays busy if it wakes a tick late.
constexpr Duration kPacerBurst = 2ms;
// A wakeup can wait this long for another thread's time slice, which stops no queue or device.
constexpr Duration kMaxSchedulingDelay = 4ms;
// Shorter than the measurement of a drop, and as long as five timestamps to origins.
constexpr Duration kMaxOriginSilenceTime = 10 * kSlotTime;
// A takeover ends sooner, so origins leave the ledger time only of a shard that has stopped.
constexpr Duration kShardTimeout = 3s;
// The longest step interval is four cycles, so their mean includes every stream.
constexpr int kMediaAveragingSlotCount = 4 * kSlotsPerCycle;
// Proofs outlast a partition by three cycles, and replies can follow its end by three more. Twice
// that many cycles with proofs and without a reply have another cause.
constexpr int kMaxUnansweredCycleCount = 12;
// The kernel counts steal time in ticks of 10 ms, and a reading costs as much as several datagrams.
constexpr Duration kStealReadingInterval = kBatchCycle / 2;

uint32_t ConvertToPercent(double fraction) { return static_cast<uint32_t>(fraction * 100); }

}  // namespace

CapacityCommand::CapacityCommand(const pb::NodeCommand& command, Instant arrival_time)
    : shard(command.shard()),
      epoch(command.epoch()),
      ledger_origin(arrival_time - Duration(command.ledger_time_us())),
      egress_demand(command.egress_demand_bps()),
      ingress_demand(command.ingress_demand_bps()),
      cycle_offset(Duration(command.cycle_offset_us()) % kBatchCycle),
      batch_spread(std::clamp(Duration(command.batch_spread_us()), 0us, kBatchCycle)) {
  if (command.has_path_offer()) path_offer = command.path_offer();
}

CapacityCore::CapacityCore(const pb::NodeHello& hello, double byte_scale, NodePacing pacing,
                           CapacityEffects& effects)
    : effects_(effects),
      batch_clock_(pacing.batch_clock),
      timestamps_(hello, std::bind_front(&CapacityEffects::SendTimestamp, &effects)) {
  const auto add_link = [&](LinkDirection direction, LinkPacer& pacer, int64_t wire_bps) {
    pacer.SetMaxBurst(kPacerBurst);
    links_.push_back({direction,
                      pacer,
                      {LinkKind::kNode, ConvertWireRateToGoodput(Rate(wire_bps)), byte_scale}});
    return links_.back().estimator.GetCapacity();
  };
  capacity_.set_version(1);
  *capacity_.mutable_egress() =
      add_link(LinkDirection::kEgress, *pacing.egress, hello.configured_egress_bps());
  if (pacing.ingress == nullptr) {
    path_reporter_.emplace(effects);
    return;
  }
  *capacity_.mutable_ingress() =
      add_link(LinkDirection::kIngress, *pacing.ingress, hello.configured_ingress_bps());
}

void CapacityCore::HandleCommand(const CapacityCommand& command, Instant now) {
  Shard& shard = shards_.try_emplace(command.shard, Shard{command}).first->second;
  // A ControllerSession keeps the ledger time of a former leader, which a restarted node lacks.
  if (std::exchange(shard.command, command).epoch != command.epoch) shard.delay_filter = {};
  shard.command_time = now;
  ledger_origins_[command.shard] =
      command.ledger_origin -
      shard.delay_filter.AddSample(command.ledger_origin.time_since_epoch(), now);
  if (path_reporter_ && command.path_offer)
    path_reporter_->HandleOffer(command.shard, *command.path_offer, now);
  // This shard, at the latest, is running.
  const auto lowest = std::ranges::find_if(
      shards_, [&](const auto& entry) { return entry.second.command_time > now - kShardTimeout; });
  cycle_origin_ = ledger_origins_.at(lowest->first) + command.cycle_offset;
  if (batch_clock_ != nullptr) batch_clock_->SetTiming({cycle_origin_, command.batch_spread});
}

TimestampMessage CapacityCore::MakeReply(TimestampMessage request, Instant arrival_time,
                                         Instant now) const {
  request.is_reply = true;
  request.request_arrival_time = arrival_time;
  request.reply_time = now;
  request.ingress_delay = path_reporter_ ? 0us : links_.back().lasting_delay.GetDelay();
  request.stolen_cpu_percent = ConvertToPercent(steal_meter_.withheld_fraction());
  return request;
}

void CapacityCore::HandleReply(const TimestampMessage& reply, Instant arrival_time) {
  const auto delays = timestamps_.HandleReply(reply, arrival_time);
  if (!delays) return;
  unanswered_cycle_count_ = 0;
  if (delays->region.empty()) origin_reply_time_ = arrival_time;
  for (Link& link : links_) {
    const Duration delay =
        link.direction == LinkDirection::kEgress ? delays->outbound : delays->inbound;
    link.slot_delay = std::min(delay, link.slot_delay.value_or(delay));
    ++link.slot_timestamp_count;
    link.loss_signal.AddPathDelay(delay, arrival_time);
  }
  if (path_reporter_ && !delays->region.empty())
    path_reporter_->AddQueueDelay(delays->region, delays->outbound, reply);
}

Instant CapacityCore::Flush(Instant now) {
  if (now - kMaxSchedulingDelay > flush_time_) withheld_time_ += now - flush_time_;
  const bool ends_slot = now >= slot_end_time_;
  if (ends_slot) EndSlot(now);
  const bool is_measuring_drop =
      std::ranges::any_of(links_, [](Link& link) { return link.estimator.is_measuring_drop(); });
  // Before the padding, which would delay it.
  if (ends_slot || (is_measuring_drop && now >= timestamp_time_ + kPaddingInterval)) {
    if (is_measuring_drop || IsTimestampDue(now)) {
      timestamp_time_ = now;
      timestamps_.SendToNextPeer(now);
    }
    if (ends_slot) timestamps_.SendToRegions(now);
    for (Link& link : links_) SendMinPadding(link, now);
  }
  Instant next_time = slot_end_time_;
  if (is_measuring_drop) next_time = std::min(next_time, timestamp_time_ + kPaddingInterval);
  if (path_reporter_) {
    LinkPacer& pacer = links_.front().pacer;
    // Media has priority, and keeps the pacer busy while any waits.
    const bool is_ready = pacer.IsIdleBy(now + kPaddingInterval / 2);
    const auto send_padding = [&](const std::string& region, Bytes size) {
      if (!is_ready || !pacer.IsIdleBy(now + 2 * kPaddingInterval)) return;
      pacer.ConsumeBytes(size, now);
      effects_.SendPathPadding(region, size);
    };
    next_time = std::min(next_time, path_reporter_->SendPadding(now, send_padding));
  }
  for (Link& link : links_) next_time = std::min(next_time, SendPadding(link, now));
  flush_time_ = std::max(next_time, now);
  return next_time;
}

bool CapacityCore::IsTimestampDue(Instant now) const {
  return now >= timestamp_time_ + kSlotTime * kQuietSlotCount - kSlotTime / 2 ||
         std::ranges::any_of(links_, &Link::may_have_queue);
}

void CapacityCore::EndSlot(Instant now) {
  const int64_t slot = (now - cycle_origin_ + kSlotTime / 4) / kSlotTime;
  slot_end_time_ = cycle_origin_ + kSlotTime * (slot + 1);
  const bool starts_cycle = std::exchange(cycle_, slot / kSlotsPerCycle) != slot / kSlotsPerCycle;
  // An origin's egress and a relay's ingress carry only traffic between nodes.
  const CapacityEstimator& node_link = links_.back().estimator;
  if (starts_cycle && timestamps_.has_peers() && !LacksTimestamps())
    unanswered_cycle_count_ += node_link.measured() > node_link.target() / 2;
  MeasureStarvation(now);
  for (Link& link : links_) {
    ReadSlot(link);
    // Each shard extrapolates its demand from its share to the whole link.
    Rate demand;
    for (const auto& [index, shard] : shards_) {
      demand =
          std::max(demand, link.direction == LinkDirection::kEgress ? shard.command.egress_demand
                                                                    : shard.command.ingress_demand);
    }
    link.estimator.SetDemand(demand, now);
    if (starts_cycle) link.estimator.StartCycle(now);
    link.pacer.SetRate(link.estimator.GetPacingRate(now));
  }
  withheld_time_ = 0us;
  if (path_reporter_ && !shards_.empty()) {
    const Link& egress = links_.front();
    path_reporter_->SetStolenCpuPercent(ConvertToPercent(steal_meter_.withheld_fraction()));
    path_reporter_->HandleReading(*egress.reading, cycle_origin_, ledger_origins_,
                                  egress.lasting_delay.GetDelay());
  }
  ReportCapacity();
}

void CapacityCore::MeasureStarvation(Instant now) {
  total_withheld_time_ += withheld_time_;
  if (steal_reading_time_ > now - kStealReadingInterval + kSlotTime / 2) return;
  steal_reading_time_ = now;
  lateness_meter_.AddSample(total_withheld_time_, now);
  steal_meter_.AddSample(effects_.ReadStolenTime(), now);
}

void CapacityCore::ReadSlot(Link& link) {
  const std::optional<LinkReading> last =
      std::exchange(link.reading, effects_.ReadLink(link.direction));
  const Bytes consumed_size = link.pacer.GetConsumedSize();
  const Bytes submitted = consumed_size - std::exchange(link.slot_consumed_size, consumed_size);
  const std::optional<Duration> delay = std::exchange(link.slot_delay, std::nullopt);
  if (delay) link.lasting_delay.AddSlot(*delay);
  link.last_delay = delay.value_or(link.last_delay);
  link.may_have_queue =
      link.last_delay >= kMinQueueDelay || submitted > link.estimator.target() * kSlotTime / 2;
  const int timestamp_count = std::exchange(link.slot_timestamp_count, 0);
  // Bytes count when they are acknowledged. If padding counted sooner than the media that crossed
  // the link with it, a window in which its share grows would exceed the link's rate.
  const Bytes padding_total = link.delayed_padding.AddSample(
      link.reading->totals.padding, link.reading->media_lag, link.reading->time);
  const Bytes padding = padding_total - std::exchange(link.padding_total, padding_total);
  if (!last || link.reading->time <= last->time) return;
  const Duration duration = link.reading->time - last->time;
  const Bytes media = link.reading->totals.media - last->totals.media;
  const Bytes lossy_size = link.reading->lossy_size - last->lossy_size;
  // A relay reads its egress first. No link follows its ingress, which counts arrivals.
  const std::optional<Duration> reverse_delay = links_.back().slot_delay;
  // The queues and losses on paths to other relays can all be those of their full ingress links.
  const bool is_attributable = path_reporter_ || link.direction == LinkDirection::kIngress ||
                               origin_reply_time_ >= link.reading->time - kMaxOriginSilenceTime;
  const bool has_loss = link.loss_signal.AddSlot(media + padding, lossy_size, link.reading->time);
  link.media_rate += (media / duration - link.media_rate) / kMediaAveragingSlotCount;
  link.estimator.AddSlot({.end_time = link.reading->time,
                          .duration = duration,
                          .delivered = media + padding,
                          .submitted = submitted,
                          .queue_delay = is_attributable ? delay : std::nullopt,
                          .timestamp_count = timestamp_count,
                          .withheld_time = std::min(withheld_time_, duration),
                          .stolen_fraction = steal_meter_.withheld_fraction(),
                          .late_fraction = lateness_meter_.withheld_fraction(),
                          .reverse_delay = reverse_delay,
                          .has_loss = has_loss && is_attributable,
                          .lacks_timestamps = LacksTimestamps()});
  spdlog::trace(
      "{} slot: time_us {} duration_us {} media {} padding {} submitted {} delay_us {} "
      "target_bps {} measured_bps {} limit_bps {} measuring {:d} timestamps {} lossy {} "
      "withheld_us {} stolen_fraction {:.2f}",
      link.direction == LinkDirection::kEgress ? "egress" : "ingress",
      (link.reading->time - cycle_origin_).count(), duration.count(), media.count(),
      padding.count(), submitted.count(), delay.value_or(-1us).count(),
      link.estimator.target().count(), link.estimator.measured().count(),
      link.estimator.limit().count(), link.estimator.is_measuring_drop(), timestamp_count,
      lossy_size.count(), withheld_time_.count(), steal_meter_.withheld_fraction());
}

Instant CapacityCore::SendPadding(Link& link, Instant now) {
  const std::optional<LinkOffer> offer = link.estimator.GetOffer(now);
  if (!offer) return Instant::max();
  const Bytes consumed_size = link.pacer.GetConsumedSize();
  link.account.AddMedia(consumed_size - std::exchange(link.counted_size, consumed_size));
  if (std::exchange(link.offer_start_time, offer->start_time) != offer->start_time) {
    // An origin's batch begins with the arrival of the relays' reads.
    const Duration media_delay = path_reporter_ ? 2 * kSlotTime : kSlotTime;
    link.account.StartOffer(offer->rate, offer->is_immediate ? 0us : media_delay, now);
  }
  const Bytes size = link.account.TakePadding(offer->rate, now);
  if (!link.pacer.IsIdleBy(now + kPaddingInterval)) {
    // Media that a full socket interrupts can occupy the pacer at most calls and yet fall short.
    link.account.PostponePadding(size);
  } else if (size > 0_B) {
    // Padding that was due earlier takes the time in which the link has been idle since.
    link.pacer.ConsumeBytes(size, now - std::max(size / offer->rate - kPaddingInterval, 0us));
    link.counted_size += size;
    effects_.TransferPadding(link.direction, size);
  }
  return link.account.GetNextPaddingTime(offer->rate);
}

void CapacityCore::SendMinPadding(Link& link, Instant now) {
  const Bytes size = link.estimator.GetMinPaddingRate() * kPaddingInterval;
  if (size == 0_B) return;
  link.pacer.ConsumeBytes(size, now);
  effects_.TransferPadding(link.direction, size);
}

bool CapacityCore::LacksTimestamps() const {
  return unanswered_cycle_count_ >= kMaxUnansweredCycleCount;
}

void CapacityCore::ReportCapacity() {
  bool has_changed = false;
  for (const Link& link : links_) {
    pb::LinkCapacity& reported = link.direction == LinkDirection::kEgress
                                     ? *capacity_.mutable_egress()
                                     : *capacity_.mutable_ingress();
    const pb::LinkCapacity former = std::exchange(reported, link.estimator.GetCapacity());
    reported.set_used_bps(link.media_rate.count());
    reported.set_withheld_cpu_percent(ConvertToPercent(
        std::max(lateness_meter_.FindPeakFraction(), steal_meter_.FindPeakFraction())));
    reported.set_stolen_cpu_percent(ConvertToPercent(steal_meter_.FindPeakFraction()));
    reported.set_lacks_timestamps(LacksTimestamps());
    has_changed |= reported.limit_bps() != former.limit_bps() ||
                   reported.measured_bps() != former.measured_bps();
  }
  if (has_changed) capacity_.set_version(capacity_.version() + 1);
  effects_.ReportCapacity(capacity_);
}

}  // namespace wavelength
