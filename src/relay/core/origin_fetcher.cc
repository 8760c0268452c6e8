#include "relay/core/origin_fetcher.h"

#include <algorithm>

#include "protocol/timing.h"
#include "relay/core/step_scheduler.h"
#include "smoothing/guard_time.h"

namespace wavelength {
namespace {

constexpr Duration kMonitorPollInterval = 2 * StepScheduler::kTick;

// A read is postponed, to merge it with the next, while the window holds this many times its size.
constexpr int kMinWindowToReadRatio = 3;

// A viewer's stream has one pending read, so without read-ahead it is late by twice the reply time.
// With less guard time than this, it reads ahead even from a congested origin.
constexpr Duration kMinGuardTimeWithoutReadAhead = 1s;

// A stream leaves a silent origin while it has this long to get its bytes from the other one.
constexpr Duration kMinGuardTimeAtSilentOrigin = kFailoverGuardTime;
// Longer than an origin takes to repair a damaged range.
constexpr Duration kRefusalTimeout = 2s;
constexpr int64_t kMaxPendingFillReadCount = 64;

// Whether a pending read's current `deadline` is soon, and well before its `stated_deadline`.
bool IsNeededSooner(Instant deadline, Instant stated_deadline, Instant now) {
  return deadline <
         std::min(now + kMinGuardTimeWithoutReadAhead, stated_deadline - kMaxWriteInterval);
}

}  // namespace

void OriginFetcher::WatchOrigins(const RelayPlan& plan, Instant now) {
  monitor_.WatchOrigin(plan.origin, now);
  monitor_.WatchOrigin(plan.backup_origin, now);
}

void OriginFetcher::EnqueueStream(RelayStream& stream, Instant now) {
  if (!CanBeginRead(stream)) return;
  queue_.Push(stream, ComputeReadDeadline(stream, stream.window().GetRequestedOffset(), now));
}

bool OriginFetcher::AreOriginsDown(const RelayPlan& plan) const {
  return MayBePartitioned() && !plan.backup_origin.empty() && monitor_.IsDown(plan.origin) &&
         monitor_.IsDown(plan.backup_origin);
}

bool OriginFetcher::LacksOrigin(RelayStream& stream, Instant now) const {
  if (stream.origins().IsRefusedSince(now - kRefusalTimeout) && stream.send_pacer().IsDrained()) {
    return true;
  }
  const RelayPlan& plan = stream.plan();
  return AreOriginsDown(plan) && plan.clock_mode != pb::CLOCK_STOPPED &&
         stream.window().GetAvailableEnd(plan) < plan.end_offset;
}

std::optional<BufferRange> OriginFetcher::FindReadDestination(const std::string& origin,
                                                              ReadId id) {
  RelayStream* stream = FindReader(reads_by_origin_[origin], id);
  return stream ? stream->window().FindReadDestination(id) : std::nullopt;
}

void OriginFetcher::HandleActivity(const std::string& origin, Instant now) {
  resources_.delivery_meter().RecordActivity(origin);
  monitor_.RecordActivity(origin, !reads_by_origin_[origin].empty(), now);
}

void OriginFetcher::HandleFailure(const std::string& origin, Instant now) {
  effects_.CloseOrigin(origin);
  const PendingReads reads = std::exchange(reads_by_origin_[origin], {});
  for (const auto& [id, read] : reads) {
    RelayStream* stream = FindReader(reads, id);
    if (!stream) continue;
    stream->window().CancelRead(id);
    EnqueueStream(*stream, now);
  }
  counters_.origin_failure_count += monitor_.RecordFailure(origin, now);
}

RelayStream* OriginFetcher::HandleReply(const std::string& origin, ReadId id, ReadStatus status,
                                        Instant now) {
  PendingReads& reads = reads_by_origin_[origin];
  RelayStream* stream = FindReader(reads, id);
  if (const auto read = reads.find(id); read != reads.end()) {
    if (status == ReadStatus::kOk) read->second.metered_read.MarkDelivered();
    reads.erase(read);
  }
  resources_.delivery_meter().RecordActivity(origin);
  monitor_.RecordActivity(origin, !reads.empty(), now);
  if (!stream) return nullptr;
  StreamWindow& window = stream->window();
  if (status != ReadStatus::kOk) {
    window.CancelRead(id);
    stream->origins().RecordRefusal(now);
    // Only the primary's refusal is retried at once, so that two refusing origins cause no loop.
    const bool is_switched = origin == stream->origins().current() && TrySwitchOrigin(*stream, now);
    if (is_switched && origin == stream->plan().origin) EnqueueStream(*stream, now);
    return nullptr;
  }
  counters_.fetched_byte_count += window.FindReadDestination(id)->size.count();
  window.CompleteRead(id);
  stream->origins().ClearRefusals();
  if (stream->GetFetchTarget() > window.GetRequestedOffset()) EnqueueStream(*stream, now);
  return stream;
}

Instant OriginFetcher::Flush(Instant now) {
  if (now >= poll_time_) {
    poll_time_ = now - now.time_since_epoch() % kMonitorPollInterval + kMonitorPollInterval;
    for (const std::string& origin : monitor_.PollOrigins(now)) HandleFailure(origin, now);
    for (auto& [origin, reads] : reads_by_origin_) CancelStaleReads(origin, reads, now);
  }
  const LinkPacer& pacer = resources_.ingress_pacer();
  while (!queue_.empty()) {
    if (!pacer.IsReady(now)) {
      backlog_start_time_ = std::min(backlog_start_time_, now);
      return std::min(pacer.GetResumeTime(), poll_time_);
    }
    if (RelayStream* stream = queue_.Pop()) RequestNextRange(*stream, now);
  }
  backlog_start_time_ = Instant::max();
  return monitor_.empty() ? Instant::max() : poll_time_;
}

RelayStream* OriginFetcher::FindReader(const PendingReads& reads, ReadId id) {
  const auto entry = reads.find(id);
  RelayStream* stream =
      entry == reads.end() ? nullptr : FindStream(streams_, entry->second.stream_id);
  return stream && stream->window().FindReadDestination(id) ? stream : nullptr;
}

bool OriginFetcher::SelectOrigin(RelayStream& stream, Instant now) {
  return !monitor_.IsDown(stream.origins().current()) || TrySwitchOrigin(stream, now);
}

bool OriginFetcher::TrySwitchOrigin(RelayStream& stream, Instant now) {
  if (monitor_.IsDown(stream.origins().alternate())) return false;
  stream.origins().SelectAlternate();
  stream.MarkOffPlan(now);
  ++counters_.origin_switch_count;
  if (!stream.plan().is_range_probe && stream.TakeOffPlanReport(now)) {
    effects_.SendReport(stream.MakeReport(pb::REPORT_OFF_PLAN, now));
  }
  return true;
}

Duration OriginFetcher::GetMaxReadTime(const std::string& origin) const {
  return monitor_.GetRoundTrip(origin) + kMaxQueueDelay + LinkPacer::kMaxBurst;
}

bool OriginFetcher::CanBeginRead(RelayStream& stream) const {
  const auto pending_count = static_cast<int64_t>(stream.window().pending_read_count());
  if (pending_count == 0) return true;
  if (!stream.plan().is_cache_fill || pending_count >= kMaxPendingFillReadCount) return false;
  const Bytes window_size =
      stream.plan().fetch_schedule.GetCatchUpRate() * GetMaxReadTime(stream.origins().current());
  return resources_.max_transfer_size() * pending_count < window_size;
}

bool OriginFetcher::IsCongested(const std::string& origin, Instant now) {
  const PendingReads& reads = reads_by_origin_[origin];
  const Instant request_time = reads.empty() ? now : reads.begin()->second.request_time;
  return now - std::min(request_time, backlog_start_time_) > GetMaxReadTime(origin);
}

Instant OriginFetcher::ComputeReadDeadline(RelayStream& stream, Bytes offset, Instant now) {
  const StreamWindow& window = stream.window();
  const Instant deadline = stream.GetDeadline(offset, now);
  const bool should_yield = stream.plan().is_cache_fill && !window.HasUnmetCacheDemand() &&
                            IsCongested(stream.origins().current(), now);
  return should_yield ? std::max(deadline, now + kFailoverGuardTime) : deadline;
}

void OriginFetcher::CancelStaleReads(const std::string& origin, PendingReads& reads, Instant now) {
  const Instant stale_time = now - GetMaxReadTime(origin);
  const bool is_silent = monitor_.IsSilentOrDown(origin, now);
  for (auto entry = reads.begin();
       entry != reads.end() && entry->second.request_time < stale_time;) {
    const auto& [id, read] = *entry;
    if (RelayStream* stream = FindReader(reads, id)) {
      const Instant deadline = ComputeReadDeadline(*stream, read.offset, now);
      // A former origin can be slow without being silent, as after a deep drop of its link.
      const bool leaves_origin = origin != stream->origins().current() ||
                                 (is_silent && deadline < now + kMinGuardTimeAtSilentOrigin &&
                                  !monitor_.IsSilentOrDown(stream->origins().alternate(), now) &&
                                  TrySwitchOrigin(*stream, now));
      if (!leaves_origin && !IsNeededSooner(deadline, read.deadline, now)) {
        ++entry;
        continue;
      }
      stream->window().CancelRead(id);
      EnqueueStream(*stream, now);
    }
    effects_.SendRead(origin, MakeReadCancellation(id));
    entry = reads.erase(entry);
  }
}

Bytes OriginFetcher::ChooseReadSize(RelayStream& stream, Bytes due_size, Instant now) {
  if (stream.plan().is_cache_fill) return due_size;
  const Bytes offset = stream.window().fetched_offset();
  const Bytes max_size = resources_.max_transfer_size();
  const bool has_slack = offset - stream.GetSendTarget() >= due_size * kMinWindowToReadRatio;
  if (has_slack && due_size < max_size * 3 / 4) return 0_B;
  if (stream.send_pacer().guard_time() >= kMinGuardTimeWithoutReadAhead &&
      IsCongested(stream.origins().current(), now)) {
    return due_size;
  }
  return std::clamp(stream.GetReadAheadTarget(now) - offset, due_size, max_size);
}

void OriginFetcher::RequestNextRange(RelayStream& stream, Instant now) {
  StreamWindow& window = stream.window();
  const Bytes offset = window.GetRequestedOffset();
  const Bytes due_size = std::min(stream.GetFetchTarget() - offset, resources_.max_transfer_size());
  if (due_size <= 0_B || !CanBeginRead(stream) || !SelectOrigin(stream, now)) return;
  const Bytes end_offset = offset + ChooseReadSize(stream, due_size, now);
  if (end_offset == offset) return;

  const SpliceMap& splice_map = stream.plan().splice_map;
  const ReadId id = ++last_read_id_;
  const Bytes size = window.BeginRead(id, std::min(end_offset, splice_map.FindNextSplice(offset)));
  if (size == 0_B) {
    ++counters_.pool_exhaustion_count;
    return;
  }
  const SourcePosition source = *splice_map.LocateOffset(offset);
  const Instant deadline = ComputeReadDeadline(stream, offset, now);
  reads_by_origin_[stream.origins().current()].emplace(
      id, PendingRead{stream.id(), offset, now, deadline,
                      resources_.delivery_meter().StartRead(stream.origins().current(), size)});
  monitor_.RecordRequest(stream.origins().current(), now);
  resources_.ingress_pacer().ConsumeBytes(size, now);
  ++counters_.read_count;
  effects_.SendRead(stream.origins().current(), {id, stream.plan().title_version, source.rendition,
                                                 source.offset, size, deadline - now});
  EnqueueStream(stream, now);
}

}  // namespace wavelength
