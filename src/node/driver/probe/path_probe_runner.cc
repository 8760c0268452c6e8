#include "node/driver/probe/path_probe_runner.h"

#include <spdlog/spdlog.h>

namespace wavelength {

Task<> PathProbeRunner::Run() {
  while (true) {
    const Instant now = ReadClock();
    co_await start_event_.Wait(std::min<Instant>(probe_.Flush(now), now + 1h) - ReadClock());
  }
}

void PathProbeRunner::SetPeers(const pb::PeerList& peers) {
  std::map<std::string, ProbePeers> peers_by_region = SelectPathProbePeers(peers);
  for (const auto& [region, relays] : peers_by_region) pools_.try_emplace(region, pool_options_);
  for (auto& [region, pool] : pools_) pool.SetPeers(peers_by_region[region]);
}

void PathProbeRunner::StartProbe(uint32_t shard, const pb::PathProbeOrder& order) {
  probe_.StartProbe(shard, order, ReadClock());
  start_event_.Notify();
}

PathSample PathProbeRunner::TakePathSample() {
  const TrafficMeter::Reading media = media_meter_.Read();
  const TrafficMeter::Reading padding = pool_options_.meter->Read();
  PathSample sample{.time = ReadClock(),
                    .egress_delivered = media.delivered + padding.delivered,
                    .egress_rate = pacer_.GetRate()};
  for (const auto& [name, reading] : media.regions) {
    sample.regions[name] = {.media_delivered = reading.delivered,
                            .in_flight = reading.in_flight,
                            .is_media_backlogged = reading.is_backlogged,
                            .has_unsent_media = reading.has_unsent_data,
                            .is_media_waiting = reading.is_waiting,
                            .queueing_delay = reading.queueing_delay};
  }
  for (const auto& [name, reading] : padding.regions) {
    sample.regions[name].padding_delivered = reading.delivered;
    sample.regions[name].in_flight += reading.in_flight;
  }
  for (auto& [name, pool] : pools_) {
    RegionSample& region = sample.regions[name];
    region.padding = pool.UpdateStatus(sample.time);
    spdlog::trace("{} sample: time_us {} media {} padding {} state {} outstanding {} backlog {:d}",
                  name, sample.time.time_since_epoch().count(), region.media_delivered.count(),
                  region.padding_delivered.count(), fmt::underlying(region.padding.state),
                  region.padding.outstanding.count(), region.is_media_backlogged);
  }
  return sample;
}

void PathProbeRunner::OrderPadding(const std::string& region, const PaddingOrder& order) {
  const auto pool = pools_.find(region);
  if (pool != pools_.end()) pool->second.OrderPadding(order, ReadClock());
}

}  // namespace wavelength
