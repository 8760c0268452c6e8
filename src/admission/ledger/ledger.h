#pragma once

#include <array>
#include <memory>

#include "admission/ledger/resource_ledger.h"
#include "admission/ledger/stream_load.h"

namespace wavelength {

// The capacity of one resource, and the claims on it that are not reservations.
struct ResourceBudget {
  LoadUnits measured = 0;
  LoadUnits limit = 0;
  LoadUnits held = 0;  // The sum of the CapacityHolds.

  // Until then, free capacity is kept for streams that have priority over new admissions.
  LedgerTime closed_until = LedgerTime::min();
  // The arrival of the oldest request that is queued for this origin link. Later ones must wait.
  LedgerTime first_arrival_time = LedgerTime::max();
  // Until then, the limit has fallen too recently for an upgrade.
  LedgerTime hold_down_until = LedgerTime::min();
  LoadUnits limit_at_hold_down = 0;
  // When the measurement last fell, or a change with priority over admissions last added load.
  LedgerTime capacity_lost_at = LedgerTime::min();

  // The load of recent requests that fitted only the limit.
  LoadUnits unmeasured_demand = 0;
  LedgerTime unmeasured_demand_until = LedgerTime::min();
};

struct LedgerResource {
  // The capacity that neither reservations nor the spare need in the near future. Exact if small.
  LoadUnits FindHeadroom() {
    return budget.limit - load.FindImminentDemand(budget.limit - budget.limit / 8);
  }
  // By how much the peak of the reserved load exceeds the limit; not positive if it does not.
  LoadUnits FindOvercommitment() { return load.FindPeakLoad() - budget.limit; }

  ResourceBudget budget;
  ResourceLedger load;
};

// The resources of a path, in the order of CapacityHold::amounts.
inline std::array<ResourceId, 4> ListPathResources(NodeIndex relay, NodeIndex origin) {
  return {{{relay, ResourceKind::kEgress},
           {relay, ResourceKind::kIngress},
           {relay, ResourceKind::kBuffer},
           {origin, ResourceKind::kEgress}}};
}

inline constexpr Duration kLoadDeclineTime = 20s;

// The sum of all reservations of a shard, on every resource and at every future time. It records
// load and enforces no limit.
class Ledger {
 public:
  explicit Ledger(double byte_scale) : scale_(byte_scale) {}

  void AdvanceTo(LedgerTime now) { now_ = std::max(now_, now); }
  LedgerTime now() const { return now_; }
  LoadScale scale() const { return scale_; }

  // The result is advanced to now(), and is valid for the lifetime of this object.
  LedgerResource& GetResource(ResourceId id) {
    LedgerResource& resource = GetNode(id.node).resources[static_cast<size_t>(id.kind)];
    resource.load.AdvanceTo(now_);
    return resource;
  }
  // In bits per second or bytes.
  int64_t GetLimit(ResourceId id) { return scale_.ConvertToAmount(GetResource(id).budget.limit); }
  NodeIndex node_count() const { return static_cast<NodeIndex>(nodes_.size()); }

  void SetCapacity(NodeIndex node, const NodeDescription& description);

  // `load` is that of `reservation` at now(). `sign` is 1 or -1.
  void AddReservation(const Reservation& reservation, const StreamLoad& load, int sign);
  void AddHold(const CapacityHold& hold, int sign);

  // Records that a change on `path` was checked without the holds, the spare, or at all.
  void RecordPriorityChange(const StreamPath& path);
  // False if a resource of `reservation` has lost capacity since it was planned, and is now short.
  bool FitsMeasuredCapacity(const Reservation& reservation);

  // The number of streams whose primary path includes `node`.
  int64_t GetStreamCount(NodeIndex node) { return GetNode(node).stream_count; }
  // Element i is the fraction of node i's egress that the failure of `node` would take, as of the
  // last change to that pair. It guides the choice of backups, and no check relies on it.
  std::span<float> GetBackupShares(NodeIndex node);

  // Keeps new admissions off the resource for a short time. The caller repeats it while it waits.
  void CloseToAdmissions(ResourceId id);
  void CloseToAdmissionsAndUpgrades(ResourceId id);
  void StartHoldDown(ResourceId link);
  void AddUnmeasuredDemand(ResourceId link, LoadUnits load);
  // By how much the reserved load falls for good within kLoadDeclineTime, as startups end.
  Rate FindLoadDecline(ResourceId id);
  Rate GetDemand(ResourceId link);
  ResourceUsage GetUsage(ResourceId id);

 private:
  struct Node {
    std::array<LedgerResource, 3> resources;  // By ResourceKind.
    int64_t stream_count = 0;
    int64_t unprotected_count = 0;
    std::vector<float> backup_shares;
  };

  Node& GetNode(NodeIndex index) {
    while (index >= nodes_.size()) nodes_.push_back(std::make_unique<Node>());
    return *nodes_[index];
  }
  void SetBudget(ResourceId id, int64_t measured, int64_t limit);
  void AddBackups(const Reservation& reservation, const StreamLoad& load, int sign);

  LoadScale scale_;
  LedgerTime now_{};
  std::vector<std::unique_ptr<Node>> nodes_;
};

}  // namespace wavelength
