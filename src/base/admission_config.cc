#include "base/admission_config.h"

#include "base/toml_mapper.h"

namespace wavelength {

void MapAdmissionConfig(TomlMapper& table, AdmissionConfig& config) {
  table.MapEnum("policy", config.policy, {"peak", "profile", "remaining_peak"});
  // The survivor of two relays has no capacity for the frames before each switch keyframe.
  table.MapOptional("min_relays_for_floor_backups", config.min_relays_for_floor_backups,
                    {AdmissionConfig::kMinActiveRelaysForFloorBackups, 1e6});
  table.MapOptional("reserve_for_failure_domains", config.reserve_for_failure_domains);
  table.MapOptional("max_capacity_drop", config.max_capacity_drop, {0, 0.95});
  table.MapOptional("max_initial_rendition", config.max_initial_rendition, {0, 255});
  table.MapOptional("max_cache_fraction", config.max_cache_fraction, {0, 0.95});
  table.MapOptional("max_cpu_load", config.max_cpu_load, {0, 1});
  table.MapOptional("min_streams_for_cpu_limit", config.min_streams_for_cpu_limit);
  table.MapOptional("default_queue_wait_s", config.default_queue_wait, {0, 3600});
  table.MapOptional("max_queue_wait_s", config.max_queue_wait, {0, 3600});
  table.MapOptional("max_queue_length", config.max_queue_length, {0, 1e6});
  table.MapOptional("pause_timeout_s", config.pause_timeout, {1, 86'400});
  table.MapOptional("segment_pause_timeout_s", config.segment_pause_timeout, {1, 86'400});
  table.MapOptional("max_streams_per_viewer", config.max_streams_per_viewer);
}

}  // namespace wavelength
