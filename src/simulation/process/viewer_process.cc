#include "simulation/process/viewer_process.h"

#include "catalog/title_generator.h"
#include "scenario/viewer_commands.h"

namespace wavelength {

ViewerProcess::ViewerProcess(SimulatedWorld& world, SimulatedHost& host, const ViewerRequest& play)
    : RequestingProcess(world, host),
      title_(world.titles.FindById(FormatGeneratedTitleId(play.title_index))->title),
      play_call_(MakePlayCall(play, title_->duration())) {
  const uint32_t shard = world.cluster.GetShardOfRegion(play_call_.region);
  play_call_.stream_id = MakeStreamId(shard, world.random.DrawBits());
  controller_names_ = world.ListControllers(shard);
}

}  // namespace wavelength
