#pragma once

#include <algorithm>
#include <deque>
#include <mutex>
#include <optional>

#include "protocol/stream_id.h"

namespace wavelength {

// The streams that probes have admitted and that no player has asked to play. Players without
// cookies differ only by their key, so each stream is given out once. Thread-safe.
class ProbedStreams {
 public:
  void PutStream(size_t player_key, StreamId id) {
    const std::lock_guard lock(mutex_);
    entries_.push_front({player_key, id});
    if (entries_.size() > kMaxCount) entries_.pop_back();
  }

  // Removes and returns the stream `id` or, without one, the newest stream of `player_key`.
  std::optional<StreamId> TakeStream(size_t player_key, std::optional<StreamId> id) {
    const std::lock_guard lock(mutex_);
    const auto found = std::ranges::find_if(entries_, [&](const Entry& entry) {
      return id ? entry.stream_id == *id : entry.player_key == player_key;
    });
    if (found == entries_.end()) return std::nullopt;
    id = found->stream_id;
    entries_.erase(found);
    return id;
  }

 private:
  static constexpr size_t kMaxCount = 1024;

  struct Entry {
    size_t player_key = 0;
    StreamId stream_id = 0;
  };

  std::mutex mutex_;
  std::deque<Entry> entries_;  // Newest first.
};

}  // namespace wavelength
