#pragma once

#include <climits>
#include <map>
#include <optional>
#include <vector>

#include "capacity/media/capacity_estimator.h"
#include "capacity/paths/network_layout.h"

namespace wavelength {

// The shared links of a cluster. Sums the origins' reports into one slot for each link, attributes
// each queue to one link, and divides the links' offers among their paths. Pure and
// single-threaded.
class SharedLinkSet {
 public:
  // `layout` must outlive the set, and must not change.
  explicit SharedLinkSet(const NetworkLayout& layout);

  // Returns the link's index. Of two links with the same paths, the earlier is blamed for a queue.
  size_t AddLink(const PathSet& paths, std::optional<Rate> configured_rate);
  size_t link_count() const { return links_.size(); }
  CapacityEstimator& GetEstimator(size_t link) { return links_[link].estimator; }
  const PathSet& GetPaths(size_t link) const { return links_[link].paths; }
  bool IsDeclared(size_t link) const { return links_[link].is_declared; }
  // Whether the link is declared, or has been the bottleneck.
  bool HasLimit(size_t link) const;
  // The mean of about the last second.
  Rate GetMediaRate(const PathSet& paths) const;

  // `end_time` is a lower bound of the end of its first slot.
  void HandleReport(size_t origin, const pb::PathReport& report, Instant end_time, Instant now);
  // Evaluates the slots that are complete or overdue.
  void Advance(Instant now);

  // The rate to offer on each path. `origin_limits` has 0 for an origin that takes no orders.
  PathGrid<Rate> DivideOffers(const std::vector<Rate>& origin_limits, Instant now) const;
  // The time over which the relays of `region` must spread a batch, so that it exceeds no link.
  Duration ComputeBatchSpread(size_t region) const;

 private:
  struct Link {
    PathSet paths;
    bool is_declared = false;
    CapacityEstimator estimator;
    Rate recent_rate;            // The mean of the last few slots.
    bool is_dominated = false;   // A narrower link has most of its paths.
    bool was_explained = false;  // In the last slot, the queues of wider links explained its delay.
  };

  struct PathSlot {
    Bytes media;
    Bytes padding;
    std::optional<Duration> queue_delay;
    uint32_t stolen_cpu_percent = 0;
  };

  struct PathQueue {
    Duration delay{};
    int age = INT_MAX;  // In slots.
    // Of the slot that is being evaluated.
    Duration explained_delay{};
    int full_link_count = 0;  // Of the full links on the path that have yet to be evaluated.
  };

  struct PendingSlot {
    Instant arrival_time;  // Of its first report.
    Instant end_time;
    PathGrid<PathSlot> paths;
    std::vector<bool> has_report;  // By origin.
  };

  bool IsReporting(size_t origin, Instant now) const;
  // Whether so many reports are missing that the sum of `link` must not become a limit.
  bool LacksReports(const Link& link, const PendingSlot& slot) const;
  static bool IsFull(const Link& link);
  void EvaluateSlot(const PendingSlot& slot);
  static double FindMedianStolenFraction(const Link& link, const PendingSlot& slot);
  // Returns the queue of `link`, and counts it as explained for the narrower links.
  std::optional<Duration> AttributeQueue(Link& link);

  const NetworkLayout& layout_;
  std::vector<Link> links_;
  std::vector<size_t> widest_first_;   // Indexes of links_.
  std::vector<Instant> report_times_;  // By origin.
  std::map<int64_t, PendingSlot> pending_slots_;
  Instant advance_time_;
  int64_t next_slot_ = 0;
  Instant slot_end_time_;  // Of the last evaluated slot, on this node's clock.
  PathGrid<Rate> media_rates_;
  PathGrid<PathQueue> queues_;
};

}  // namespace wavelength
