#include "simulation/recovery_check.h"

#include <map>
#include <numeric>
#include <set>

#include "controller/core/nodes/node_table.h"
#include "simulation/fault_intervals.h"
#include "simulation/process/relay_process.h"
#include "simulation/process/viewer_process.h"
#include "simulation/simulated_cluster.h"

namespace wavelength {
namespace {

using enum ViewerProcess::Progress;

// Describes why a condition does not hold; empty if it does.
using Condition = std::function<std::string()>;

constexpr Duration kPollInterval = 250ms;
constexpr Duration kLeadershipTimeout = 8s;
constexpr Duration kMaxQuarantineDuration = 32s;
constexpr Duration kPlaybackTimeout = 10s;
// On a full link, a resumed stream may have to fill its buffer at its floor rate.
constexpr Duration kMaxStartupDelay = 120s;
constexpr Duration kReleaseTimeout = 15s;
constexpr Duration kReconnectionTime = 3s;  // After a repair, until the nodes report again.
constexpr Duration kShareTimeout = 10s;     // The shares sum to less while a transfer is in flight.
// Cache fills in progress can occupy the origins of a small cluster.
constexpr Duration kAdmissionTimeout = 60s;

void RequireWithin(SimulatedWorld& world, Duration timeout, const Condition& condition) {
  const Duration deadline = world.clock.now() + timeout;
  for (std::string failure = condition(); !failure.empty(); failure = condition()) {
    if (world.clock.now() >= deadline) return world.ReportViolation("no recovery: " + failure);
    world.clock.RunUntil(world.clock.now() + kPollInterval);
  }
}

// Returns the first failure that `check` finds in the status of a shard's leader.
std::string CheckLeaders(SimulatedWorld& world,
                         const std::function<std::string(const ShardStatus&)>& check) {
  for (uint32_t shard = 0; shard < world.cluster.GetShardCount(); ++shard) {
    auto& leader = *world.FindProcess<ControllerProcess>(GetLeaderName(world, shard));
    if (!leader.is_leader()) return fmt::format("shard {} has no leader", shard);
    if (std::string failure = check(leader.GetStatus()); !failure.empty()) return failure;
  }
  return {};
}

std::string CheckNodesAreUp(SimulatedWorld& world, const ShardStatus& status,
                            bool permits_quarantine) {
  for (pb::OperatorRecord setting : status.operator_settings) {
    setting.set_is_enabled(false);
    ExecuteOperatorCommand(world, setting);
  }
  if (status.is_log_stalled) return "the log is stalled";
  if (!status.operator_settings.empty()) return "an operator's setting remains";
  for (const NodeStatus& node : status.nodes) {
    if (permits_quarantine && node.availability == NodeAvailability::kDraining) continue;
    if (node.availability != NodeAvailability::kUp)
      return node.record.hello().name() + " is not up";
  }
  return {};
}

// Cache fills outlast their viewers by minutes, so each resource may still have their reservations.
std::string CheckLedgerIsEmpty(const ShardStatus& status,
                               std::span<const pb::StreamRecord* const> fills,
                               size_t parked_count) {
  // Upper bounds, because the ledger rounds each load up.
  constexpr double kRoundingFactor = 1.01;
  std::map<uint32_t, double> fill_rates;  // By node index.
  std::map<uint32_t, double> fill_buffer_sizes;
  double total_fill_rate = 0;
  size_t fill_count = 0;
  for (const pb::StreamRecord* fill : fills) {
    if (GetShardOfStream(fill->stream_id()) != status.shard) continue;
    ++fill_count;
    const pb::Path& path = fill->reservation().path();
    const double rate = kRoundingFactor * static_cast<double>(fill->reservation().fill_rate_bps());
    total_fill_rate += rate;
    fill_rates[path.relay()] += rate;
    fill_rates[path.origin()] += rate;
    if (path.has_backup_origin()) fill_rates[path.backup_origin()] += rate;
    fill_buffer_sizes[path.relay()] +=
        kRoundingFactor * static_cast<double>(fill->reservation().relay_buffer_bytes());
  }
  if (status.stream_count != parked_count || status.cache_fill_count != fill_count) {
    return fmt::format("the ledger has {} streams and {} cache fills", status.stream_count,
                       status.cache_fill_count);
  }
  std::vector<std::pair<const ResourceStatus*, double>> max_loads;
  for (const NodeStatus& node : status.nodes) {
    for (const ResourceStatus& resource : node.resources) {
      const bool is_last_hop =
          node.record.hello().role() == pb::ROLE_RELAY && resource.kind == ResourceKind::kEgress;
      auto& fill_loads = resource.kind == ResourceKind::kBuffer ? fill_buffer_sizes : fill_rates;
      max_loads.emplace_back(&resource, is_last_hop ? 0 : fill_loads[node.record.index()]);
    }
  }
  for (const SharedLinkStatus& link : status.shared_links) {
    max_loads.emplace_back(&link.resource, total_fill_rate);
  }
  for (const auto& [resource, max_load] : max_loads) {
    const ResourceUsage& usage = resource->usage;
    if (static_cast<double>(std::max(usage.reserved, usage.floor_sum) + usage.backup_spare) >
        max_load) {
      return fmt::format("{} has reserved {}, spare {}, floors {}", resource->name, usage.reserved,
                         usage.backup_spare, usage.floor_sum);
    }
  }
  return {};
}

// A shard reports only the shared links on which it has a limit. The shares of `whole_links` have
// summed to 1 in an earlier call; some link may always have a transfer in flight.
std::string CheckSharesSumToOne(SimulatedWorld& world, std::set<std::string>& whole_links) {
  std::map<std::string, std::vector<int64_t>> shares_by_link;
  std::string failure = CheckLeaders(world, [&](const ShardStatus& status) {
    for (const NodeStatus& node : status.nodes) {
      if (node.record.hello().role() != pb::ROLE_ORIGIN) continue;
      shares_by_link[node.record.hello().name()].push_back(node.record.share_ppm());
    }
    for (const SharedLinkStatus& link : status.shared_links) {
      shares_by_link[link.record.name()].push_back(link.record.share_ppm());
    }
    return std::string();
  });
  if (!failure.empty()) return failure;
  for (const auto& [name, shares] : shares_by_link) {
    const int64_t sum = std::reduce(shares.begin(), shares.end());
    if (sum == kWholeSharePpm) whole_links.insert(name);
    if (sum > kWholeSharePpm ||
        (!whole_links.contains(name) && shares.size() == world.cluster.GetShardCount())) {
      failure = fmt::format("the shards hold {} millionths of {}", sum, name);
    }
  }
  return failure;
}

std::string CheckNoStreamHasState(const SimulatedWorld& world, pb::StreamState state) {
  for (const auto& [id, record] : world.log.streams()) {
    if (record->reservation().state() == state)
      return fmt::format("stream {:016x} is still {}", id, pb::StreamState_Name(state));
  }
  return {};
}

std::string CheckQueueIsEmpty(const SimulatedWorld& world) {
  return CheckNoStreamHasState(world, pb::STREAM_QUEUED);
}

// Such a stream holds no capacity, and is kept in case its viewer is cut off or has bytes left to
// read. A player that has closed its connection has left, unless a fault has kept that from the
// controller.
bool IsParkedForReturningViewer(const pb::StreamRecord& record, const Scenario& scenario,
                                const SimulatedWorld& world) {
  const pb::Reservation& reservation = record.reservation();
  if (reservation.state() != pb::STREAM_PARKED || reservation.has_path() ||
      (!reservation.request().is_stock_player() && record.cause() != pb::CAUSE_VANISH)) {
    return false;
  }
  const auto connection = world.last_media_connections.find(record.stream_id());
  if (!reservation.request().is_stock_player() || reservation.request().segment_window_us() > 0 ||
      connection == world.last_media_connections.end())
    return true;
  const std::optional<Duration> close_time = connection->second.close_time;
  if (!close_time) return true;
  const auto faults = ListFaultIntervals(
      scenario, [](const Fault& fault) { return fault.action != FaultAction::kSetCapacity; });
  return std::ranges::any_of(faults, [time = *close_time](const ValueInterval<Duration>& fault) {
    return fault.low <= time + kReleaseTimeout && time <= fault.high + kReconnectionTime;
  });
}

// A segment player that has left between two requests keeps its floor for segment_pause_timeout.
std::string CheckStreamsAreReleased(const Scenario& scenario, const SimulatedWorld& world,
                                    bool permits_paused_segment_players) {
  for (const auto& [id, record] : world.log.streams()) {
    const pb::Reservation& reservation = record->reservation();
    const bool is_permitted = permits_paused_segment_players &&
                              reservation.state() == pb::STREAM_PAUSED &&
                              reservation.request().segment_window_us() > 0;
    if (reservation.state() != pb::STREAM_ENDED && reservation.fill_rate_bps() == 0 &&
        !is_permitted && !IsParkedForReturningViewer(*record, scenario, world)) {
      return fmt::format("stream {:016x} remains", id);
    }
  }
  return {};
}

std::string CheckClusterIsEmpty(const Scenario& scenario, SimulatedWorld& world) {
  std::string remaining =
      CheckStreamsAreReleased(scenario, world, /*permits_paused_segment_players=*/false);
  if (!remaining.empty()) return remaining;
  std::vector<const pb::StreamRecord*> fills;
  std::map<uint32_t, size_t> parked_counts;  // By shard.
  for (const auto& [id, record] : world.log.streams()) {
    if (record->reservation().state() == pb::STREAM_ENDED) continue;
    if (IsParkedForReturningViewer(*record, scenario, world)) {
      ++parked_counts[GetShardOfStream(id)];
    } else {
      fills.push_back(record);
    }
  }
  size_t relay_stream_count = 0;
  for (const RelayConfig& config : world.cluster.relays) {
    auto& relay = *world.FindProcess<RelayProcess>(config.name);
    relay_stream_count += relay.core().stream_count();
    if (relay.core().stream_count() == 0 && relay.GetAllocatedSize() > 0_B)
      return config.name + " has leaked pool blocks";
  }
  if (relay_stream_count != fills.size()) {
    return fmt::format("relays have {} streams instead of {}", relay_stream_count, fills.size());
  }
  for (const ControllerConfig& config : world.cluster.controllers) {
    auto& controller = *world.FindProcess<ControllerProcess>(config.name);
    if (controller.pending_call_count() > 0) return config.name + " has unanswered calls";
    std::string failure =
        CheckLedgerIsEmpty(controller.GetStatus(), fills, parked_counts[config.shard]);
    if (!failure.empty()) return fmt::format("on {}, {}", config.name, failure);
  }
  return {};
}

// A viewer that has lost its reservation may have to wait until others leave, so each viewer
// leaves once it has played. `stopped_viewers` may still await the replies to their stops.
std::string StopPlayingViewers(SimulatedWorld& world, bool permits_startup,
                               std::set<int64_t>& stopped_viewers) {
  std::string failure;
  for (const auto& [number, host] : world.viewer_hosts) {
    const auto* viewer = world.FindProcess<ViewerProcess>(host->name());
    host->Resume();
    const ViewerProcess::Progress progress = viewer ? viewer->GetProgress() : kFinished;
    if (progress == kFinished || (progress == kStarting && permits_startup)) continue;
    if (progress == kPlaying || progress == kIdle) {
      ExecuteViewerRequest(world, {world.clock.now(), number, ViewerAction::kStop});
      stopped_viewers.insert(number);
    } else if (!permits_startup || !stopped_viewers.contains(number)) {
      failure = host->name() + " does not play";
    }
  }
  return failure;
}

void RequireNewViewerPlays(SimulatedWorld& world, uint32_t region_index) {
  const ViewerProcess* viewer = nullptr;
  RequireWithin(world, kAdmissionTimeout, [&]() -> std::string {
    if (viewer == nullptr || viewer->GetProgress() == kFinished) {
      const int64_t number =
          world.viewer_hosts.empty() ? 0 : world.viewer_hosts.rbegin()->first + 1;
      ExecuteViewerRequest(world, {.time = world.clock.now(),
                                   .viewer = number,
                                   .region_index = region_index,
                                   .buffer_size = (16_MiB).ScaleBy(world.cluster.byte_scale)});
      viewer = world.FindProcess<ViewerProcess>(world.viewer_hosts.at(number)->name());
    }
    return viewer->GetProgress() == kPlaying
               ? ""
               : fmt::format("region {} admits no viewer", region_index);
  });
}

}  // namespace

void CheckRecovery(const Scenario& scenario, SimulatedWorld& world) {
  for (const bool permits_quarantine : {true, false}) {
    RequireWithin(world, permits_quarantine ? kLeadershipTimeout : kMaxQuarantineDuration, [&] {
      return CheckLeaders(world, [&](const ShardStatus& status) {
        return CheckNodesAreUp(world, status, permits_quarantine);
      });
    });
  }
  std::set<int64_t> stopped_viewers;
  for (const bool permits_startup : {true, false}) {
    RequireWithin(world, permits_startup ? kPlaybackTimeout : kMaxStartupDelay,
                  [&] { return StopPlayingViewers(world, permits_startup, stopped_viewers); });
  }
  // A viewer that vanishes while it is queued has no reservation to release until it is admitted.
  // Its play can also reach the leader, and the queue, after it has left.
  const auto has_queued_stream = [&] { return !CheckQueueIsEmpty(world).empty(); };
  do {
    RequireWithin(world, world.cluster.admission.default_queue_wait,
                  [&] { return CheckQueueIsEmpty(world); });
    if (scenario.load && scenario.load->hls_fraction > 0) {
      for (const bool permits_pause : {true, false}) {
        const Duration timeout =
            permits_pause ? kReleaseTimeout
                          : world.cluster.admission.segment_pause_timeout + kReconnectionTime;
        RequireWithin(world, timeout, [&] {
          return has_queued_stream() ? "" : CheckStreamsAreReleased(scenario, world, permits_pause);
        });
      }
    }
    RequireWithin(world, kReleaseTimeout,
                  [&] { return has_queued_stream() ? "" : CheckClusterIsEmpty(scenario, world); });
  } while (has_queued_stream() && world.violations.empty());
  for (uint32_t index = 0; index < world.cluster.regions.size(); ++index) {
    RequireNewViewerPlays(world, index);
  }
  std::set<std::string> whole_links;
  RequireWithin(world, kShareTimeout, [&] { return CheckSharesSumToOne(world, whole_links); });
  if (const std::optional<Duration> retention = world.model.parked_stream_retention) {
    world.is_measurement_stopped = true;
    RequireWithin(world, *retention + kReleaseTimeout,
                  [&] { return CheckNoStreamHasState(world, pb::STREAM_PARKED); });
  }
}

}  // namespace wavelength
