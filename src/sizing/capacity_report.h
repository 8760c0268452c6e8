#pragma once

#include <boost/json/value.hpp>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/units.h"

namespace wavelength {

// A queued play also counts under its final decision.
struct DecisionCounts {
  int64_t request_count = 0;
  int64_t admitted_count = 0;
  int64_t queued_count = 0;
  int64_t refused_count = 0;
  int64_t redirected_count = 0;  // Admitted on another relay than the one that the viewer called.
};

// The state of the network at one time.
struct CapacitySample {
  Duration time{};
  int64_t playing_count = 0;
  int64_t top_rendition_count = 0;
  Rate played_rate;  // The video that the viewers are decoding.
};

// Means over the measurement window, as fractions of the goodput or size of all such resources.
struct ResourceClassUsage {
  std::string name;
  std::optional<double> played_fraction;  // Of a link. Above 1 if cache fills share it.
  double reserved_fraction = 0;
  double spare_fraction = 0;
  int64_t refused_count = 0;
};

struct FirstBottleneck {
  Duration time{};
  std::string resource;
};

// Rates and sizes are before byte_scale.
struct CapacityReport {
  DecisionCounts decisions;
  std::map<Rate, DecisionCounts> decisions_by_title_rate;  // By the upper end of a range of means.
  std::map<Bytes, DecisionCounts> decisions_by_buffer_size;
  std::optional<FirstBottleneck>
      first_bottleneck;  // Of the first play that had to wait or was refused.

  int64_t downgrade_count = 0;  // By a seek or a resume on a full link.
  int64_t upgrade_count = 0;
  int64_t scene_downgrade_count = 0;  // Those that were played, and not only planned.
  int64_t refused_seek_count =
      0;  // Ahead of a cache fill, or after a long pause. Includes resumes.
  int64_t queue_timeout_count = 0;
  Duration max_startup_delay{};

  // Within the measurement window.
  int64_t min_playing_count = 0;
  int64_t min_top_rendition_count = 0;
  std::vector<ResourceClassUsage> resource_classes;

  std::vector<CapacitySample> samples;  // Over the whole scenario.
};

std::string FormatCapacityText(const CapacityReport& report);
boost::json::value FormatCapacityJson(const CapacityReport& report);

}  // namespace wavelength
