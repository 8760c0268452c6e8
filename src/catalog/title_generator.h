#pragma once

#include <string>
#include <vector>

#include "catalog/catalog_file.h"

namespace wavelength {

inline constexpr size_t kMaxGeneratedTitleCount = 1'000'000;

// A scenario's [catalog] table. Durations and rates are drawn uniformly from their ranges.
struct GeneratedCatalogSpec {
  uint64_t seed = 1;
  double byte_scale = 1;
  size_t title_count = 1;
  Duration min_duration = 1500s;
  Duration max_duration = 7200s;
  Rate min_mean_rate = 2_Mbps;  // Of the top rendition, before byte_scale.
  Rate max_mean_rate = 2_Mbps;
  std::vector<double> ladder = {1.0, 0.7, 0.45, 0.25};
  double frame_rate = 30;
  Duration keyframe_interval = 2s;
  // If not empty, title i is a copy of trace i modulo their count, with that trace's frame rate
  // and keyframes.
  std::vector<FrameIndex> traces;
};

// Errors name the key of the scenario file.
Status ValidateCatalogSpec(const GeneratedCatalogSpec& spec);

// "title-INDEX".
std::string FormatGeneratedTitleId(size_t title_index);

// Makes the titles of a valid spec, which must outlive it. Thread-safe. A title depends on its
// index but not on spec.title_count.
class TitleGenerator {
 public:
  explicit TitleGenerator(const GeneratedCatalogSpec& spec);

  // The traces of the results point into the generator.
  SyntheticRecipe DrawRecipe(size_t title_index) const;
  Result<PrecomputedTitle> GenerateTitle(size_t title_index) const;

  std::vector<FrameIndex> BuildFrameIndices(const SyntheticRecipe& recipe) const;

  // A hash that differs between specs, and between releases that generate other titles.
  Result<uint64_t> ComputeFingerprint() const;

 private:
  const GeneratedCatalogSpec& spec_;
  std::vector<std::vector<uint64_t>> packed_traces_;
  std::vector<uint64_t> trace_hashes_;
};

}  // namespace wavelength
