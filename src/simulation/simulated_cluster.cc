#include "simulation/simulated_cluster.h"

#include <ranges>

#include "capacity/link_rates.h"
#include "simulation/process/origin_process.h"
#include "simulation/process/relay_process.h"
#include "simulation/process/segment_player_process.h"
#include "simulation/process/set_top_process.h"
#include "simulation/process/stock_player_process.h"
#include "simulation/process/store_process.h"

namespace wavelength {
namespace {

template <typename Process>
SimulatedHost& AddProcessHost(SimulatedWorld& world, const std::string& name,
                              std::string_view group, const auto& argument) {
  return world.AddHost(name, std::string(group), [&world, argument](SimulatedHost& host) {
    return std::make_unique<Process>(world, host, argument);
  });
}

// The new stream's host has a negative key in viewer_hosts until it takes over the viewer's.
void StartReplacement(SimulatedWorld& world, const ViewerRequest& play) {
  const int64_t key = std::min<int64_t>(world.viewer_hosts.begin()->first, 0) - 1;
  const std::string name = fmt::format("viewer-{}-next{}", play.viewer, key);
  SimulatedHost& host = AddProcessHost<SetTopProcess>(world, name, kViewersPeer, play);
  world.viewer_hosts[key] = &host;
  host.ingress.SetGoodput(world.access_goodput, world.clock.now());
  world.StartHost(host);
}

// The play that stands for `seek`, if the model draws one.
std::optional<ViewerRequest> DrawReplacement(SimulatedWorld& world, const SimulatedHost& host,
                                             const ViewerRequest& seek) {
  const double fraction = world.model.replacing_seek_fraction;
  const auto* viewer = world.FindProcess<ViewerProcess>(host.name());
  if (fraction == 0 || viewer == nullptr || viewer->play_request().is_slow ||
      viewer->play_request().plays_hls ||
      viewer->GetProgress() == ViewerProcess::Progress::kFinished ||
      !world.random.DrawBernoulli(fraction)) {
    return std::nullopt;
  }
  ViewerRequest play = viewer->play_request();
  play.time = seek.time;
  play.position = seek.position;
  play.title_index = world.random.DrawIndex(play.title_index + 1);
  play.replaces_stream = true;
  return play;
}

}  // namespace

void StartSimulatedCluster(SimulatedWorld& world) {
  AddProcessHost<StoreProcess>(world, kStoreHostName, kStoreHostName, world.model);
  for (const ControllerConfig& node : world.cluster.controllers) {
    AddProcessHost<ControllerProcess>(world, node.name, node.name, node);
  }
  for (const OriginConfig& node : world.cluster.origins) {
    AddProcessHost<OriginProcess>(world, node.name, node.name, node);
  }
  for (const RelayConfig& node : world.cluster.relays) {
    AddProcessHost<RelayProcess>(world, node.name, node.name, node);
  }
  ResetLinkRates(world);
  for (auto& [name, host] : world.hosts) world.StartHost(host);
}

void SetAccessGoodput(SimulatedWorld& world, Rate goodput) {
  world.access_goodput = goodput;
  for (const auto& [number, host] : world.viewer_hosts) {
    if (host != nullptr) host->ingress.SetGoodput(goodput, world.clock.now());
  }
}

void ResetLinkRates(SimulatedWorld& world) {
  SetAccessGoodput(world, SimulatedLink().goodput());
  for (const OriginConfig& origin : world.cluster.origins) {
    SimulatedLink& egress = world.hosts.at(origin.name).egress;
    egress.SetGoodput(ConvertWireRateToGoodput(origin.egress), world.clock.now());
    egress.is_sender_limited = false;
    world.hosts.at(origin.name).disk.reset();
    if (origin.emulated_disk_rate)
      world.hosts.at(origin.name)
          .disk.emplace()
          .SetGoodput(*origin.emulated_disk_rate, world.clock.now());
  }
  for (const RelayConfig& relay : world.cluster.relays) {
    world.hosts.at(relay.name)
        .egress.SetGoodput(ConvertWireRateToGoodput(relay.egress), world.clock.now());
    world.hosts.at(relay.name)
        .ingress.SetGoodput(ConvertWireRateToGoodput(relay.ingress), world.clock.now());
  }
  for (const SharedLink& link : world.physical_cluster.declared_links) {
    world.topology.GetSharedLink(link.name).SetGoodput(ConvertWireRateToGoodput(link.rate.value()),
                                                       world.clock.now());
  }
}

void ExecuteViewerRequest(SimulatedWorld& world, ViewerRequest request) {
  SimulatedHost*& host = world.viewer_hosts[request.viewer];
  if (host != nullptr && request.action == ViewerAction::kSeek) {
    request = DrawReplacement(world, *host, request).value_or(request);
  }
  request.replaces_stream &= host != nullptr;
  if (request.replaces_stream) return StartReplacement(world, request);
  if (request.action == ViewerAction::kPlay) {
    // A viewer that plays again does so on a new host.
    const std::string name = host ? host->name() + "+" : fmt::format("viewer-{}", request.viewer);
    if (request.plays_hls) {
      host = &AddProcessHost<SegmentPlayerProcess>(world, name, kViewersPeer, request);
    } else if (request.is_slow) {
      host = &AddProcessHost<StockPlayerProcess>(world, name, kViewersPeer, request);
    } else {
      host = &AddProcessHost<SetTopProcess>(world, name, kViewersPeer, request);
    }
    host->ingress.SetGoodput(world.access_goodput, world.clock.now());
    return world.StartHost(*host);
  }
  if (host == nullptr) return;
  host->Run([&world, host, request] {
    world.FindProcess<ViewerProcess>(host->name())->ApplyRequest(request);
  });
  if (request.action == ViewerAction::kVanish) {
    host->has_power = false;
    world.KillHost(*host);
  }
}

void ExecuteOperatorCommand(SimulatedWorld& world, const pb::OperatorRecord& command) {
  world.WriteTrace("OPERATOR " + command.ShortDebugString());
  for (uint32_t shard = 0; shard < world.cluster.GetShardCount(); ++shard) {
    const std::string leader = GetLeaderName(world, shard);
    world.hosts.at(leader).Run([&world, leader, command] {
      world.FindProcess<ControllerProcess>(leader)->SubmitOperatorCommand(command);
    });
  }
}

std::string GetLeaderName(const SimulatedWorld& world, uint32_t shard) {
  for (const auto& batch : std::views::reverse(world.log.batches())) {
    if (batch->shard() == shard) return batch->leader();
  }
  return world.ListControllers(shard).front();
}

}  // namespace wavelength
