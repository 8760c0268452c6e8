#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "base/units.h"
#include "protocol/node.pb.h"

namespace wavelength {

// Compares what a relay has requested from each origin with what has arrived. A path whose reads
// queue without interruption delivers all that it can, whatever limits it. Thread-safe.
class DeliveryMeter {
  struct Path;

 public:
  static constexpr Duration kSampleInterval = 100ms;

  // Counts as pending until it is destroyed, which must precede the meter's destruction.
  class Read {
   public:
    void MarkDelivered() const;

   private:
    friend class DeliveryMeter;

    struct Remover {
      Bytes size;
      void operator()(Path* path) const;
    };

    Read(Path& path, Bytes size) : path_(&path, Remover{size}) {}

    std::unique_ptr<Path, Remover> path_;
  };

  Read StartRead(const std::string& origin, Bytes size);
  // Any byte has arrived from `origin`.
  void RecordActivity(const std::string& origin);

  // Call every kSampleInterval. Returns a message for the controllers if any path is late.
  std::optional<pb::NodeMessage> SampleLatePaths(Instant now);

 private:
  struct Sample {
    Instant time;
    Bytes delivered;
  };

  struct Path {
    std::atomic<int64_t> pending_size = 0;
    std::atomic<int64_t> delivered_size = 0;
    // Guarded by mutex_.
    bool has_activity = false;
    Instant activity_time;
    std::deque<Sample> samples;
    Instant on_time_until;
  };

  std::mutex mutex_;
  std::map<std::string, Path> paths_;
};

}  // namespace wavelength
