#include "benchmarks/hls/rendition_selector.h"

#include <algorithm>

namespace wavelength {
namespace {

// The fraction of the throughput that may be used with an empty buffer. It is 1 with a full
// cushion.
constexpr double kMinThroughputFraction = 0.25;

}  // namespace

// The estimate falls at once and rises gradually.
void RenditionSelector::RecordThroughput(Rate throughput) {
  throughput_ = std::min(throughput, (throughput_.value_or(throughput) + throughput) / 2);
}

int RenditionSelector::SelectRendition(std::span<const Bytes> segment_sizes,
                                       Duration segment_duration, Duration buffer_level,
                                       int previous_rendition) const {
  const int lowest_rendition = static_cast<int>(segment_sizes.size()) - 1;
  if (!throughput_) return lowest_rendition;

  // The rendition changes only once the target passes the size of an adjacent one.
  const Bytes target_size = ComputeTargetRate(buffer_level) * segment_duration;
  int rendition = previous_rendition;
  while (rendition > 0 && segment_sizes[rendition - 1] <= target_size) --rendition;
  while (rendition < lowest_rendition && segment_sizes[rendition + 1] >= target_size) ++rendition;

  const Bytes max_size = (*throughput_ * buffer_level).ScaleBy(options_.max_download_fraction);
  while (rendition < lowest_rendition && segment_sizes[rendition] > max_size) ++rendition;
  return rendition;
}

Rate RenditionSelector::ComputeTargetRate(Duration buffer_level) const {
  const double cushion_fraction =
      std::max(0.0, ToSeconds(buffer_level - options_.reservoir) / ToSeconds(options_.cushion));
  const Rate map_rate =
      lowest_mean_rate_ + (top_mean_rate_ - lowest_mean_rate_).ScaleBy(cushion_fraction);
  const double throughput_fraction =
      std::lerp(kMinThroughputFraction, 1.0, std::min(cushion_fraction, 1.0));
  return std::max(map_rate, throughput_->ScaleBy(throughput_fraction));
}

}  // namespace wavelength
