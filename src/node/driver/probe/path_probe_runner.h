#pragma once

#include <functional>
#include <map>

#include "capacity/paths/path_probe.h"
#include "node/core/link_pacer.h"
#include "node/driver/probe/probe_pool.h"

namespace wavelength {

// Runs an origin's PathProbe on connections to the relays of each region. Used on one executor,
// which must stop before the runner is destroyed.
class PathProbeRunner final : private PathProbeEffects {
 public:
  using ReportSender = std::function<void(const pb::PathProbeReport&)>;

  // The meters and the pacer are those of the origin's egress, and must outlive the runner.
  PathProbeRunner(const ProbePoolOptions& pool_options, TrafficMeter& media_meter,
                  const LinkPacer& pacer, ReportSender send_report)
      : pool_options_(pool_options),
        media_meter_(media_meter),
        pacer_(pacer),
        send_report_(std::move(send_report)) {}

  Task<> Run();
  void SetPeers(const pb::PeerList& peers);
  void StartProbe(uint32_t shard, const pb::PathProbeOrder& order);

 private:
  PathSample TakePathSample() override;
  void OrderPadding(const std::string& region, const PaddingOrder& order) override;
  void SendProbeReport(const pb::PathProbeReport& report) override { send_report_(report); }

  const ProbePoolOptions pool_options_;
  TrafficMeter& media_meter_;
  const LinkPacer& pacer_;
  const ReportSender send_report_;
  std::map<std::string, ProbePool> pools_;  // By region. Their tasks refer to them, so all remain.
  PathProbe probe_{*this};
  AsyncEvent start_event_;
};

}  // namespace wavelength
