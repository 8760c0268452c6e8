#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/json/object.hpp>
#include <map>
#include <set>
#include <string>

#include "report/duration_histogram.h"

namespace wavelength {

// What the audit record tells of one play. Clients report the startup and the stalls, so their sums
// are floating-point numbers, which no report can overflow.
struct PlayOutcome {
  bool was_admitted = false;
  bool was_queued = false;
  Duration startup{};  // 0 if the client has reported none.
  double stall_count = 0;
  double stall_seconds = 0;
  boost::container::small_vector<Duration, 4> played_times;  // By rendition.
};

// The sum of a group of plays and refusals.
class PlayTotals {
 public:
  void AddPlay(const PlayOutcome& play);
  void AddRefusals(const std::string& reason, int64_t count) { refusal_counts_[reason] += count; }
  void AddTotals(const PlayTotals& other);

  int64_t play_count() const { return play_count_; }
  // The figures of docs/audit.md.
  boost::json::object DescribeFigures() const;

 private:
  void AddPlayedTime(size_t rendition, double seconds);

  int64_t play_count_ = 0;
  int64_t queued_count_ = 0;
  int64_t stalled_play_count_ = 0;
  int64_t downgraded_play_count_ = 0;
  double stall_count_ = 0;
  double stall_seconds_ = 0;
  boost::container::small_vector<double, 4> played_seconds_;  // By rendition.
  DurationHistogram startups_;
  std::map<std::string, int64_t> refusal_counts_;  // By reason.
};

// Every play and refusal counts once in each map. An unknown region or title has the empty name.
struct PlayReport {
  std::map<std::string, PlayTotals, std::less<>> regions;
  std::map<std::string, PlayTotals, std::less<>> titles;
  // Those that a leader has accepted. Any other name in `regions` may be a viewer's text.
  std::set<std::string> confirmed_regions;

  void AddReport(const PlayReport& other);
  // Has "total", and "regions" and "titles" in descending order of their plays.
  boost::json::object DescribeGroups() const;
};

}  // namespace wavelength
