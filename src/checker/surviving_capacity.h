#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "checker/audit_index.h"

namespace wavelength {

// Decides from the faults alone, and not from the cluster's estimates, when the nodes that survived
// overlapping faults could carry a stream: its shard had a controller and a store quorum, and the
// floors of the streams that compete with it fitted the links and disks that could serve them.
// The constructor's arguments must outlive it.
class SurvivingCapacity {
 public:
  using Interval = ValueInterval<Duration>;

  SurvivingCapacity(const History& history, const AuditIndex& audit);

  // Empty if the stream with `states` may stall throughout `stall`. Otherwise, for a violation's
  // description, when it should have played and what had excused it until then.
  std::optional<std::string> FindAvoidablePart(std::span<const AuditedState> states,
                                               Interval stall) const;

 private:
  struct Excuse {
    Interval interval;
    std::string cause;
  };

  // What cannot carry its floors at one time.
  struct Shortage {
    std::map<std::string, std::string, std::less<>> causes_by_region;
    std::map<const Title*, std::string> causes_by_title;
  };

  struct FloorSums {
    std::map<std::string_view, Rate> by_region;
    std::map<const Title*, Rate> by_title;
    Rate max_floor;
  };

  void IndexOperatorCommands();
  bool IsFailed(std::string_view node, Duration time) const;
  // Whether the node runs and can get new streams.
  bool IsUsable(std::string_view node, Duration time) const;
  bool HasLeader(uint32_t shard, Duration time) const;
  // The least rate that the link may reserve in the time until a recovery has raised its limit.
  Rate FindUsableRate(const std::string& link, Duration time) const;
  FloorSums SumFloors(Duration time) const;
  const Shortage& FindShortage(Duration time) const;
  std::optional<std::string> FindRegionShortage(const RegionConfig& region, const FloorSums& floors,
                                                Duration time) const;
  void AddOriginShortages(const FloorSums& floors, Duration time, Shortage& shortage) const;
  void AddFaultExcuses(std::span<const AuditedState> states, std::vector<Excuse>& excuses) const;
  void ExtendByTakeovers(Excuse& excuse) const;
  void AddShortageExcuses(std::span<const AuditedState> states, Interval stall,
                          std::vector<Excuse>& excuses) const;

  const History& history_;
  const AuditIndex& audit_;
  std::vector<NodeFailure> closures_;  // Of drained nodes and closed regions.
  std::vector<ShaperChange> caps_;     // An operator's, ascending in time.
  std::map<std::string, Rate> wire_rates_by_link_;
  mutable std::map<Duration, Shortage> shortages_;  // Those computed so far.
};

}  // namespace wavelength
