#include "checker/viewer_recorder.h"

#include "protocol/api_codec.h"

namespace wavelength {

void ViewerRecorder::SetCommandTime(Duration time) {
  command_time_ = time;
  if (!play_time_) play_time_ = time;
}

std::optional<ViewerEvent> ViewerRecorder::TranslateEvent(const ClientEvent& event) {
  using enum ViewerEventKind;
  if (event.stream != nullptr) stream_id_ = event.stream->stream_id;
  has_left_ = IsLastEvent(event.kind);
  switch (event.kind) {
    case ClientEventKind::kQueued:
    case ClientEventKind::kAdmitted:
    case ClientEventKind::kRefused:
      return MakeDecisionEvent(event);
    case ClientEventKind::kMediaStarted: {
      ViewerEvent connection =
          MakeEvent(kConnected, event.time, event.frame_index, event.stream->relay);
      connection.latency = event.time - event.media_request_time;
      return connection;
    }
    case ClientEventKind::kMediaClosed:
      return MakeEvent(kDisconnected, event.time, event.frame_index - 1,
                       std::exchange(is_replanning_startup_, false) ? kReplanDetail : "");
    case ClientEventKind::kStartupReplanned:
      is_replanning_startup_ = true;
      return std::nullopt;
    case ClientEventKind::kSuspended:
      is_suspended_ = true;
      return MakeEvent(kSuspended, event.time);
    case ClientEventKind::kUnsuspended:
      is_suspended_ = false;
      if (start_kind_) return std::nullopt;
      return MakeEvent(kResumed, event.time, event.rendition);  // The buffer lasted.
    case ClientEventKind::kPlaybackStarted:
      return MakeStartEvent(event);
    case ClientEventKind::kRenditionChanged:
      return MakeEvent(kRenditionChanged, event.time, event.rendition);
    case ClientEventKind::kStalled:
      ExpectStart(is_suspended_ ? kResumed : kStallEnded, std::nullopt);
      if (is_suspended_) return std::nullopt;
      return MakeEvent(kStalled, event.time, event.frame_index);
    case ClientEventKind::kPaused:
      ExpectStart(kResumed, std::nullopt);
      return MakeEvent(kPaused, event.time);
    case ClientEventKind::kResumed:
      ExpectStart(kResumed, command_time_);
      return std::nullopt;
    case ClientEventKind::kSeekStarted:
      ExpectStart(kSeekCompleted, command_time_);
      return MakeEvent(kSeekStarted, event.time);
    case ClientEventKind::kGap:
      return MakeEvent(kGap, event.time, event.frame_index);
    case ClientEventKind::kDuplicate:
      return MakeEvent(kDuplicate, event.time, event.frame_index);
    case ClientEventKind::kCorrupt:
      return MakeEvent(kCorrupt, event.time, event.frame_index);
    case ClientEventKind::kOverflow:
      return MakeEvent(kOverflow, event.time, event.frame_index);
    case ClientEventKind::kEnded:
      return MakeEvent(kEnded, event.time, 0, "finished");
    case ClientEventKind::kStopped:
      return MakeEvent(kEnded, event.time, 0, "stop");
    case ClientEventKind::kFailed:
      return MakeEvent(kLost, event.time, 0, GetReasonName(event.problem->reason));
  }
  return std::nullopt;
}

std::optional<ViewerEvent> ViewerRecorder::MakeVanishEvent(Instant now) const {
  if (has_left_) return std::nullopt;
  return MakeEvent(ViewerEventKind::kEnded, now, 0, "vanish");
}

ViewerEvent ViewerRecorder::MakeEvent(ViewerEventKind kind, Instant time, int64_t value,
                                      std::string_view detail) const {
  return {time - start_time_, viewer_, stream_id_, kind, {}, value, std::string(detail)};
}

ViewerEvent ViewerRecorder::MakeDecisionEvent(const ClientEvent& event) {
  ViewerEvent decision = MakeEvent(ViewerEventKind::kAdmitted, event.time, is_slow_ ? 1 : 0);
  decision.latency = decision.time - *play_time_;
  if (event.kind == ClientEventKind::kQueued) {
    was_queued_ = true;
    decision.kind = ViewerEventKind::kQueued;
    decision.value = event.stream->wait.count();
  } else if (event.kind == ClientEventKind::kRefused) {
    const ProblemReason reason = event.problem->reason;
    decision.kind = ViewerEventKind::kRefused;
    decision.detail = reason == ProblemReason::kNotLeader ? "no_reply" : GetReasonName(reason);
  } else if (!start_kind_) {
    ExpectStart(ViewerEventKind::kStarted, was_queued_ ? decision.time : *play_time_);
  }
  return decision;
}

ViewerEvent ViewerRecorder::MakeStartEvent(const ClientEvent& event) {
  ViewerEvent start =
      MakeEvent(start_kind_.value_or(ViewerEventKind::kResumed), event.time, event.rendition);
  start.latency = start.time - start_request_time_.value_or(start.time);
  start_kind_.reset();
  return start;
}

void ViewerRecorder::ExpectStart(ViewerEventKind kind, std::optional<Duration> request_time) {
  start_kind_ = kind;
  start_request_time_ = request_time;
}

}  // namespace wavelength
