#include "admission/ledger.h"

#include <algorithm>
#include <cstdlib>

namespace wavelength {
namespace {

// Longer than the interval at which a waiting stream is retried.
constexpr Duration kClosureDuration = 1500ms;

// A limit that changes by this fraction blocks upgrades for this long.
constexpr double kHoldDownThreshold = 0.1;
constexpr Duration kHoldDownDuration = 15s;

constexpr Duration kUnmeasuredDemandLifetime = 1s;

constexpr size_t kBlocksPerForecastInterval = 4;
constexpr size_t kForecastIntervalCount = 60;

}  // namespace

void Ledger::SetCapacity(NodeIndex node, const NodeDescription& description) {
  SetBudget({node, ResourceKind::kEgress}, description.egress.measured.count(),
            description.egress.limit.count());
  SetBudget({node, ResourceKind::kIngress}, description.ingress.measured.count(),
            description.ingress.limit.count());
  SetBudget({node, ResourceKind::kBuffer}, description.buffer_size.count(),
            description.buffer_size.count());
}

void Ledger::SetBudget(ResourceId id, int64_t measured, int64_t limit) {
  ResourceBudget& budget = GetResource(id).budget;
  const LoadUnits measured_units = scale_.ConvertCapacity(std::min(measured, limit));
  if (measured_units < budget.measured) budget.measured_decreased_at = now_;
  budget.measured = measured_units;
  budget.limit = scale_.ConvertCapacity(limit);
  if (std::abs(budget.limit - budget.limit_at_hold_down) >
      kHoldDownThreshold * budget.limit_at_hold_down) {
    if (budget.limit_at_hold_down > 0) StartHoldDown(id);
    budget.limit_at_hold_down = budget.limit;
  }
}

void Ledger::AddReservation(const Reservation& reservation, const StreamLoad& load, int sign) {
  if (!reservation.has_path()) return;
  const StreamPath& path = reservation.path;
  GetResource({path.relay, ResourceKind::kEgress}).load.AddLoad(load.send, sign);
  GetResource({path.relay, ResourceKind::kIngress}).load.AddLoad(load.fetch, sign);
  GetResource({path.relay, ResourceKind::kBuffer}).load.AddLoad(load.buffer, sign);
  GetResource({path.origin, ResourceKind::kEgress}).load.AddLoad(load.fetch, sign);
  if (path.backup_relay) AddBackupRelay(reservation, load, sign);
  if (path.backup_origin) {
    GetResource({*path.backup_origin, ResourceKind::kEgress})
        .load.AddBackup(path.origin, load.backup_fetch, sign);
  }
  for (const NodeIndex index : {path.relay, path.origin}) {
    if (index == path.origin && !reservation.uses_origin()) continue;
    Node& node = GetNode(index);
    node.stream_count += sign;
    if (!reservation.is_protected()) node.unprotected_count += sign;
  }
}

void Ledger::AddBackupRelay(const Reservation& reservation, const StreamLoad& load, int sign) {
  const StreamPath& path = reservation.path;
  const auto add_backup = [&](NodeIndex node, ResourceKind kind, const BlockLoad& backup_load) {
    GetResource({node, kind}).load.AddBackup(path.relay, backup_load, sign);
  };
  add_backup(*path.backup_relay, ResourceKind::kEgress, load.backup_send);
  add_backup(*path.backup_relay, ResourceKind::kBuffer, load.backup_buffer);
  if (!reservation.is_cached()) {
    add_backup(*path.backup_relay, ResourceKind::kIngress, load.backup_send);
    add_backup(path.origin, ResourceKind::kEgress, load.refetch);
  }
  std::vector<LoadUnits>& weights = GetNode(path.relay).backup_weights;
  ExtendSeries(weights, nodes_.size());
  const Rate rate = reservation.send ? reservation.send->stored->curve_rate() : Rate();
  weights[*path.backup_relay] +=
      sign * scale_.ConvertLoad(std::max(rate, reservation.send_floor).count());
}

void Ledger::AddHold(const CapacityHold& hold, int sign) {
  const auto resources = ListPathResources(hold.relay, hold.origin);
  for (size_t i = 0; i < resources.size(); ++i) {
    if (hold.amounts[i] == 0) continue;
    GetResource(resources[i]).budget.held += static_cast<LoadUnits>(sign * hold.amounts[i]);
  }
}

bool Ledger::FitsMeasuredCapacity(const Reservation& reservation) {
  if (!reservation.has_path()) return true;
  const StreamPath& path = reservation.path;
  const auto keeps_spare = [&](ResourceId id) {
    auto& [budget, load] = GetResource(id);
    return budget.measured_decreased_at < reservation.planned_at ||
           load.FindPeakDemand() <= budget.limit;
  };
  const auto backup_resources = ListPathResources(path.backup_relay.value_or(path.relay),
                                                  path.backup_origin.value_or(path.origin));
  return std::ranges::all_of(backup_resources, keeps_spare) &&
         std::ranges::all_of(ListPathResources(path.relay, path.origin), [&](ResourceId id) {
           const bool is_origin_hop = id.node == path.origin || id.kind == ResourceKind::kIngress;
           if (is_origin_hop && !reservation.uses_origin()) return true;
           auto& [budget, load] = GetResource(id);
           // Without a decrease, the stream has already been checked against the load that is now
           // held.
           const bool has_decreased = budget.measured_decreased_at >= reservation.planned_at;
           return load.FindPeakLoad() + (has_decreased ? budget.held : 0) <= budget.measured &&
                  keeps_spare(id);
         });
}

std::span<const LoadUnits> Ledger::GetBackupWeights(NodeIndex relay) {
  std::vector<LoadUnits>& weights = GetNode(relay).backup_weights;
  ExtendSeries(weights, nodes_.size());
  return weights;
}

void Ledger::CloseToAdmissions(ResourceId id) {
  GetResource(id).budget.closed_until = now_ + kClosureDuration;
}

void Ledger::StartHoldDown(ResourceId link) {
  GetResource(link).budget.hold_down_until = now_ + kHoldDownDuration;
}

void Ledger::AddUnmeasuredDemand(ResourceId link, LoadUnits load) {
  ResourceBudget& budget = GetResource(link).budget;
  if (now_ >= budget.unmeasured_demand_until) budget.unmeasured_demand = 0;
  budget.unmeasured_demand = std::min(budget.limit, budget.unmeasured_demand + load);
  budget.unmeasured_demand_until = now_ + kUnmeasuredDemandLifetime;
}

Rate Ledger::GetDemand(ResourceId link) {
  auto& [budget, load] = GetResource(link);
  const LoadUnits unmeasured = now_ < budget.unmeasured_demand_until ? budget.unmeasured_demand : 0;
  return Rate(scale_.ConvertToAmount(load.FindPeakDemand() + unmeasured));
}

ResourceUsage Ledger::GetUsage(ResourceId id) {
  ResourceLedger& load = GetResource(id).load;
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
