#include "controller/driver/audit/audit_recorder.h"

#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <ranges>

#include "protocol/timing.h"

namespace wavelength {
namespace {

constexpr size_t kMaxQueuedBatches = 2000;
constexpr Duration kMaintenanceInterval = 500ms;
constexpr Duration kFetchPollInterval = 20ms;
// An operator may give a controller back a disk that has the lost batches.
constexpr Duration kLostGapFetchInterval = 1min;
constexpr Duration kWarningInterval = 1min;
constexpr int kCompactionNiceValue = 10;

template <typename T>
bool IsReady(const std::future<T>& future) {
  return future.valid() && future.wait_for(0s) == std::future_status::ready;
}

bool IsWithinAny(SequenceRange range, const std::vector<SequenceRange>& others) {
  return std::ranges::any_of(others, [&](SequenceRange other) {
    return other.begin <= range.begin && range.end <= other.end;
  });
}

// A peer that has not read the log yet may still have the archive of a lost one.
Result<LogPage> ReadPeerArchive(const AuditPeer& peer, SequenceRange range) {
  WL_ASSIGN_OR_RETURN(const ArchiveState state, peer.fetch_state());
  if (state.end_sequence > 0) return peer.read_archive(range);
  return MakeError(ErrorCode::kUnavailable, "the controller has not read the log yet");
}

bool IsNumberedStop(const pb::LogRecord& record) {
  return record.stream().cause() == pb::CAUSE_STOP && record.stream().call_sequence() != 0;
}

}  // namespace

AuditRecorder::AuditRecorder(AuditRecorderOptions options, MetricRegistry& metrics)
    : options_(std::move(options)),
      error_counter_(metrics.GetCounter("audit_errors_total",
                                        "Failed writes of the audit archive and trims of the log")),
      forced_trim_counter_(metrics.GetCounter(
          "audit_forced_trims_total", "Trims of log batches that were not on two disks yet")),
      missing_gauge_(metrics.GetGauge("audit_missing_batches",
                                      "Batches within the retention that the audit archive lacks")),
      archive_(options_.directory, options_.config),
      thread_([this](const std::stop_token& stop) { Run(stop); }) {}

void AuditRecorder::AddBatch(std::shared_ptr<const pb::LogBatch> batch) {
  const std::lock_guard lock(mutex_);
  added_end_sequence_ = batch->sequence() + 1;
  if (queue_.size() == kMaxQueuedBatches) return;
  queue_.push_back(std::move(batch));
  state_changed_.notify_all();
}

const AuditArchive& AuditRecorder::WaitForArchive() {
  std::unique_lock lock(mutex_);
  state_changed_.wait_for(lock, options_.max_query_delay,
                          [&, end = added_end_sequence_] { return state_.end_sequence >= end; });
  return archive_;
}

uint64_t AuditRecorder::FindCompleteEnd(uint64_t sequence) const {
  const std::lock_guard lock(mutex_);
  const std::vector<SequenceRange> gaps = ListUnfetchedGaps(sequence);
  return gaps.empty() ? state_.end_sequence : gaps.front().begin;
}

Status AuditRecorder::WaitUntilComplete(uint64_t sequence) {
  const Instant deadline = ReadClock() + options_.max_query_delay;
  WL_RETURN_IF_ERROR(WaitForLogEnd(deadline));
  std::unique_lock lock(mutex_);
  std::vector<SequenceRange> gaps;
  state_changed_.wait_until(lock, deadline, [&] {
    gaps = ListUnfetchedGaps(sequence);
    return gaps.empty();
  });
  if (gaps.empty()) return {};
  return MakeError(ErrorCode::kUnavailable,
                   "the audit archive lacks batches {} to {}, and has yet to fetch them from the "
                   "store or from another controller of the shard",
                   gaps.front().begin, gaps.front().end - 1);
}

ArchiveState AuditRecorder::GetState() const {
  const std::lock_guard lock(mutex_);
  ArchiveState state = state_;
  state.first_retained_sequence = archive_.GetFirstRetainedSequence();
  return state;
}

Status AuditRecorder::CheckComplete(bool is_leader) const {
  const int64_t count = unfetched_batch_count_;
  if (count == 0 || (is_leader && !is_fetch_advancing_)) return {};
  if (count < 0) return MakeError(ErrorCode::kUnavailable, "the audit archive is not open yet");
  return MakeError(ErrorCode::kUnavailable,
                   "the audit archive has yet to fetch {} batches; keep the disks of the shard's "
                   "other controllers",
                   count);
}

std::vector<SequenceRange> AuditRecorder::ListUnfetchedGaps(uint64_t sequence) const {
  std::vector<SequenceRange> gaps = archive_.ListGaps({sequence, state_.end_sequence});
  std::erase_if(gaps, [this](SequenceRange gap) { return IsWithinAny(gap, lost_gaps_); });
  return gaps;
}

Status AuditRecorder::WaitForLogEnd(Instant deadline) {
  for (bool has_more = true; has_more;) {
    const Result<LogPage> page = options_.log.read_batches({GetState().end_sequence});
    if (!page) return WaitForPeersLogEnd(page.error());
    if (page->batches.empty()) break;
    WL_RETURN_IF_ERROR(WaitForSequence(page->batches.back()->sequence() + 1, deadline));
    has_more = page->has_more;
  }
  return {};
}

// Without the store, only the shard's controllers can know of later batches.
Status AuditRecorder::WaitForPeersLogEnd(const Error& store_error) {
  Error error =
      MakeError(ErrorCode::kUnavailable, "the end of the log is unknown: {}", store_error.message);
  if (GetState().end_sequence == 0) return error;
  for (const AuditPeer& peer : options_.peers) {
    const Result<ArchiveState> state = peer.fetch_state();
    if (!state) return error;
    WL_RETURN_IF_ERROR(
        WaitForSequence(state->end_sequence, ReadClock() + options_.max_query_delay));
  }
  return {};
}

Status AuditRecorder::WaitForSequence(uint64_t end_sequence, Instant deadline) {
  std::unique_lock lock(mutex_);
  const auto has_caught_up = [&] { return state_.end_sequence >= end_sequence; };
  if (state_changed_.wait_until(lock, deadline, has_caught_up)) return {};
  return MakeError(ErrorCode::kUnavailable, "this controller has not read batch {} of the log yet",
                   end_sequence - 1);
}

void AuditRecorder::Run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "audit");
  WaitForLogId(stop);
  Instant next_maintenance_time;
  while (!stop.stop_requested()) {
    RecordQueuedBatches(stop);
    if (IsReady(pending_fetch_)) {
      const FetchResult result = pending_fetch_.get();
      const bool has_advanced = HandleFetchResult(result);
      if (has_advanced) StartFetch();
      is_fetch_advancing_ = has_advanced && result.has_peer_reply && unfetched_batch_count_ > 0;
    }
    if (IsReady(pending_compaction_)) StartFetch();  // It may have waited for the compaction.
    if (ReadClock() < next_maintenance_time || state_.end_sequence == 0) continue;
    next_maintenance_time = ReadClock() + kMaintenanceInterval;
    CheckStatus(archive_.UpgradeNextIndex());
    StartFetch();
    const bool awaits_compaction = pending_compaction_.valid() || unfetched_batch_count_ > 0;
    CheckStatus(archive_.EnforceRetention(ReadUnixTime(), ledger_time_, awaits_compaction));
    StartTrim();
  }
}

void AuditRecorder::AdvanceCompaction() {
  if (IsReady(pending_compaction_)) {
    CheckStatus(archive_.FinishCompaction(*compacting_segment_, pending_compaction_.get()));
  }
  if (pending_compaction_.valid()) return;
  compacting_segment_ = archive_.SelectSegmentToCompact(ReadClock());
  if (!compacting_segment_) return;
  pending_compaction_ = std::async(std::launch::async, [segment = compacting_segment_] {
    pthread_setname_np(pthread_self(), "audit-compact");
    // On Linux this lowers only the calling thread, so that decisions precede it on a busy host.
    setpriority(PRIO_PROCESS, 0, kCompactionNiceValue);
    return segment->BuildCompactFile();
  });
}

void AuditRecorder::WaitForLogId(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (state_changed_.wait(lock, stop, [&] { return !queue_.empty(); }) &&
         !stop.stop_requested()) {
    lock.unlock();
    const Result<std::string> id = options_.log.read_id();
    if (CheckStatus(id ? archive_.SetLogId(*id) : id.error())) return;
    lock.lock();
    state_changed_.wait_for(lock, stop, kMaintenanceInterval, [] { return false; });
  }
}

void AuditRecorder::RecordQueuedBatches(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  const bool has_pending_work = pending_fetch_.valid() || pending_compaction_.valid();
  state_changed_.wait_for(lock, stop, has_pending_work ? kFetchPollInterval : kMaintenanceInterval,
                          [&] { return !queue_.empty(); });
  auto batches = std::exchange(queue_, {});
  const uint64_t end_sequence = added_end_sequence_;
  lock.unlock();
  for (auto& batch : batches) {
    CheckStatus(archive_.Append(*batch));
    ledger_time_ = Duration(batch->ledger_time_us());
    if (std::ranges::any_of(batch->records(), IsNumberedStop)) {
      stop_expiry_ = ledger_time_ + kVanishTimeout;
    }
    if (const uint64_t sequence = batch->snapshot_start_sequence(); sequence != 0) {
      // A snapshot omits the stops, which a restarted controller needs until they expire.
      const Duration delay = std::max(options_.trim_delay, stop_expiry_ - ledger_time_);
      recent_snapshots_.push_back({sequence, ReadClock() + delay});
    }
    batch.reset();
  }
  lock.lock();
  state_.end_sequence = end_sequence;
  state_changed_.notify_all();
}

// Returns batches from the start of what a source has of one gap, preferring the newest gap.
AuditRecorder::FetchResult AuditRecorder::FetchMissingBatches(
    const std::vector<BatchSource>& sources, const std::vector<SequenceRange>& gaps) {
  FetchResult result;
  for (const SequenceRange& gap : std::views::reverse(gaps)) {
    bool is_lost = true;
    for (const BatchSource& source : sources) {
      Result<LogPage> page = source(gap);
      is_lost = is_lost && page;
      if (!page) continue;
      if (&source != &sources.back()) result.has_peer_reply = true;
      std::erase_if(page->batches, [&](const auto& batch) { return batch->sequence() >= gap.end; });
      if (page->batches.empty()) continue;
      result.page = std::move(*page);
      return result;
    }
    if (is_lost) result.lost_gaps.push_back(gap);
  }
  return result;
}

bool AuditRecorder::HandleFetchResult(const FetchResult& result) {
  const auto& batches = result.page.batches;
  const bool is_archived = std::ranges::all_of(
      batches, [&](const auto& batch) { return CheckStatus(archive_.Append(*batch)); });
  const std::lock_guard lock(mutex_);
  if (!batches.empty()) {
    std::erase_if(lost_gaps_, [sequence = batches.front()->sequence()](SequenceRange gap) {
      return gap.begin <= sequence && sequence < gap.end;
    });
  }
  for (SequenceRange gap : result.lost_gaps) {
    const uint64_t deleted_end = std::min(gap.end, result.peers_first_retained_sequence);
    if (gap.begin == archive_.GetFirstRetainedSequence() && gap.begin < deleted_end) {
      CheckStatus(archive_.SetFirstRetainedSequence(deleted_end));
      gap.begin = deleted_end;
    }
    if (gap.begin == gap.end) continue;
    if (IsWithinAny(gap, lost_gaps_)) continue;
    spdlog::warn("Neither the store nor another controller has batches {} to {} of the log",
                 gap.begin, gap.end - 1);
    lost_gaps_.push_back(gap);
  }
  state_changed_.notify_all();
  return is_archived && !batches.empty();
}

void AuditRecorder::StartFetch() {
  std::vector<SequenceRange> gaps = archive_.ListGaps({0, state_.end_sequence});
  uint64_t missing_count = 0;
  uint64_t lost_count = 0;
  for (const SequenceRange& gap : gaps) {
    missing_count += gap.end - gap.begin;
    if (IsWithinAny(gap, lost_gaps_)) lost_count += gap.end - gap.begin;
  }
  unfetched_batch_count_ = static_cast<int64_t>(missing_count - lost_count);
  missing_gauge_.Set(static_cast<double>(missing_count));
  AdvanceCompaction();
  // Fetched batches are plain at first. Their size must not make the retention delete any.
  if (pending_fetch_.valid() || (pending_compaction_.valid() && archive_.ExceedsMaxSize())) return;
  if (const Instant now = ReadClock(); now >= next_lost_gap_fetch_time_) {
    next_lost_gap_fetch_time_ = now + kLostGapFetchInterval;
  } else {
    std::erase_if(gaps, [this](SequenceRange gap) { return IsWithinAny(gap, lost_gaps_); });
  }
  if (gaps.empty()) return;
  std::vector<BatchSource> sources;
  sources.reserve(options_.peers.size() + 1);
  for (const AuditPeer& peer : options_.peers)
    sources.emplace_back(std::bind_front(ReadPeerArchive, peer));
  sources.push_back(options_.log.read_batches);
  pending_fetch_ = std::async(std::launch::async, [this, sources, gaps] {
    FetchResult result = FetchMissingBatches(sources, gaps);
    if (result.lost_gaps.empty()) return result;
    for (const AuditPeer& peer : options_.peers) {
      const Result<ArchiveState> state = peer.fetch_state();
      if (!state) continue;
      result.peers_first_retained_sequence =
          std::max(result.peers_first_retained_sequence, state->first_retained_sequence);
    }
    return result;
  });
}

// Publishes the consecutive batches that precede the snapshot, once they are on the disk.
void AuditRecorder::SyncArchive() {
  const std::vector<SequenceRange> gaps = archive_.ListGaps({0, snapshot_sequence_});
  const SequenceRange sequences{gaps.empty() ? 0 : gaps.back().end, snapshot_sequence_};
  if (sequences.begin == sequences.end || sequences == state_.synced_sequences) return;
  if (!CheckStatus(archive_.Sync())) return;
  const std::lock_guard lock(mutex_);
  state_.synced_sequences = sequences;
}

void AuditRecorder::StartTrim() {
  while (!recent_snapshots_.empty() && recent_snapshots_.front().due_time <= ReadClock()) {
    snapshot_sequence_ = recent_snapshots_.front().sequence;
    recent_snapshots_.pop_front();
  }
  SyncArchive();
  if (IsReady(pending_trim_)) {
    const Result<TrimOutcome> outcome = pending_trim_.get();
    if (!outcome) {
      CheckStatus(outcome.error());
      return;
    }
    replay_start_sequence_ = trimming_sequence_;
    if (*outcome != TrimOutcome::kWaiting) trimmed_sequence_ = trimming_sequence_;
    if (*outcome == TrimOutcome::kForced) {
      forced_trim_counter_.Increment();
      spdlog::error(
          "The store is nearly full, so the log was trimmed before batch {} although those batches "
          "are only on this controller's disk",
          trimming_sequence_);
    }
  }
  if (pending_trim_.valid() || trimmed_sequence_ == snapshot_sequence_) return;

  trimming_sequence_ = snapshot_sequence_;
  const TrimRequest request{snapshot_sequence_, state_.synced_sequences,
                            archive_.GetFirstRetainedSequence()};
  const bool is_new_snapshot = replay_start_sequence_ != snapshot_sequence_;
  pending_trim_ =
      std::async(std::launch::async, [this, request, is_new_snapshot]() -> Result<TrimOutcome> {
        // A full store refuses this write, and needs the trim.
        const Status status =
            is_new_snapshot ? options_.log.set_replay_start(request.snapshot_sequence) : Status();
        WL_ASSIGN_OR_RETURN(const TrimOutcome outcome,
                            TrimLog(options_.log, options_.peers, request));
        if (outcome == TrimOutcome::kWaiting) WL_RETURN_IF_ERROR(status);
        return outcome;
      });
}

bool AuditRecorder::CheckStatus(const Status& status) {
  if (status) return true;
  error_counter_.Increment();
  if (const Instant now = ReadClock(); now >= next_warning_time_) {
    next_warning_time_ = now + kWarningInterval;
    spdlog::error("Audit archive: {}", status.error().message);
  }
  return false;
}

}  // namespace wavelength
