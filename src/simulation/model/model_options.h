#pragma once

#include <optional>

#include "base/units.h"

namespace wavelength {

// The CPU time that hypervisors withhold from the machines of controllers, origins and relays.
struct StealOptions {
  double max_fraction = 0;    // Each machine draws its usual fraction, up to this.
  double burst_fraction = 0;  // Replaces that for a few seconds, about once a minute.
  int nodes_per_machine = 1;  // Of origins and of relays.
  bool stops_links = false;   // A second CPU runs the machine's links, and stops as often.
};

// The properties of a simulated cluster that a scenario does not describe.
struct ModelOptions {
  Duration network_latency =
      250us;                     // One way, of hosts and switches. The jitter is as large again.
  Duration store_latency = 2ms;  // The least time of an operation.
  double store_error_probability = 0;  // Of an operation failing for no lasting reason.
  Duration node_answer_delay{};        // Of each message from a relay or origin to a controller.
  // A drop of an origin's egress stands for a lack of CPU time, which its probes cannot attribute.
  bool are_origin_drops_cpu_limits = false;
  // The TokenBucket of each link that a set_capacity fault has changed.
  Duration shaper_bucket_size{};
  bool has_ledger_worker = true;  // As in a server; it also enables the fast admission path.
  // The shares of set-top viewers that call only controllers, as clients of 0.3.0 do, and of those
  // that learn their relays only from their first call.
  double controller_only_viewer_fraction = 0;
  double cold_cache_viewer_fraction = 0;
  // Of the set-top viewers' seeks: those that play a title with replaces_stream instead.
  double replacing_seek_fraction = 0;
  // A player that requests segments notices a silent node only by its own timeout, so it can stall.
  bool excuses_segment_player_stalls = false;
  // Replaces both retentions of ControllerOptions, which are too long to simulate.
  std::optional<Duration> parked_stream_retention;
};

}  // namespace wavelength
