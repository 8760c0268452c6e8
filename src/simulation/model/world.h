#pragma once

#include <cstdio>
#include <map>
#include <string>
#include <vector>

#include "base/cluster_config.h"
#include "catalog/title_registry.h"
#include "checker/viewer_event.h"
#include "scenario/scenario.h"
#include "simulation/model/durable_log.h"
#include "simulation/model/model_options.h"
#include "simulation/model/network.h"

namespace wavelength {

// The cluster starts this long before the load, whose start is time 0.
inline constexpr Duration kSimulatedWarmup = 3s;

// Everything that the processes of one simulation share. Single-threaded.
struct SimulatedWorld {
  // `trace_file` may be null. It and `title_registry` must outlive the world.
  SimulatedWorld(const Scenario& scenario, const TitleRegistry& title_registry,
                 const ModelOptions& model_options, std::FILE* trace_file);

  SimulatedHost& AddHost(const std::string& name, const std::string& group,
                         SimulatedHost::ProgramFactory make_program);
  void StartHost(SimulatedHost& host);  // With a new clock offset.
  void KillHost(SimulatedHost& host);

  // Null unless the host is running a program of that type.
  template <typename Process>
  Process* FindProcess(const std::string& host_name) const {
    return dynamic_cast<Process*>(hosts.at(host_name).program());
  }

  std::vector<std::string> ListControllers(uint32_t shard) const;

  bool IsInMeasurementWindow() const {
    return clock.now() >= measurement_window.low && clock.now() < measurement_window.high;
  }

  void WriteTrace(std::string_view text) const;
  void ReportViolation(std::string_view text);

  const ClusterConfig cluster;           // What the nodes are told.
  const ClusterConfig physical_cluster;  // With the undeclared links too.
  const ValueInterval<Duration> measurement_window;
  const ModelOptions model;
  const TitleRegistry& titles;
  std::FILE* const trace;
  Random random;
  // Nodes keep their last capacity. Measuring an idle cluster would take a third of a seed's time.
  bool is_measurement_stopped = false;
  VirtualClock clock{-kSimulatedWarmup};
  NetworkTopology topology;
  SimulatedNetwork network;
  DurableLog log;
  std::vector<ViewerEvent> viewer_events;
  Bytes played_size;                      // By set-top viewers, within the measurement window.
  int unresolved_stock_player_count = 0;  // Those that ended with switch_unresolved.
  // The last connection that a relay has accepted for each stream.
  struct MediaConnection {
    SocketId socket = 0;
    // When the relay saw the viewer close it. Absent if the relay ended it.
    std::optional<Duration> close_time;
  };
  std::map<StreamId, MediaConnection> last_media_connections;
  std::vector<std::string> violations;
  std::map<std::string, SimulatedHost> hosts;
  std::map<int64_t, SimulatedHost*> viewer_hosts;
  Rate access_goodput = SimulatedLink().goodput();  // Of each viewer.
};

// The operating system as a simulated driver sees it.
class SimulatedProcess : public HostProgram {
 protected:
  SimulatedProcess(SimulatedWorld& world, SimulatedHost& host) : world_(world), host_(host) {}

  SimulatedWorld& world() const { return world_; }
  SimulatedHost& host() const { return host_; }
  Instant now() const { return host_.ReadLocalClock(); }

  SocketId Connect(const std::string& host_name,
                   ConnectionSetup setup = ConnectionSetup::kHandshake,
                   std::optional<Duration> syn_timeout = {});
  void Send(SocketId socket, SimulatedMessage message);
  void Close(SocketId socket) { world_.network.Close(socket); }

 private:
  void SendNow(SocketId socket, SimulatedMessage message);

  SimulatedWorld& world_;
  SimulatedHost& host_;
};

}  // namespace wavelength
