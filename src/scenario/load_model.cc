#include "scenario/load_model.h"

#include "base/toml_mapper.h"

namespace wavelength {
namespace {

constexpr NumericRange kFractionRange{0, 1};
constexpr NumericRange kWeightRange{1e-9, 1e9};

void MapPremiere(TomlMapper& table, PremiereModel& premiere) {
  table.MapOptional("at_s", premiere.start_time);
  table.MapOptional("title_index", premiere.title_index);
  table.MapOptional("request_fraction", premiere.request_fraction, kFractionRange);
}

void MapBurst(TomlMapper& table, BurstModel& burst) {
  table.MapRequired("at_s", burst.time);
  table.MapRequired("play_count", burst.play_count, {1, 1e7});
  table.MapOptional("spread_s", burst.spread);
}

void MapMassEvent(TomlMapper& table, MassEventModel& event) {
  table.MapRequired("at_s", event.time);
  table.RequireKey("action");
  table.MapEnum("action", event.action, {"pause", "seek", "stop"});
  table.MapOptional("viewer_fraction", event.viewer_fraction, kFractionRange);
  table.MapOptional("spread_s", event.spread);
  table.MapOptional("pause_s", event.pause_duration);
}

}  // namespace

void MapLoadModel(TomlMapper& table, LoadModel& load) {
  table.MapOptional("initial_viewer_count", load.initial_viewer_count, {0, 1e7});
  table.MapOptional("ramp_s", load.ramp);
  table.MapOptional("plays_per_second", load.plays_per_second, {0, 1e6});
  table.MapOptional("arrival_shape", load.arrival_shape, {0, 1000});
  if (load.arrival_shape.empty()) table.RejectValue("arrival_shape", "must not be empty");

  table.MapOptional("title_zipf_exponent", load.title_zipf_exponent, {0, 10});
  table.MapOptional("region_weights", load.region_weights, kWeightRange);
  table.MapOptional("region_zipf_exponent", load.region_zipf_exponent, {0, 10});
  table.MapOptional("client_buffers", load.client_buffers, {1, 1e12});
  if (load.client_buffers.empty()) table.RejectValue("client_buffers", "must not be empty");
  table.MapOptional("client_buffer_weights", load.client_buffer_weights, kWeightRange);
  if (!load.client_buffer_weights.empty() &&
      load.client_buffer_weights.size() != load.client_buffers.size()) {
    table.RejectValue("client_buffer_weights", "expected one weight for each of client_buffers");
  }

  table.MapOptional("bookmark_fraction", load.bookmark_fraction, kFractionRange);
  table.MapOptional("max_position", load.max_position, {0, 0.999});
  table.MapOptional("early_stop_fraction", load.early_stop_fraction, kFractionRange);
  table.MapOptional("mean_watch_s", load.mean_watch_time, {.min = 0.001});
  table.MapOptional("vanish_fraction", load.vanish_fraction, kFractionRange);
  table.MapOptional("slow_fraction", load.slow_fraction, kFractionRange);
  table.MapOptional("hls_fraction", load.hls_fraction, kFractionRange);
  table.MapOptional("hls_skip_fraction", load.hls_skip_fraction, kFractionRange);
  table.MapOptional("pauses_per_hour", load.pauses_per_hour, {0, 36'000});
  table.MapOptional("mean_pause_s", load.mean_pause_time, {.min = 0.001});
  table.MapOptional("seeks_per_hour", load.seeks_per_hour, {0, 36'000});

  table.MapTables("burst", load.bursts, MapBurst);
  table.MapTables("premiere", load.premieres, MapPremiere);
  table.MapTables("mass_event", load.mass_events, MapMassEvent);
}

}  // namespace wavelength
