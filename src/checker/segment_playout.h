#pragma once

#include <functional>
#include <optional>
#include <span>

#include "checker/viewer_event.h"
#include "media/frame_parser.h"
#include "protocol/cmcd.h"

namespace wavelength {

// hls.js repeats a failed request after this time.
inline constexpr Duration kSegmentRetryDelay = 1s;

// What reveals a player's playout position to the cluster.
enum class PositionSignal { kNone, kPositionTrack, kCmcd };

struct PlayerModel {
  Duration window{};  // It requests no segment that starts further ahead.
  PositionSignal signal = PositionSignal::kNone;
};

// Half of the viewers have hls.js. The others have Shaka Player, and half of those with CMCD.
inline PlayerModel ChoosePlayerModel(int64_t viewer) {
  if (viewer % 2 == 1) return {30s, PositionSignal::kPositionTrack};
  return {10s, viewer % 4 == 0 ? PositionSignal::kCmcd : PositionSignal::kNone};
}

// The buffer and the playout clock of a generated player that requests segments, modelled on
// hls.js. It plays only complete segments. It starts on the first segment, or on the second if its
// position lies inside the first. A seek discards its buffer, unless it is a *skip*: a forward seek
// into that buffer or the next segment. It verifies the segments' frames,
// and records its viewer's history from the admission on. Times count from the start of the load.
// Pure and single-threaded.
class SegmentPlayout {
 public:
  struct Options {
    int64_t viewer = 0;
    StreamId stream_id = 0;
    std::vector<Duration> segment_times;  // When each segment starts, and then the title's end.
    PlayerModel player;
    std::function<void(ViewerEvent)> record_event;
  };

  // The playout is to start at `position`. Its latency counts from `request_time`.
  SegmentPlayout(Options options, Duration position, Duration request_time);

  // Each of these calls Advance first.
  // Returns false for a skip, which leaves the present request open.
  bool Seek(Duration position, Duration now);
  void SetPaused(bool is_paused, Duration now);
  // Records kEnded, or kLost, with `detail`.
  void Finish(ViewerEventKind kind, std::string detail, Duration now);
  // A controller has said that the stream is suspended.
  void RecordSuspension(Duration now);
  // The response for next_segment_index() has begun.
  void BeginSegment(const std::string& relay, Duration now);
  void CompleteSegment(std::span<const ParsedFrame> frames, Duration now);
  // A request has failed. The part of its segment that has arrived is lost.
  void RecordDisconnection(Duration now);

  // Moves the playout position. Returns when to call it again, or Duration::max().
  Duration Advance(Duration now);

  // How long until the player requests its next segment of the position track, as of the last
  // Advance: 0 if that is due, and Duration::max() if only a command can make it so.
  Duration GetPositionRequestDelay() const;
  // The index of that segment, which then counts as requested.
  uint32_t TakePositionIndex();
  // For the request of next_segment_index().
  std::optional<ClientMediaData> GetClientData() const;

  uint32_t next_segment_index() const { return next_segment_index_; }
  // As of the last Advance.
  Duration position() const { return position_; }
  bool NeedsSegment() const;
  bool is_playing() const { return !awaited_start_ && !is_paused_ && !is_finished_; }
  bool is_paused() const { return is_paused_; }
  bool is_finished() const { return is_finished_; }
  // The size of the segments whose playout has begun since the previous call.
  Bytes TakePlayedSize() { return std::exchange(played_size_, 0_B); }

 private:
  struct BufferedSegment {
    Duration start_time;
    int rendition;
    Bytes size;
  };
  struct AwaitedStart {
    ViewerEventKind kind;
    std::optional<Duration> request_time;
    bool is_excused = false;  // It uses up excused_wait_.
  };

  Duration GetBufferEnd() const { return options_.segment_times[next_segment_index_]; }
  bool HasLastSegment() const { return next_segment_index_ + 1 == options_.segment_times.size(); }
  void MoveTo(Duration position);
  void VerifyFrames(std::span<const ParsedFrame> frames, Duration now);
  void StartIfBuffered(Duration now);
  uint32_t GetPositionIndex() const;
  void ContinueSkipWait(Duration elapsed, Duration now);
  void RecordEvent(ViewerEventKind kind, Duration time, int64_t value = 0, std::string detail = {},
                   Duration latency = {}) const;

  Options options_;
  uint32_t next_segment_index_ = 0;
  uint32_t next_position_index_ = 0;
  std::optional<uint32_t> next_frame_index_;        // Absent until a playback's first segment.
  std::vector<BufferedSegment> unplayed_segments_;  // Their playout has not begun.
  Duration position_{};
  Duration advance_time_{};
  std::optional<AwaitedStart> awaited_start_;  // Absent while the clock may run.
  // The segment that was next at the last skip. No server could have sent it sooner, so a wait for
  // it counts as a seek.
  std::optional<uint32_t> skip_segment_index_;
  Duration played_time_{};  // Since the buffer was last discarded.
  // The distance of the skips that have no new plan yet, less the waits that they have caused. Such
  // waits count as seeks too, until played_time_ reaches excuse_end_time_.
  Duration excused_wait_{};
  Duration excuse_end_time_{};
  int rendition_ = 0;
  std::string relay_;          // Of the present response, or else of the last.
  bool is_connected_ = false;  // kConnected is the last event about relay_.
  bool is_paused_ = false;
  bool is_suspended_ = false;
  bool is_finished_ = false;
  Bytes played_size_;
};

}  // namespace wavelength
