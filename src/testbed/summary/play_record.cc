#include "testbed/summary/play_record.h"

namespace wavelength {
namespace {

using enum ViewerEventKind;

bool IsDecision(ViewerEventKind kind) {
  return kind == kAdmitted || kind == kQueued || kind == kRefused;
}

// The history of release 0.3.0 has no kRequested, so there a play begins with its first decision.
bool BeginsPlay(const ViewerEvent& event, const PlayRecord* play) {
  if (event.kind == kRequested) return true;
  return IsDecision(event.kind) &&
         (play == nullptr || play->was_admitted || !play->refusal.empty());
}

void ApplyEvent(const ViewerEvent& event, PlayRecord& play) {
  const auto keep_first = [&](std::optional<Duration>& time) { time = time.value_or(event.time); };
  if (IsDecision(event.kind)) keep_first(play.decision_time);
  if (StartsPlayout(event.kind)) keep_first(play.playback_time);
  play.was_queued |= event.kind == kQueued;
  play.was_admitted |= event.kind == kAdmitted;
  if (event.kind == kRefused) play.refusal = event.detail;
  if (event.kind == kEnded || event.kind == kPaused) keep_first(play.leave_time);
  if (event.kind == kCallConnected) keep_first(play.connection_time);
  if (event.kind == kRequested) {
    play.send_time = event.time;
    play.region = event.detail;
  } else if (event.kind == kFirstByte) {
    play.first_byte_time = event.time;
    play.was_redirected = event.value != 0;
  } else if (event.kind == kConnected && !play.first_frame_time) {
    play.first_frame_time = event.time;
    play.relay = event.detail;
    // A frame has the time of its read, and the read's first byte is recorded just after that.
    if (play.first_byte_time > event.time) play.first_byte_time = event.time;
  }
}

void AppendPlays(const ViewerHistory& history, std::vector<PlayRecord>& plays) {
  PlayRecord* play = nullptr;  // The latest of `viewer`.
  int64_t viewer = -1;
  for (const ViewerEvent& event : history.events) {
    if (std::exchange(viewer, event.viewer) != event.viewer) play = nullptr;
    if (BeginsPlay(event, play)) {
      const Duration time = event.time - event.latency;
      PlayRecord next{.process = history.name, .request_time = time, .first_request_time = time};
      if (play != nullptr && event.kind == kRequested && event.value > 0) {
        play->was_retried = true;
        next.first_request_time = play->first_request_time;
      }
      play = &plays.emplace_back(next);
    }
    if (play != nullptr) ApplyEvent(event, *play);
  }
}

}  // namespace

std::vector<PlayRecord> ListPlays(std::span<const ViewerHistory> histories) {
  std::vector<PlayRecord> plays;
  for (const ViewerHistory& history : histories) AppendPlays(history, plays);
  return plays;
}

}  // namespace wavelength
