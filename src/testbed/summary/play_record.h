#pragma once

#include <optional>

#include "testbed/summary/viewer_history.h"

namespace wavelength {

// What became of one play request. Times count from the start of the load, and names point into
// the history. A phase is absent if the play did not reach it, or the history does not record it.
struct PlayRecord {
  std::string_view process;  // ViewerHistory::name.
  std::string_view region;
  std::string_view relay;    // That which sent the first frame.
  std::string_view refusal;  // The reason, if the play was refused.

  Duration request_time{};        // As scheduled.
  Duration first_request_time{};  // For a retry, that of the first refused play.
  std::optional<Duration> send_time;
  std::optional<Duration> connection_time;
  std::optional<Duration> decision_time;  // Of the first decision.
  std::optional<Duration> first_byte_time;
  std::optional<Duration> first_frame_time;
  std::optional<Duration> playback_time;
  std::optional<Duration> leave_time;  // When the viewer first paused, stopped or vanished.

  bool was_queued = false;
  bool was_admitted = false;
  bool was_redirected = false;
  bool was_retried = false;  // The next record repeats this refused play.
};

std::vector<PlayRecord> ListPlays(std::span<const ViewerHistory> histories);

}  // namespace wavelength
