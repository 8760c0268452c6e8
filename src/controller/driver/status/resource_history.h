#pragma once

#include <deque>
#include <map>
#include <mutex>
#include <optional>
#include <string>

#include "base/units.h"
#include "protocol/monitor.pb.h"

namespace wavelength {

inline constexpr std::chrono::seconds kSampleInterval = 2s;
inline constexpr std::chrono::seconds kHistoryDuration = 10min;

// The recent samples of each resource. Thread-safe.
class ResourceHistory {
 public:
  // Keeps its own sample where it has one for that time. Pages may arrive in any order.
  void AddPage(const pb::HistoryPage& page);
  // The oldest samples after the Unix time `after`, for a bounded duration.
  pb::HistoryPage ReadPage(std::chrono::seconds after) const;

  // Oldest first.
  std::deque<pb::ResourceSample> GetSamples(const std::string& resource) const;
  std::optional<pb::ResourceSample> FindLastSample(const std::string& resource) const;

 private:
  mutable std::mutex mutex_;
  std::map<std::string, std::deque<pb::ResourceSample>> samples_by_resource_;  // None is empty.
  std::chrono::seconds end_time_{};
};

}  // namespace wavelength
