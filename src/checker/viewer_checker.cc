#include "checker/viewer_checker.h"

#include <span>

#include "checker/surviving_capacity.h"
#include "protocol/timing.h"

namespace wavelength {
namespace {

// Follows the events of one play request.
class PlayChecker {
 public:
  PlayChecker(const History& history, const AuditIndex& audit, const SurvivingCapacity* survivors,
              const ViewerEvent& first_event, HistoryReport& report)
      : history_(history),
        survivors_(survivors),
        report_(report),
        viewer_(first_event.viewer),
        stream_id_(first_event.stream_id) {
    if (const auto found = audit.find(stream_id_); found != audit.end()) states_ = found->second;
  }

  bool OwnsEvent(const ViewerEvent& event) const {
    return event.viewer == viewer_ && event.stream_id == stream_id_;
  }

  void CheckEvent(const ViewerEvent& event) {
    using enum ViewerEventKind;
    // The viewer of a replaced stream can lose its media before the new play is answered.
    if ((event.kind == kLost || event.kind == kStalled) && IsReplaced(event.time)) {
      return EndWaiting(event.time);
    }
    switch (event.kind) {
      case kQueued:
        if (!queue_deadline_) queue_deadline_ = event.time + Duration(event.value);
        return;
      case kAdmitted:
        is_slow_ = event.value != 0;
        CheckAdmissionIsLogged(event.time);
        return EndWaiting(event.time);
      case kStarted:
      case kSeekCompleted:
      case kResumed:
      case kStallEnded:
      case kRenditionChanged:
        CheckRenditionIsLogged(event);
        return EndWaiting(event.time);
      case kLost:
        AddViolation(ViolationKind::kLostAdmission, event.time, "lost its stream: " + event.detail);
        return EndWaiting(event.time);
      case kSeekStarted:
      case kPaused:
      case kSuspended:
      case kRefused:
      case kEnded:
        return HandleInterruption(event);
      case kStalled:
        stall_ = &event;
        return;
      case kConnected:
        return HandleConnection(event);
      case kDisconnected:
        return HandleDisconnection(event);
      case kGap:
        return AddFrameViolation(ViolationKind::kGap, event);
      case kDuplicate:
        return AddFrameViolation(ViolationKind::kDuplicate, event);
      case kCorrupt:
        return AddFrameViolation(ViolationKind::kCorrupt, event);
      case kOverflow:
        return AddFrameViolation(ViolationKind::kOverflow, event);
      case kPlayedBytes:
      case kLoadLateness:
      case kRequested:
      case kCallConnected:
      case kFirstByte:
        return;
    }
  }

  void FinishPlay() { EndWaiting(history_.duration); }

 private:
  void AddViolation(ViolationKind kind, Duration time, std::string_view text) {
    report_.violations.Add(kind, time, "viewer {} (stream {:016x}) {}", viewer_, stream_id_, text);
  }

  void AddFrameViolation(ViolationKind kind, const ViewerEvent& event) {
    AddViolation(kind, event.time, fmt::format("at frame {}", event.value));
  }

  // Whether a state that was current at some time in [start, end] satisfies `predicate`.
  bool HasState(Duration start, Duration end, auto predicate) const {
    for (size_t index = 0; index < states_.size(); ++index) {
      if (states_[index].time > end + history_.clock_tolerance) break;
      const bool was_replaced = index + 1 < states_.size() && states_[index + 1].time < start;
      if (!was_replaced && predicate(states_[index])) return true;
    }
    return false;
  }

  bool IsReplaced(Duration time) const {
    return HasState(time, time, std::mem_fn(&AuditedState::is_replaced));
  }

  void CheckAdmissionIsLogged(Duration time) {
    const auto is_admitted = [](const AuditedState& state) {
      return state.state == pb::STREAM_ADMITTED;
    };
    if (HasState(Duration::min(), time, is_admitted)) return;
    AddViolation(ViolationKind::kLostAdmission, time, "got an admission that was not in the log");
  }

  void CheckRenditionIsLogged(const ViewerEvent& event) {
    const auto has_rendition = [&](const AuditedState& state) {
      return (state.renditions >> event.value).test(0);
    };
    if (HasState(Duration::min(), event.time, has_rendition)) return;
    AddViolation(ViolationKind::kUnrecordedChange, event.time,
                 fmt::format("played rendition {}, which was not in the log", event.value));
  }

  // The viewer no longer waits for its current playback.
  void HandleInterruption(const ViewerEvent& event) {
    EndWaiting(event.time);
    relay_failure_ = nullptr;
    disconnection_time_.reset();
    if (event.kind == ViewerEventKind::kSeekStarted && event.value == 0) has_new_playback_ = true;
    if (event.kind != ViewerEventKind::kEnded || states_.empty()) return;
    // A stream that is parked for a silent viewer has no reservation either.
    Duration release_time = history_.duration;
    for (auto state = states_.rbegin(); state != states_.rend(); ++state) {
      const bool is_parked = state->state == pb::STREAM_PARKED && state->cause == pb::CAUSE_VANISH;
      // A segment player that leaves between two requests keeps its floor as if it had paused.
      const bool is_idle = state->is_segmented &&
                           (state->state == pb::STREAM_PAUSED || state->state == pb::STREAM_PARKED);
      if (state->state != pb::STREAM_ENDED && !is_parked && !is_idle) break;
      release_time = state->time;
    }
    // A viewer that vanishes in the queue has no reservation until it is admitted. A rollback
    // releases that reservation, and the play is then queued or decided again.
    const auto last_rollback =
        std::ranges::find_if(states_.rbegin(), states_.rend(), [](const AuditedState& state) {
          return state.cause == pb::CAUSE_ROLLBACK &&
                 (state.state == pb::STREAM_QUEUED || state.state == pb::STREAM_ENDED);
        });
    const auto admission = std::ranges::find(last_rollback.base(), states_.end(),
                                             pb::STREAM_ADMITTED, &AuditedState::state);
    if (admission == states_.end()) return;
    const Duration start_time = std::max(event.time, admission->time);
    Duration delay = release_time - start_time;
    for (const auto [start, end] : history_.relay_partitions) {
      delay -= std::max(std::min(end, release_time) - std::max(start, start_time), Duration());
    }
    if (delay <= report_.max_reclaim) return;
    report_.max_reclaim = delay;
    report_.slowest_reclaim_stream = stream_id_;
  }

  void EndWaiting(Duration time) {
    if (const auto deadline = std::exchange(queue_deadline_, std::nullopt);
        deadline && time > *deadline) {
      AddViolation(
          ViolationKind::kLateQueueReply, *deadline,
          fmt::format("was queued {:.3f} s longer than stated", ToSeconds(time - *deadline)));
    }
    const ViewerEvent* stall = std::exchange(stall_, nullptr);
    if (stall == nullptr || is_slow_) return;
    if (FindExcusingFailure(stall->time, time) != nullptr ||
        HasRedirectorFailed(stall->time, time)) {
      ++report_.failover_stall_count;
      return;
    }
    std::optional<std::string> avoidable_part;
    if (survivors_ != nullptr) {
      avoidable_part = survivors_->FindAvoidablePart(states_, {stall->time, time});
      if (!avoidable_part) return;
    }
    AddViolation(ViolationKind::kStall, stall->time,
                 fmt::format("on {} waited {:.3f} s for frame {}{}",
                             connection_ != nullptr ? connection_->detail : "no relay",
                             ToSeconds(time - stall->time), stall->value,
                             avoidable_part ? ", " + *avoidable_part : ""));
  }

  // Returns a failure on the stream's path that excuses a stall during [start, end], or null.
  const NodeFailure* FindExcusingFailure(Duration start, Duration end) const {
    for (const NodeFailure& failure : history_.failures) {
      const auto uses_node = [&](const AuditedState& state) {
        return state.relay == failure.node || state.origin == failure.node;
      };
      if (failure.start <= start && end <= failure.start + kFailoverBound &&
          HasState(failure.start, start, uses_node)) {
        return &failure;
      }
    }
    return nullptr;
  }

  // The same for the relay that a segment player's manifest names first, which is on its path too.
  bool HasRedirectorFailed(Duration start, Duration end) const {
    const auto admission = std::ranges::find(states_, pb::STREAM_ADMITTED, &AuditedState::state);
    return admission != states_.end() &&
           std::ranges::any_of(history_.failures, [&](const NodeFailure& failure) {
             return failure.node == admission->redirecting_relay && failure.start <= start &&
                    end <= failure.start + kFailoverBound;
           });
  }

  void HandleConnection(const ViewerEvent& event) {
    const ViewerEvent* previous_connection = std::exchange(connection_, &event);
    const auto uses_relay = [&](const AuditedState& state) { return state.relay == event.detail; };
    // The relay accepted the request at some time between these two. A late network or viewer can
    // delay the first frame until the stream has moved on.
    const Duration request_time = event.time - std::max(event.latency, history_.max_read_delay);
    if (!HasState(request_time - kFailoverBound, event.time, uses_relay)) {
      AddViolation(
          ViolationKind::kUnrecordedChange, event.time,
          fmt::format("was served by {}, which was not its relay in the log", event.detail));
    }
    if (!std::exchange(has_new_playback_, false) && event.value != next_frame_index_) {
      AddViolation(
          event.value > next_frame_index_ ? ViolationKind::kGap : ViolationKind::kDuplicate,
          event.time,
          fmt::format("continued on {} at frame {} instead of {}", event.detail, event.value,
                      next_frame_index_));
    }
    if (const NodeFailure* failure = std::exchange(relay_failure_, nullptr)) {
      ++report_.failover_count;
      CheckFailoverDelay(
          *failure,
          FindInterruptionStart(*failure, previous_connection->time, *disconnection_time_),
          event.time);
    } else if (disconnection_time_) {
      RecordOriginInterruption(*previous_connection, *disconnection_time_, event.time);
    }
    disconnection_time_.reset();
  }

  void HandleDisconnection(const ViewerEvent& event) {
    next_frame_index_ = event.value + 1;
    if (connection_ == nullptr || has_new_playback_ || is_slow_ || event.detail == kReplanDetail)
      return;
    disconnection_time_ = event.time;
    relay_failure_ = FindRecentFailure(history_, connection_->detail, event.time);
    if (relay_failure_ == nullptr || !relay_failure_->end) return;
    const auto is_upgrade_move = [&](const AuditedState& state) {
      return state.cause == pb::CAUSE_UPGRADE && state.relay != connection_->detail &&
             state.time > *relay_failure_->end;
    };
    if (*relay_failure_->end < connection_->time ||
        HasState(event.time, event.time, is_upgrade_move)) {
      relay_failure_ = nullptr;
    }
  }

  // A viewer whom an origin's failure leaves without bytes reconnects, as after a relay's. One that
  // the controller has moved finds another relay already logged.
  void RecordOriginInterruption(const ViewerEvent& connection, Duration disconnection_time,
                                Duration time) {
    const NodeFailure* failure = FindExcusingFailure(disconnection_time, disconnection_time);
    const auto is_recovery = [](const AuditedState& state) {
      return state.cause == pb::CAUSE_RELAY_FAILOVER || state.cause == pb::CAUSE_RECONNECT;
    };
    const auto keeps_relay = [&](const AuditedState& state) {
      return state.relay == connection.detail;
    };
    if (failure != nullptr && failure->start > connection.time &&
        HasState(disconnection_time, disconnection_time, keeps_relay) &&
        FindConfigEntry(history_.cluster.origins, "origin", failure->node) &&
        HasState(disconnection_time, time, is_recovery)) {
      CheckFailoverDelay(*failure, failure->start, time);
    }
  }

  // A relay without origins serves a cached stream until the controller drains it. The viewer's
  // last byte is then at most one silence timeout old, or the viewer would have left by itself.
  Duration FindInterruptionStart(const NodeFailure& failure, Duration connection_time,
                                 Duration disconnection_time) const {
    const auto is_cached = [&](const AuditedState& state) {
      return state.is_cached && state.relay == failure.node;
    };
    const auto is_drained = [&](const AuditedState& state) {
      return state.cause == pb::CAUSE_DRAIN && state.relay != failure.node;
    };
    const Duration time = std::max(failure.start, connection_time);
    if (!failure.lacks_only_origins || !HasState(time, time, is_cached) ||
        !HasState(disconnection_time, disconnection_time, is_drained)) {
      return failure.start;
    }
    return std::max(failure.start, disconnection_time - kAmpleBufferSilenceTimeout);
  }

  void CheckFailoverDelay(const NodeFailure& failure, Duration start, Duration time) {
    const Duration delay = time - start;
    if (delay > report_.max_failover) {
      report_.max_failover = delay;
      report_.slowest_failover_stream = stream_id_;
    }
    if (delay > report_.max_continuous_failover &&
        (states_.empty() || !states_.front().is_segmented)) {
      report_.max_continuous_failover = delay;
      report_.slowest_continuous_failover_stream = stream_id_;
    }
    if (delay <= kFailoverBound) return;
    AddViolation(
        ViolationKind::kLateFailover, time,
        fmt::format("got its next frame {:.3f} s after {} failed", ToSeconds(delay), failure.node));
  }

  const History& history_;
  const SurvivingCapacity* survivors_;  // Null unless faults overlap.
  HistoryReport& report_;
  int64_t viewer_;
  StreamId stream_id_;
  std::span<const AuditedState> states_;

  bool is_slow_ = false;
  std::optional<Duration> queue_deadline_;
  const ViewerEvent* stall_ = nullptr;          // Until the stall ends.
  const ViewerEvent* connection_ = nullptr;     // The latest kConnected.
  const NodeFailure* relay_failure_ = nullptr;  // From the disconnection until the next frame.
  std::optional<Duration> disconnection_time_;  // Likewise.
  bool has_new_playback_ = true;                // The next connection may start at any frame.
  int64_t next_frame_index_ = 0;
};

}  // namespace

void CheckViewers(const History& history, const AuditIndex& audit, HistoryReport& report) {
  const std::vector<ViewerEvent>& events = history.viewer_events;
  std::optional<SurvivingCapacity> survivors;
  if (history.has_overlapping_faults) survivors.emplace(history, audit);
  for (auto event = events.begin(); event != events.end();) {
    PlayChecker checker(history, audit, survivors ? &*survivors : nullptr, *event, report);
    for (; event != events.end() && checker.OwnsEvent(*event); ++event) checker.CheckEvent(*event);
    checker.FinishPlay();
  }
}

}  // namespace wavelength
