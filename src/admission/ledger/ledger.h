#pragma once

#include <array>
#include <memory>

#include "admission/ledger/ledger_resource.h"
#include "base/admission_config.h"

namespace wavelength {

using LinkList = boost::container::small_vector<LedgerResource*, 6>;

// The sum of all reservations of a shard, on every resource and at every future time. It records
// load and enforces no limit. Its resources are valid for its lifetime.
class Ledger {
 public:
  explicit Ledger(const AdmissionConfig& config, Rate max_link_rate = {});

  // See LedgerUpdater.
  void StartWorker() { updater_.StartWorker(); }

  void AdvanceTo(LedgerTime now) {
    updater_.AdvanceTo(now);
    wait_lists_.ExpireWaiters(now);
  }
  LedgerTime now() const { return updater_.now(); }
  LoadScale scale() const { return scale_; }
  const AdmissionConfig& config() const { return config_; }
  const Topology& topology() const { return topology_; }

  LedgerResource& GetResource(ResourceId id) {
    return id.is_shared_link() ? GetSharedLink(id.shared_link)
                               : GetNode(id.node).resources[static_cast<size_t>(id.kind)];
  }
  // In bits per second or bytes.
  int64_t GetLimit(ResourceId id) { return scale_.ConvertToAmount(GetResource(id).budget.limit); }
  LoadUnits ComputeFloorLimit(LoadUnits limit) const;  // See ResourceBudget.
  std::span<LedgerResource* const> links() const { return links_; }

  void SetTitleRegistry(const TitleRegistry& titles) { topology_.SetTitleRegistry(titles); }
  const Region& GetOrAddRegion(const std::string& name) { return topology_.GetOrAddRegion(name); }
  void SetFallbackRegions(const std::string& region, const std::vector<std::string>& fallbacks) {
    topology_.SetFallbackRegions(region, fallbacks);
  }
  void SetNode(NodeIndex node, const NodeDescription& description);
  // The caller subtracts the claims that the new members change before, and adds them afterwards.
  void SetSharedLink(SharedLinkIndex index, LinkScope scope);

  // The shared links with a budget that `node` is behind.
  std::span<LedgerResource* const> ListSharedLinks(NodeIndex node) {
    return GetNode(node).shared_links;
  }
  // The links that a fetch crosses: the relay's ingress, the origin's egress, and shared links.
  LinkList ListFetchLinks(NodeIndex origin, NodeIndex relay);
  // The Claim::failed_node of the loads that the failure of `node` moves.
  NodeIndex GetFailureKey(NodeIndex node) const {
    return config_.reserve_for_failure_domains ? topology_.GetDomainRepresentative(node) : node;
  }
  // What `reservation` loads while no node has failed. Empty if it has no path.
  ClaimList ListPrimaryClaims(const Reservation& reservation);
  // The same, followed by what it loads after the failure of its relay or its origin.
  ClaimList ListClaims(const Reservation& reservation);

  // True if there is a worker, and no resource of a primary claim is nearly full.
  bool CanQueueUpdate(const ClaimList& claims) const;
  // Adds `claims` of the stream's reservation, whose load at now() is `load`. If that is null, the
  // worker adds them. `sign` is 1 or -1. The series of `kept_claims` stay as they are.
  void AddClaims(const ClaimList& claims, const PlannedStream& stream, const StreamLoad* load,
                 int sign, const ClaimList& kept_claims = {});
  // The part of AddClaims that changes the resources' counts and budgets, and no series.
  void CountClaims(const ClaimList& claims, const PlannedStream& stream, int sign);
  void AddHold(const CapacityHold& hold, int sign);

  // Records that `reservation` was checked without the holds, the spare, or at all.
  void RecordPriorityChange(const Reservation& reservation);
  // False if a resource of `reservation` has lost capacity since it was planned, and is now short.
  bool FitsMeasuredCapacity(const Reservation& reservation);

  // A relay's clients detect its failure at different times, and the last must still find their
  // backup capacity. So the relay of the latest failover is remembered for that long.
  void RecordFailover(NodeIndex relay) {
    last_failover_ = {relay, now()};
    ++failover_count_;
  }
  uint64_t failover_count() const { return failover_count_; }
  std::optional<NodeIndex> FindFailedRelay() const {
    constexpr Duration kMaxDetectionSpread = 2s;
    return now() < last_failover_.second + kMaxDetectionSpread ? last_failover_.first
                                                               : std::nullopt;
  }

  std::span<const float> GetBackupShares(NodeIndex node) {
    return updater_.GetBackupShares(GetFailureKey(node), nodes_.size());
  }

  // For a request that lacks `rate` and `floor` on the resource. The caller repeats it while the
  // request waits; see WaitLists. On a buffer, it claims what a relay holds of a fetch at `rate`.
  void AddWaiter(ResourceId id, uint64_t key, WaiterKind kind, Rate rate, Rate floor);
  void RemoveWaiter(uint64_t key) { wait_lists_.RemoveWaiter(key); }

  // Keeps new admissions off the resource for a short time, for a cause that has no amount. The
  // caller repeats it while that lasts.
  void CloseToAdmissions(ResourceId id, ClosureReason reason);
  void CloseToAdmissionsAndUpgrades(ResourceId id, ClosureReason reason);
  // The sum on one link is limited to 15% of it.
  void AddSeekReserve(ResourceId link, Rate rate);
  void ClearSeekReserves();
  bool has_seek_reserves() const { return !seek_reserve_links_.empty(); }
  void StartHoldDown(ResourceId link);
  // Lowers the link's limit to its available rate, so that its streams shed load, for as long as
  // the call is repeated. ExpireRestriction then restores the limit.
  void RestrictLimit(ResourceBudget& budget) const;
  void ExpireRestriction(ResourceBudget& budget) const;
  // These ask for probes during the next second, of a sum of loads or of at least `load`.
  void AddUnmeasuredDemand(ResourceId link, LoadUnits load);
  void RaiseUnmeasuredDemand(ResourceId link, LoadUnits load);

 private:
  friend class ParallelLoadAdder;

  struct Node {
    Node(LedgerUpdater& updater, NodeIndex index)
        : resources{LedgerResource(updater, {index, ResourceKind::kEgress}),
                    LedgerResource(updater, {index, ResourceKind::kIngress}),
                    LedgerResource(updater, {index, ResourceKind::kBuffer})} {}

    std::vector<LedgerResource*> shared_links;
    std::array<LedgerResource, 3> resources;  // By ResourceKind.
  };

  Node& GetNode(NodeIndex index) {
    if (index >= nodes_.size()) AddNodes(index + 1);
    return *nodes_[index];
  }
  void AddNodes(size_t node_count);
  LedgerResource& GetSharedLink(SharedLinkIndex index);
  void SetBudget(ResourceId id, const LinkBudget& link, bool is_relay_link = false);

  const AdmissionConfig config_;
  const LoadScale scale_;
  Topology topology_;
  std::vector<std::unique_ptr<Node>> nodes_;
  std::vector<std::unique_ptr<LedgerResource>> shared_links_;
  std::vector<LedgerResource*> links_;
  std::vector<ResourceId> seek_reserve_links_;
  WaitLists wait_lists_;
  std::pair<std::optional<NodeIndex>, LedgerTime> last_failover_;
  uint64_t failover_count_ = 0;
  LedgerUpdater updater_;  // Last, because its worker uses the resources.
};

}  // namespace wavelength
