#pragma once

#include <optional>
#include <span>

#include "base/units.h"

namespace wavelength {

// journal/compare-hls.md has the trials behind the defaults.
struct RenditionSelectorOptions {
  Duration reservoir = 8s;  // Up to this buffer level, the map gives the lowest rendition.
  Duration cushion = 8s;    // This much higher, it gives the top rendition's mean rate.
  // The fraction of the buffer level that a download may take at the measured throughput.
  double max_download_fraction = 0.5;
};

// Buffer-based adaptation, after BBA-2 of Huang et al. (SIGCOMM 2014): a linear map from the buffer
// level to the next segment's rate, with hysteresis. A set-top buffer holds only seconds, so the
// measured throughput also raises the map while the buffer grows, and excludes a segment whose
// download would drain it.
class RenditionSelector {
 public:
  RenditionSelector(const RenditionSelectorOptions& options, Rate lowest_mean_rate,
                    Rate top_mean_rate)
      : options_(options), lowest_mean_rate_(lowest_mean_rate), top_mean_rate_(top_mean_rate) {}

  void RecordThroughput(Rate throughput);

  // `segment_sizes` holds the next segment's size in each rendition, from the top.
  int SelectRendition(std::span<const Bytes> segment_sizes, Duration segment_duration,
                      Duration buffer_level, int previous_rendition) const;

 private:
  Rate ComputeTargetRate(Duration buffer_level) const;

  RenditionSelectorOptions options_;
  Rate lowest_mean_rate_;
  Rate top_mean_rate_;
  std::optional<Rate> throughput_;
};

}  // namespace wavelength
