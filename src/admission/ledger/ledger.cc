#include "admission/ledger/ledger.h"

#include <algorithm>
#include <cstdlib>

namespace wavelength {
namespace {

// Longer than the interval at which a waiting stream is retried.
constexpr Duration kClosureDuration = 1500ms;

// A limit that falls by this fraction blocks upgrades for this long.
constexpr double kHoldDownThreshold = 0.1;
constexpr Duration kHoldDownDuration = 15s;

constexpr double kMaxSeekReserveFraction = 0.15;

constexpr Duration kUnmeasuredDemandLifetime = 1s;

constexpr size_t kBlocksPerForecastInterval = 4;
constexpr size_t kForecastIntervalCount = 60;

// A missing backup is replaced by the primary node.
auto ListBackupResources(const StreamPath& path) {
  return ListPathResources(path.backup_relay.value_or(path.relay),
                           path.backup_origin.value_or(path.origin));
}

}  // namespace

Ledger::Ledger(double byte_scale)
    : scale_(byte_scale), updater_(scale_, std::bind_front(&Ledger::UpdateBackupShares, this)) {}

void Ledger::SetCapacity(NodeIndex node, const NodeDescription& description) {
  SetBudget({node, ResourceKind::kEgress}, description.egress.measured.count(),
            description.egress.limit.count());
  SetBudget({node, ResourceKind::kIngress}, description.ingress.measured.count(),
            description.ingress.limit.count());
  SetBudget({node, ResourceKind::kBuffer}, description.buffer_size.count(),
            description.buffer_size.count());
  GetResource({node, ResourceKind::kEgress}).budget.queue_delay = description.egress.queue_delay;
  GetResource({node, ResourceKind::kIngress}).budget.queue_delay = description.ingress.queue_delay;
}

void Ledger::SetBudget(ResourceId id, int64_t measured, int64_t limit) {
  ResourceBudget& budget = GetResource(id).budget;
  const LoadUnits measured_units = scale_.ConvertCapacity(std::min(measured, limit));
  if (measured_units < budget.measured) budget.capacity_lost_at = now();
  budget.measured = measured_units;
  budget.limit = scale_.ConvertCapacity(limit);
  if (std::abs(budget.limit - budget.limit_at_hold_down) >
      kHoldDownThreshold * budget.limit_at_hold_down) {
    // The node has already held an increase down.
    if (budget.limit < budget.limit_at_hold_down) StartHoldDown(id);
    budget.limit_at_hold_down = budget.limit;
  }
}

PathResources Ledger::GetPathResources(const StreamPath& path) {
  const auto get_resource = [this](ResourceId id) { return &GetResource(id); };
  PathResources resources{};
  std::ranges::transform(ListPathResources(path.relay, path.origin), resources.primary.begin(),
                         get_resource);
  std::ranges::transform(ListBackupResources(path), resources.backup.begin(), get_resource);
  return resources;
}

bool Ledger::CanDeferUpdate(NodeIndex relay, NodeIndex origin) {
  return has_worker() && std::ranges::all_of(ListPathResources(relay, origin), [&](ResourceId id) {
           LedgerResource& resource = GetResource(id);
           return resource.GetBounds().peak_demand <= resource.GetAmpleLimit();
         });
}

void Ledger::AddReservation(const PlannedStream& stream, const StreamLoad* load, int sign) {
  const Reservation& reservation = stream.reservation;
  if (!reservation.has_path()) return;
  const StreamPath& path = reservation.path;
  if (load != nullptr) {
    updater_.ApplyUpdate(GetPathResources(path), reservation, *load, sign);
  } else {
    updater_.DeferUpdate(GetPathResources(path), stream, sign);
  }
  for (const NodeIndex index : {path.relay, path.origin}) {
    if (index == path.origin && !reservation.uses_origin()) continue;
    Node& node = GetNode(index);
    node.stream_count += sign;
    if (!reservation.is_protected()) node.unprotected_count += sign;
  }
}

void Ledger::UpdateBackupShares(const StreamPath& path, BackupSums sums) {
  const auto set_share = [&](NodeIndex failed_node, NodeIndex backup, LoadUnits sum) {
    const LoadUnits limit = GetResource({backup, ResourceKind::kEgress}).budget.limit;
    GetBackupShares(failed_node)[backup] =
        static_cast<float>(sum) / static_cast<float>(std::max(limit, 1));
  };
  if (path.backup_origin) set_share(path.origin, *path.backup_origin, sums.origin);
  if (path.backup_relay) set_share(path.relay, *path.backup_relay, sums.relay);
}

void Ledger::AddHold(const CapacityHold& hold, int sign) {
  const auto resources = ListPathResources(hold.relay, hold.origin);
  for (size_t i = 0; i < resources.size(); ++i) {
    if (hold.amounts[i] == 0) continue;
    GetResource(resources[i]).budget.held += static_cast<LoadUnits>(sign * hold.amounts[i]);
  }
}

void Ledger::RecordPriorityChange(const StreamPath& path) {
  for (const auto& resources :
       {ListPathResources(path.relay, path.origin), ListBackupResources(path)}) {
    for (const ResourceId id : resources) GetResource(id).budget.capacity_lost_at = now();
  }
}

bool Ledger::FitsMeasuredCapacity(const Reservation& reservation) {
  const StreamPath& path = reservation.path;
  const auto fits = [&](ResourceId id) {
    const bool is_origin_hop = id.node == path.origin || id.node == path.backup_origin ||
                               id.kind == ResourceKind::kIngress;
    LedgerResource& resource = GetResource(id);
    const ResourceBudget& budget = resource.budget;
    // A cache fill can wait long enough for seeks and resumes to overtake it.
    return (budget.capacity_lost_at < reservation.planned_at && !reservation.is_cache_fill()) ||
           (is_origin_hop && !reservation.uses_origin()) ||
           (has_worker() && resource.GetBounds().peak_demand <= budget.measured - budget.held) ||
           resource.GetLoad().FitsWithSpare(budget.measured - budget.held);
  };
  return std::ranges::all_of(ListPathResources(path.relay, path.origin), fits) &&
         std::ranges::all_of(ListBackupResources(path), fits);
}

std::span<float> Ledger::GetBackupShares(NodeIndex node) {
  std::vector<float>& shares = GetNode(node).backup_shares;
  shares.resize(nodes_.size());
  return shares;
}

void Ledger::CloseToAdmissions(ResourceId id) {
  GetResource(id).budget.closed_until = now() + kClosureDuration;
}

void Ledger::CloseToAdmissionsAndUpgrades(ResourceId id) {
  CloseToAdmissions(id);
  ResourceBudget& budget = GetResource(id).budget;
  budget.hold_down_until = std::max(budget.hold_down_until, budget.closed_until);
}

void Ledger::AddSeekReserve(ResourceId link, Rate rate) {
  ResourceBudget& budget = GetResource(link).budget;
  budget.seek_reserve = std::min(budget.seek_reserve + scale_.ConvertLoad(rate.count()),
                                 static_cast<LoadUnits>(kMaxSeekReserveFraction * budget.limit));
  seek_reserve_links_.push_back(link);
}

void Ledger::ClearSeekReserves() {
  for (const ResourceId link : seek_reserve_links_) GetResource(link).budget.seek_reserve = 0;
  seek_reserve_links_.clear();
}

void Ledger::StartHoldDown(ResourceId link) {
  GetResource(link).budget.hold_down_until = now() + kHoldDownDuration;
}

void Ledger::AddUnmeasuredDemand(ResourceId link, LoadUnits load) {
  ResourceBudget& budget = GetResource(link).budget;
  if (now() >= budget.unmeasured_demand_until) budget.unmeasured_demand = 0;
  budget.unmeasured_demand = std::min(budget.limit, budget.unmeasured_demand + load);
  budget.unmeasured_demand_until = now() + kUnmeasuredDemandLifetime;
}

Rate Ledger::FindLoadDecline(ResourceId id) {
  const std::span peaks(GetResource(id).GetLoad().reserved().peaks.excess);
  const auto later_peaks = peaks.subspan(
      std::min<size_t>(peaks.size(), (now() % kBlockDuration + kLoadDeclineTime) / kBlockDuration));
  return Rate(scale_.ConvertToAmount(FindMaximum(peaks) - FindMaximum(later_peaks)));
}

Rate Ledger::GetDemand(ResourceId link) {
  LedgerResource& resource = GetResource(link);
  const ResourceBudget& budget = resource.budget;
  const LoadUnits unmeasured =
      now() < budget.unmeasured_demand_until ? budget.unmeasured_demand : 0;
  return Rate(scale_.ConvertToAmount(resource.FindPeakDemand() + unmeasured));
}

ResourceUsage Ledger::GetUsage(ResourceId id) {
  ResourceLedger& load = GetResource(id).GetLoad();
  ResourceUsage usage{
      .reserved = scale_.ConvertToAmount(load.GetPresentLoad()),
      .backup_spare = scale_.ConvertToAmount(load.FindPresentSpare()),
      .floor_sum = scale_.ConvertToAmount(load.reserved().floor()),
      .stream_count = GetNode(id.node).stream_count,
      .unprotected_count = GetNode(id.node).unprotected_count,
      .forecast_interval = kBlocksPerForecastInterval * kBlockDuration,
      .forecast = std::vector<int64_t>(kForecastIntervalCount),
  };
  for (size_t block = 0; block < kForecastIntervalCount * kBlocksPerForecastInterval; ++block) {
    int64_t& peak = usage.forecast[block / kBlocksPerForecastInterval];
    peak = std::max(peak, scale_.ConvertToAmount(load.reserved().peaks.GetBlock(block)));
  }
  return usage;
}

}  // namespace wavelength
