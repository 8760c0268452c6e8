#include "simulation/process/viewer_process.h"

#include "catalog/title_generator.h"
#include "scenario/viewer_commands.h"
#include "simulation/simulated_cluster.h"

namespace wavelength {

ViewerProcess::ViewerProcess(SimulatedWorld& world, SimulatedHost& host, const ViewerRequest& play)
    : RequestingProcess(world, host),
      play_request_(play),
      title_(world.titles.FindById(FormatGeneratedTitleId(play.title_index))->title),
      play_call_(MakePlayCall(play, title_->duration())) {
  const uint32_t shard = world.cluster.GetShardOfRegion(play_call_.region);
  play_call_.stream_id = MakeStreamId(shard, world.random.DrawBits());
  controller_names_ = world.ListControllers(shard);
  if (!play.replaces_stream) return;
  if (const auto* replaced =
          world.FindProcess<ViewerProcess>(world.viewer_hosts.at(play.viewer)->name())) {
    play_call_.replaced_stream_id = replaced->play_call_.stream_id;
  }
}

void ViewerProcess::TakeOverViewer() {
  auto& hosts = world().viewer_hosts;
  const auto own =
      std::ranges::find(hosts, &host(), [](const auto& entry) { return entry.second; });
  std::swap(own->second, hosts.at(play_request_.viewer));
  ExecuteViewerRequest(world(), {world().clock.now(), own->first, ViewerAction::kStop});
}

}  // namespace wavelength
