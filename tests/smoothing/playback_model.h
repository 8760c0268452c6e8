#pragma once

#include <algorithm>
#include <vector>

#include "base/random.h"
#include "smoothing/join.h"
#include "smoothing/precompute.h"

// A frame-by-frame reference model of a playback, against which joins are checked.
namespace wavelength {

// A title with both its frames and its precomputed data.
struct ModelTitle {
  explicit ModelTitle(std::vector<FrameIndex> indices, const PrecomputeOptions& options = {})
      : frames(std::move(indices)),
        words(PrecomputeLadder(frames, options).value()),
        ladder(DecodeLadder(words).value()) {}
  ModelTitle(ModelTitle&&) = default;

  std::vector<FrameIndex> frames;
  std::vector<uint64_t> words;
  std::vector<Rendition> ladder;
};

struct StreamFrame {
  Duration decode_time{};
  Bytes begin_offset;
  Bytes end_offset;
};

inline std::vector<StreamFrame> ListStreamFrames(const ModelTitle& title,
                                                 std::span<const StreamSplice> splices) {
  std::vector<StreamFrame> frames;
  Bytes offset = splices[0].stream_offset;
  for (size_t splice = 0; splice < splices.size(); ++splice) {
    const FrameIndex& index = title.frames[splices[splice].rendition];
    const size_t begin = GetSpliceKeyframe(title.ladder, splices[splice]).frame_index;
    const size_t end = splice + 1 < splices.size()
                           ? GetSpliceKeyframe(title.ladder, splices[splice + 1]).frame_index
                           : index.frame_count();
    for (size_t frame = begin; frame < end; ++frame) {
      frames.push_back(
          {index.decode_times[frame], offset, offset + Bytes(index.frame_sizes[frame])});
      offset = frames.back().end_offset;
    }
  }
  return frames;
}

inline Bytes GetDecodedSize(const std::vector<StreamFrame>& frames, Duration time) {
  const auto next = std::ranges::upper_bound(frames, time, {}, &StreamFrame::decode_time);
  return next == frames.begin() ? 0_B : next[-1].end_offset;
}

inline Polyline ListStoredPoints(const StoredSchedule& stored) {
  return HopSchedule{.prefix = {stored.GetPoint(0)}, .stored = &stored}.ListPoints();
}

// Joins round offsets to bytes and times to microseconds.
inline constexpr Bytes kOffsetRounding = 3_B;
inline constexpr Duration kTimeRounding = 10us;

inline Status CheckPolyline(PolylineView points, Bytes end_offset) {
  for (size_t index = 1; index < points.size(); ++index) {
    if (points[index].time <= points[index - 1].time ||
        points[index].offset < points[index - 1].offset) {
      return MakeInvalidArgument("point {} does not ascend", index);
    }
  }
  if (points.back().offset != end_offset) {
    return MakeInvalidArgument("the last offset is {}; expected {}", points.back().offset.count(),
                               end_offset.count());
  }
  return {};
}

// Checks every frame from the request's position to the end of the title.
inline Status CheckSendSchedule(const ModelTitle& title, const SendJoinRequest& request,
                                const HopSchedule& send) {
  const std::vector<StreamFrame> frames = ListStreamFrames(title, request.splices);
  const Polyline points = send.ListPoints();
  WL_RETURN_IF_ERROR(CheckPolyline(points, frames.back().end_offset));
  if (points[0].offset != request.sent_offset ||
      (request.is_clock_running && points[0].time != request.clock)) {
    return MakeInvalidArgument("the schedule does not start at the request's position");
  }
  const Duration guard_time = request.is_clock_running ? 0us : kFirstFrameGuardTime - kTimeRounding;
  for (const auto& [time, begin_offset, end_offset] : frames) {
    if (time < request.clock) continue;
    if (EvaluatePolyline(points, time) < end_offset ||
        EvaluatePolyline(points, time - guard_time) + kOffsetRounding < end_offset) {
      return MakeInvalidArgument("underflow at {} us, offset {}", time.count(), end_offset.count());
    }
    const Bytes received_offset = EvaluatePolyline(points, time + kClockTolerance - kTimeRounding);
    if (received_offset >
        std::max(begin_offset + request.client_buffer_size, request.sent_offset)) {
      return MakeInvalidArgument("overflow at {} us, offset {}", time.count(),
                                 begin_offset.count());
    }
  }
  return {};
}

// The difference of two polylines has its extremes at their points.
inline Status CheckFetchSchedule(const HopSchedule& send, const HopSchedule& fetch,
                                 Bytes relay_buffer_size, Duration retention) {
  const Polyline sent = send.ListPoints();
  const Polyline fetched = fetch.ListPoints();
  const Polyline released = ShiftPolyline(sent, retention, 0_B);
  WL_RETURN_IF_ERROR(CheckPolyline(fetched, sent.back().offset));
  for (const Polyline* points : {&sent, &fetched, &released}) {
    for (const auto& [time, offset] : *points) {
      const Bytes fetched_offset = EvaluatePolyline(fetched, time);
      if (fetched_offset + kOffsetRounding < EvaluatePolyline(sent, time)) {
        return MakeInvalidArgument("relay underflow at {} us", time.count());
      }
      if (fetched_offset - EvaluatePolyline(released, time) > relay_buffer_size) {
        return MakeInvalidArgument("relay overflow at {} us", time.count());
      }
    }
  }
  return {};
}

enum class PlaybackEvent { kSeek, kResume, kFailover, kSwitch };
inline constexpr size_t kPlaybackEventCount = 4;

// Draws the join requests of one viewer, each at a random position of the previous schedule.
class RandomPlayback {
 public:
  RandomPlayback(RenditionLadder ladder, Bytes client_buffer_size, Random& random)
      : ladder_(ladder), client_buffer_size_(client_buffer_size), random_(random) {}

  // Until this is true, the only valid event is kSeek.
  bool is_playing() const { return send_.has_value(); }

  // The request's splices are valid until the next call.
  SendJoinRequest DrawRequest(PlaybackEvent event) {
    const auto rendition = static_cast<uint32_t>(random_.DrawIndex(ladder_.size()));
    SendJoinRequest request =
        event == PlaybackEvent::kSeek ? DrawSeek(rendition) : DrawPosition(event);
    if (event == PlaybackEvent::kSwitch) {
      if (auto splice =
              FindSwitchSplice(ladder_, splices_.back(), request.sent_offset, rendition)) {
        requested_splices_.push_back(*splice);
      }
    }
    request.splices = requested_splices_;
    request.client_buffer_size = client_buffer_size_;
    return request;
  }

  // Continues the playback on the result of the last request.
  void AcceptJoin(const SendJoin& join) {
    splices_ = requested_splices_;
    send_ = join.schedule;
    playout_time_ = std::max(send_->prefix[0].time + join.startup_delay,
                             GetSpliceKeyframe(ladder_, splices_[0]).time);
  }

 private:
  SendJoinRequest DrawSeek(uint32_t rendition) {
    const KeyframeTable& keyframes = ladder_[rendition].keyframes();
    const auto keyframe_index = static_cast<uint32_t>(random_.DrawIndex(keyframes.size()));
    requested_splices_ = {{0_B, rendition, keyframe_index}};
    return {.clock = keyframes[keyframe_index].time};
  }

  SendJoinRequest DrawPosition(PlaybackEvent event) {
    requested_splices_ = splices_;
    const bool is_clock_running = event != PlaybackEvent::kResume;
    const bool is_first_startup = is_clock_running && send_->prefix[0].offset == 0_B;
    const Duration elapsed =
        FromSeconds(random_.DrawExponential(random_.DrawBernoulli(0.5) ? 2 : 30));
    const Duration clock =
        std::min((is_first_startup ? send_->prefix[0].time : playout_time_) + elapsed,
                 ladder_[0].duration());
    // A client can be behind its schedule, or ahead of it by the time that a pause takes.
    const Duration lag =
        FromSeconds(event == PlaybackEvent::kSwitch
                        ? 0
                        : random_.DrawUniform(-0.1, random_.DrawBernoulli(0.8) ? 0.3 : 1.5));
    return {.clock = clock,
            .is_clock_running = is_clock_running,
            .sent_offset = send_->EvaluateOffset(clock - lag)};
  }

  RenditionLadder ladder_;
  Bytes client_buffer_size_;
  Random& random_;
  std::vector<StreamSplice> splices_;
  std::vector<StreamSplice> requested_splices_;
  std::optional<HopSchedule> send_;
  Duration playout_time_{};
};

}  // namespace wavelength
