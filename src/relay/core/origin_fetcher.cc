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

// Most streams have one pending read, so without read-ahead it is late by twice the reply time.
// With less guard time than this, it reads ahead even from a congested origin.
constexpr Duration kMinGuardTimeWithoutReadAhead = 1s;

// A stream leaves a silent origin while it has this long to get its bytes from the other one.
constexpr Duration kMinGuardTimeAtSilentOrigin = kFailoverGuardTime;
// The same for an origin that sends, but has not reached the stream's read.
constexpr Duration kMinGuardTimeAtSlowOrigin = 1s;
// No stream moves to an origin for this long after it was that slow, so that none moves back.
constexpr Duration kSlowOriginHoldDown = 3s;
// Longer than an origin takes to repair a damaged range.
constexpr Duration kRefusalTimeout = 2s;
constexpr int64_t kMaxPendingReadCount = 64;

// Whether a pending read's current `deadline` is soon, and well before its `stated_deadline`.
bool IsNeededSooner(Instant deadline, Instant stated_deadline, Instant now) {
  return deadline <
         std::min(now + kMinGuardTimeWithoutReadAhead, stated_deadline - kMaxWriteInterval);
}

bool IsOverdue(Instant request_time, Instant deadline, Instant now) {
  return now - request_time > DeliveryMeter::kMaxReplyTime &&
         deadline < now + kMinGuardTimeAtSlowOrigin;
}

Bytes GetReadTarget(const RelayStream& stream, Instant now) {
  return std::max(stream.GetFetchTarget(), stream.GetPrefetchTarget(now));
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

void OriginFetcher::ReassignReads(const RelayStream& stream, StreamId id) {
  for (const std::string* origin : {&stream.plan().origin, &stream.plan().backup_origin}) {
    const auto path = paths_.find(*origin);
    if (path == paths_.end()) continue;
    for (auto& [read_id, read] : path->second.reads) {
      if (read.stream_id == stream.id()) read.stream_id = id;
    }
  }
}

std::optional<BufferRange> OriginFetcher::FindReadDestination(const std::string& origin,
                                                              ReadId id) {
  RelayStream* stream = FindReader(paths_[origin].reads, id);
  return stream ? stream->window().FindReadDestination(id) : std::nullopt;
}

OriginMeter& OriginFetcher::GetOriginMeter(const std::string& origin) {
  OriginMeter*& meter = paths_[origin].meter;
  if (!meter) meter = &resources_.delivery_meter().GetOriginMeter(origin);
  return *meter;
}

void OriginFetcher::HandleActivity(const std::string& origin, Instant now) {
  GetOriginMeter(origin).RecordActivity();
  monitor_.RecordActivity(origin, !paths_[origin].reads.empty(), now);
}

void OriginFetcher::HandleFailure(const std::string& origin, Instant now) {
  effects_.CloseOrigin(origin);
  const PendingReads reads = std::exchange(paths_[origin].reads, {});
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
  OriginPath& path = paths_[origin];
  PendingReads& reads = path.reads;
  RelayStream* stream = FindReader(reads, id);
  if (const auto read = reads.find(id); read != reads.end()) {
    if (status == ReadStatus::kOk) {
      read->second.metered_read.MarkDelivered();
      path.reply_rate =
          read->second.size / std::max<Duration>(now - read->second.request_time, 1ms);
    }
    path.answered_request_time = std::max(path.answered_request_time, read->second.request_time);
    reads.erase(read);
  }
  GetOriginMeter(origin).RecordActivity();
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
  if (GetReadTarget(*stream, now) > window.GetRequestedOffset()) EnqueueStream(*stream, now);
  return stream;
}

Instant OriginFetcher::Flush(Instant now) {
  if (now >= poll_time_) {
    poll_time_ = now - now.time_since_epoch() % kMonitorPollInterval + kMonitorPollInterval;
    for (const std::string& origin : monitor_.PollOrigins(now)) HandleFailure(origin, now);
    for (auto& [origin, path] : paths_) CancelStaleReads(origin, path, now);
  }
  LinkPacer& pacer = resources_.ingress_pacer();
  while (!queue_.empty()) {
    if (!pacer.TryBeginTransfer(now)) {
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
  const bool is_switched = stream.origins().TrySelectAlternate();
  stream.MarkOffPlan(now);
  counters_.origin_switch_count += is_switched;
  if (stream.plan().is_known_to_controller() && stream.TakeOffPlanReport(now)) {
    effects_.SendReport(stream.MakeReport(pb::REPORT_OFF_PLAN, now));
  }
  return is_switched;
}

Duration OriginFetcher::GetMaxReadTime(const std::string& origin) const {
  return monitor_.GetRoundTrip(origin) + kMaxQueueDelay + LinkPacer::kMaxBurst;
}

bool OriginFetcher::CanBeginRead(RelayStream& stream) const {
  const auto pending_count = static_cast<int64_t>(stream.window().pending_read_count());
  if (pending_count == 0) return true;
  if (pending_count >= kMaxPendingReadCount) return false;
  const TransferSchedule& schedule = stream.plan().fetch_schedule;
  const Duration read_time = GetMaxReadTime(stream.origins().current());
  const Duration end_clock = schedule.GetTime(stream.window().fetched_offset()) + read_time;
  const Bytes window_size =
      schedule.GetCatchUpSize(end_clock, read_time, /*max_transfer_size=*/0_B);
  return resources_.max_transfer_size() * pending_count < window_size;
}

bool OriginFetcher::IsCongested(const std::string& origin, Instant now) {
  const PendingReads& reads = paths_[origin].reads;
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

bool OriginFetcher::IsPrompt(const std::string& origin, Instant now) const {
  if (!monitor_.IsResponsive(origin, now)) return false;
  const auto entry = paths_.find(origin);
  if (entry == paths_.end()) return true;
  const OriginPath& path = entry->second;
  return path.overdue_time < now - kSlowOriginHoldDown &&
         (path.reads.empty() ||
          path.answered_request_time > now - DeliveryMeter::kMaxReplyTime / 2);
}

bool OriginFetcher::NeedsOtherOrigin(RelayStream& stream, const PendingRead& read, Instant deadline,
                                     Instant now) {
  const std::string& alternate = stream.origins().alternate();
  if (monitor_.IsSilentOrDown(stream.origins().current(), now)) {
    return deadline < now + kMinGuardTimeAtSilentOrigin && !monitor_.IsSilentOrDown(alternate, now);
  }
  // If both origins are slow, the bottleneck is on the part of the path that they share.
  return !stream.plan().is_cache_fill && IsOverdue(read.request_time, deadline, now) &&
         IsPrompt(alternate, now);
}

void OriginFetcher::CancelStaleReads(const std::string& origin, OriginPath& path, Instant now) {
  PendingReads& reads = path.reads;
  const Instant stale_time = now - GetMaxReadTime(origin);
  for (auto entry = reads.begin();
       entry != reads.end() && entry->second.request_time < stale_time;) {
    const auto& [id, read] = *entry;
    if (RelayStream* stream = FindReader(reads, id)) {
      const Instant deadline = ComputeReadDeadline(*stream, read.offset, now);
      if (!stream->plan().is_cache_fill && IsOverdue(read.request_time, deadline, now))
        path.overdue_time = now;
      // A former origin can be slow without being silent, as after a deep drop of its link.
      const bool leaves_origin =
          origin != stream->origins().current() ||
          (NeedsOtherOrigin(*stream, read, deadline, now) && TrySwitchOrigin(*stream, now));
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

Bytes OriginFetcher::ComputeMaxReadSize(RelayStream& stream, Instant now) {
  const std::string& origin = stream.origins().current();
  const std::optional<Rate> path_rate = GetOriginMeter(origin).FindRecentRate();
  if (!path_rate) return resources_.max_transfer_size();
  const TransferSchedule& schedule = stream.plan().fetch_schedule;
  constexpr Duration kInterval = kMinGuardTime / 2;
  const Duration end_clock = schedule.GetTime(stream.window().GetRequestedOffset()) + kInterval;
  // A path with few streams can carry far more than it does, which its last reply shows.
  const Rate proven_rate = IsCongested(origin, now) ? Rate() : paths_[origin].reply_rate;
  const Bytes size =
      std::max(std::max(*path_rate, proven_rate) * GetMaxReadTime(origin),
               schedule.GetCatchUpSize(end_clock, kInterval, /*max_transfer_size=*/0_B));
  return std::clamp(size, resources_.allocator().block_size(), resources_.max_transfer_size());
}

Bytes OriginFetcher::ChooseReadSize(RelayStream& stream, Bytes due_size, Instant now) {
  const Bytes max_size = ComputeMaxReadSize(stream, now);
  due_size = std::min(due_size, max_size);
  if (stream.plan().is_cache_fill) return due_size;
  const Bytes offset = stream.window().GetRequestedOffset();
  // The bytes that follow a first frame must not share its early deadline.
  const Bytes first_frame_size = stream.send_pacer().GetFirstFrameFetchOffset() - offset;
  if (first_frame_size > 0_B) return std::min(due_size, first_frame_size);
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
  const Bytes due_size = GetReadTarget(stream, now) - offset;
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
  paths_[stream.origins().current()].reads.emplace(
      id, PendingRead{stream.id(), offset, size, now, deadline,
                      GetOriginMeter(stream.origins().current()).StartRead(size)});
  monitor_.RecordRequest(stream.origins().current(), now);
  resources_.ingress_pacer().ConsumeBytes(size, now);
  ++counters_.read_count;
  effects_.SendRead(stream.origins().current(), {id, stream.plan().title_version, source.rendition,
                                                 source.offset, size, deadline - now});
  EnqueueStream(stream, now);
}

}  // namespace wavelength
