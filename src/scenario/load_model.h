#pragma once

#include <vector>

#include "base/units.h"

namespace wavelength {

class TomlMapper;

// From `start_time`, this fraction of the plays is for one title, from its beginning.
struct PremiereModel {
  Duration start_time{};
  int title_index = 0;
  double request_fraction = 0.5;
};

// Further viewers, which arrive at an even pace within `spread` after `time`.
struct BurstModel {
  Duration time{};
  int play_count = 0;
  Duration spread = 1s;
};

enum class MassAction { kPause, kSeek, kStop };

// This fraction of the playing viewers acts within `spread` after `time`.
struct MassEventModel {
  Duration time{};
  MassAction action = MassAction::kPause;
  double viewer_fraction = 1;
  Duration spread{};
  Duration pause_duration = 10s;
};

// The [load] table: Poisson arrivals of viewers, and what each of them then does.
struct LoadModel {
  // These arrive at an even pace during `ramp`.
  int initial_viewer_count = 0;
  Duration ramp = 10s;
  // Further arrivals, which begin when the initial viewers have arrived.
  double plays_per_second = 0;
  // Multipliers of plays_per_second, evenly spaced over the scenario and interpolated linearly.
  std::vector<double> arrival_shape{1.0};

  double title_zipf_exponent = 0.8;
  std::vector<double> region_weights;  // One for each region; empty for region_zipf_exponent.
  double region_zipf_exponent = 0.3;
  std::vector<Bytes> client_buffers{4_MiB};
  std::vector<double> client_buffer_weights;  // Empty for equal weights.

  double bookmark_fraction = 0.3;  // Of the viewers: they start at a random position.
  double max_position = 0.9;       // Of bookmarks and seeks, as a fraction of the title.
  // Of the viewers: they leave after an exponentially distributed time. The others play to the end.
  double early_stop_fraction = 0.5;
  Duration mean_watch_time = 600s;
  double vanish_fraction = 0.05;   // Of those that leave early: they go silent instead of stopping.
  double slow_fraction = 0;        // Of the viewers: they read more slowly than they play.
  double hls_fraction = 0;         // Of the viewers: they request segments, as a browser does.
  double hls_skip_fraction = 0.5;  // Of their seeks: those that go 0.5 to 15 s forward.

  double pauses_per_hour = 2;  // For each viewer.
  Duration mean_pause_time = 20s;
  double seeks_per_hour = 4;

  std::vector<BurstModel> bursts;
  std::vector<PremiereModel> premieres;
  std::vector<MassEventModel> mass_events;
};

void MapLoadModel(TomlMapper& table, LoadModel& load);

}  // namespace wavelength
