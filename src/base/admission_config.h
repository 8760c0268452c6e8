#pragma once

#include "base/units.h"

namespace wavelength {

class TomlMapper;

enum class AdmissionPolicy {
  // Reserves the startup line, and then a constant rate. It carries half as many viewers, so use it
  // only for comparison; see journal/admission-tuning.md.
  kPeak,
  kProfile,  // Reserves the schedule itself, and checks the sum at every future time.
  // Reserves the highest rate that the schedule has yet to reach. It is a stronger baseline than
  // kPeak, and also only for comparison; see journal/baseline-policies.md.
  kRemainingPeak,
};

// The [admission] table of a cluster configuration or a scenario.
struct AdmissionConfig {
  // One survivor cannot make room in time for the frames before each downgrade.
  static constexpr int kMinActiveRelaysForFloorBackups = 3;

  AdmissionPolicy policy = AdmissionPolicy::kProfile;
  // In a region with at least this many relays, a stream reserves only its floor on its backup
  // relay. That carries more viewers, and a relay's failure then causes downgrades. In a smaller
  // region, those would reach many of the viewers; see journal/floor-backups.md.
  int min_relays_for_floor_backups = 10;
  // The spare covers the loss of a whole failure domain instead of one node, which saves other
  // streams their downgrades after such a loss. It is off because it carries fewer viewers at all
  // other times. Turn it on where domains fail often; see journal/failure-domains.md.
  bool reserve_for_failure_domains = false;
  // The fraction of its capacity that every link can lose without suspending a stream.
  double max_capacity_drop = 0.4;
  // The lowest quality (0 is the top) at which a new stream may start for lack of capacity.
  int max_initial_rendition = 0;
  // The fraction of a relay's buffer that may cache popular and pinned titles.
  double max_cache_fraction = 0.75;
  // A node gets no new streams while its pb::NodeMessage::cpu_load exceeds this. 1 is no limit.
  double max_cpu_load = 0.8;
  // A shard with fewer streams ignores max_cpu_load. They need about one core, so a high load then
  // comes from other programs, and refusals would not lower it.
  int min_streams_for_cpu_limit = 2000;

  Duration default_queue_wait = 30s;  // For a request without max_wait_s.
  Duration max_queue_wait = 300s;     // A greater max_wait_s is reduced to this.
  int max_queue_length = 10'000;      // For each shard.

  Duration pause_timeout = 30min;  // How long a paused stream keeps its floor.
  // The same for a segment player, which may have left instead.
  Duration segment_pause_timeout = 5min;
  // Concurrent streams of one viewer, or of one address without a viewer token. 0 is no limit.
  int max_streams_per_viewer = 16;

  // A copy of the top-level byte_scale; not a key of this table.
  double byte_scale = 1;
};

// Reads or writes the keys of the [admission] table.
void MapAdmissionConfig(TomlMapper& table, AdmissionConfig& config);

}  // namespace wavelength
