#pragma once

#include <optional>
#include <span>
#include <vector>

#include "smoothing/keyframe_table.h"
#include "smoothing/stored_schedule.h"

namespace wavelength {

// An immutable view of everything that is precomputed for one rendition. The words that it was
// decoded from must outlive it; a Title guarantees that for its renditions.
class Rendition {
 public:
  // The duration of `keyframes` must be positive.
  Rendition(KeyframeTable keyframes, std::vector<StoredSchedule> schedules)
      : keyframes_(keyframes),
        schedules_(std::move(schedules)),
        size_(keyframes[keyframes.size()].offset),
        mean_rate_(size_ / duration()) {}

  Bytes size() const { return size_; }
  Duration duration() const { return keyframes_[keyframes_.size()].time; }
  Rate mean_rate() const { return mean_rate_; }
  const KeyframeTable& keyframes() const { return keyframes_; }

  // The curve: at least one schedule, by ascending buffer_size and non-increasing curve_rate.
  // Buffer sizes that cannot hold kMinGuardTime of this rendition are absent, so the index of one
  // buffer size differs between renditions.
  std::span<const StoredSchedule> schedules() const { return schedules_; }
  Bytes min_buffer_size() const { return schedules_.front().buffer_size(); }

  // The index of the largest schedule that fits `buffer_size`; empty below min_buffer_size().
  std::optional<size_t> FindScheduleIndex(Bytes buffer_size) const;

 private:
  KeyframeTable keyframes_;
  std::vector<StoredSchedule> schedules_;
  // Every admission reads these, and the end of the keyframe table is seldom in the cache.
  Bytes size_;
  Rate mean_rate_;
};

// The renditions of one title. Index 0 is the top rendition.
using RenditionLadder = std::span<const Rendition>;

}  // namespace wavelength
