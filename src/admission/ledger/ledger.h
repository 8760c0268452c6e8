#pragma once

#include <array>
#include <memory>

#include "admission/ledger/ledger_resource.h"

namespace wavelength {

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
  explicit Ledger(double byte_scale);

  // See LedgerUpdater.
  void StartWorker() { updater_.StartWorker(); }
  bool has_worker() const { return updater_.has_worker(); }

  void AdvanceTo(LedgerTime now) { updater_.AdvanceTo(now); }
  LedgerTime now() const { return updater_.now(); }
  LoadScale scale() const { return scale_; }

  // The results are valid for the lifetime of this object.
  LedgerResource& GetResource(ResourceId id) {
    return GetNode(id.node).resources[static_cast<size_t>(id.kind)];
  }
  PathResources GetPathResources(const StreamPath& path);
  // In bits per second or bytes.
  int64_t GetLimit(ResourceId id) { return scale_.ConvertToAmount(GetResource(id).budget.limit); }
  NodeIndex node_count() const { return static_cast<NodeIndex>(nodes_.size()); }

  void SetCapacity(NodeIndex node, const NodeDescription& description);

  // True if there is a worker, and no resource of the primary path is nearly full.
  bool CanDeferUpdate(NodeIndex relay, NodeIndex origin);
  // Adds the stream's reservation, whose load at now() is `load`. If that is null, the worker adds
  // it. `sign` is 1 or -1.
  void AddReservation(const PlannedStream& stream, const StreamLoad* load, int sign);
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
  // The sum on one link is limited to 15% of it.
  void AddSeekReserve(ResourceId link, Rate rate);
  void ClearSeekReserves();
  void StartHoldDown(ResourceId link);
  void AddUnmeasuredDemand(ResourceId link, LoadUnits load);
  // By how much the reserved load falls for good within kLoadDeclineTime, as startups end.
  Rate FindLoadDecline(ResourceId id);
  Rate GetDemand(ResourceId link);
  ResourceUsage GetUsage(ResourceId id);

 private:
  struct Node {
    explicit Node(LedgerUpdater& updater)
        : resources{LedgerResource(updater), LedgerResource(updater), LedgerResource(updater)} {}

    std::array<LedgerResource, 3> resources;  // By ResourceKind.
    int64_t stream_count = 0;
    int64_t unprotected_count = 0;
    std::vector<float> backup_shares;
  };

  Node& GetNode(NodeIndex index) {
    while (index >= nodes_.size()) nodes_.push_back(std::make_unique<Node>(updater_));
    return *nodes_[index];
  }
  void SetBudget(ResourceId id, int64_t measured, int64_t limit);
  void UpdateBackupShares(const StreamPath& path, BackupSums sums);

  LoadScale scale_;
  std::vector<std::unique_ptr<Node>> nodes_;
  std::vector<ResourceId> seek_reserve_links_;
  LedgerUpdater updater_;  // Last, because its worker uses nodes_.
};

}  // namespace wavelength
