#include "catalog/title_generator.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <functional>

#include "base/random.h"
#include "base/unit_text.h"
#include "catalog/catalog_format.h"
#include "catalog/checksum.h"

namespace wavelength {
namespace {

constexpr double kMaxFrameRate = 1000;

Status ValidateLadderFactors(const std::vector<double>& ladder) {
  const auto is_in_range = [](double factor) { return factor > 0 && factor <= 1; };
  if (ladder.empty() || ladder.size() > kMaxSyntheticRenditionCount ||
      !std::ranges::all_of(ladder, is_in_range) ||
      std::ranges::adjacent_find(ladder, std::less_equal()) != ladder.end()) {
    return MakeInvalidArgument(
        "catalog.ladder is {}; expected 1 to {} descending factors in (0, 1]", ladder,
        kMaxSyntheticRenditionCount);
  }
  return {};
}

Status ValidateRanges(const GeneratedCatalogSpec& spec) {
  if (spec.min_duration <= 0s || spec.min_duration > spec.max_duration ||
      spec.max_duration > kMaxTitleDuration) {
    return MakeInvalidArgument(
        "catalog.duration_s is [{}, {}]; expected an ascending range in (0, {}]",
        ToSeconds(spec.min_duration), ToSeconds(spec.max_duration), ToSeconds(kMaxTitleDuration));
  }
  const double max_size =
      spec.max_mean_rate.count() / 8.0 * ToSeconds(spec.max_duration) * spec.byte_scale;
  if (spec.min_mean_rate <= Rate(0) || spec.min_mean_rate > spec.max_mean_rate ||
      max_size > kMaxRenditionSize.count()) {
    return MakeInvalidArgument(
        "catalog.mean_rate is [{}, {}]; expected a positive, ascending range that keeps a "
        "rendition within {}",
        FormatRate(spec.min_mean_rate), FormatRate(spec.max_mean_rate),
        FormatBytes(kMaxRenditionSize));
  }
  return {};
}

Status ValidateFrameRate(std::string_view key, double frame_rate, Duration max_duration) {
  const double limit = std::min(kMaxFrameRate, kMaxFrameCount / ToSeconds(max_duration));
  if (frame_rate > 0 && frame_rate <= limit) return {};
  return MakeInvalidArgument("{} is {}; expected a value in (0, {}]", key, frame_rate, limit);
}

double ComputeFrameRate(const FrameIndex& trace) {
  return trace.frame_count() / ToSeconds(trace.duration);
}

}  // namespace

Status ValidateCatalogSpec(const GeneratedCatalogSpec& spec) {
  if (spec.title_count > kMaxGeneratedTitleCount) {
    return MakeInvalidArgument("catalog.title_count is {}; expected at most {}", spec.title_count,
                               kMaxGeneratedTitleCount);
  }
  if (!(spec.byte_scale > 0)) {
    return MakeInvalidArgument("byte_scale is {}; expected a positive number", spec.byte_scale);
  }
  if (spec.keyframe_interval <= 0s) {
    return MakeInvalidArgument("catalog.keyframe_interval_s is {}; expected a positive number",
                               ToSeconds(spec.keyframe_interval));
  }
  WL_RETURN_IF_ERROR(ValidateRanges(spec));
  WL_RETURN_IF_ERROR(ValidateFrameRate("catalog.frame_rate", spec.frame_rate, spec.max_duration));
  for (size_t index = 0; index < spec.traces.size(); ++index) {
    const std::string key = fmt::format("catalog.traces[{}]", index);
    const FrameIndex& trace = spec.traces[index];
    if (const Status status = ValidateFrameIndex(trace); !status)
      return status.error().WithContext(key);
    WL_RETURN_IF_ERROR(
        ValidateFrameRate("the frame rate of " + key, ComputeFrameRate(trace), spec.max_duration));
  }
  return ValidateLadderFactors(spec.ladder);
}

std::string FormatGeneratedTitleId(size_t title_index) {
  return fmt::format("title-{}", title_index);
}

TitleGenerator::TitleGenerator(const GeneratedCatalogSpec& spec) : spec_(spec) {
  for (const FrameIndex& trace : spec.traces) {
    packed_traces_.push_back(PackTrace(trace));
    trace_hashes_.push_back(
        DeriveSeed(ComputeWordChecksum(packed_traces_.back()), trace.duration.count()));
  }
}

SyntheticRecipe TitleGenerator::DrawRecipe(size_t title_index) const {
  SyntheticRecipe recipe;
  double frame_rate = spec_.frame_rate;
  if (!spec_.traces.empty()) {
    const size_t trace_index = title_index % spec_.traces.size();
    recipe.trace = packed_traces_[trace_index];
    frame_rate = ComputeFrameRate(spec_.traces[trace_index]);
  }
  const auto count_frames = [&](double seconds) {
    return static_cast<uint32_t>(
        std::clamp<double>(std::round(seconds * frame_rate), 1, kMaxFrameCount));
  };

  Random random(DeriveSeed(spec_.seed, title_index));
  SyntheticParameters& parameters = recipe.parameters;
  parameters.seed = random.DrawBits();
  parameters.frame_count = count_frames(
      random.DrawUniform(ToSeconds(spec_.min_duration), ToSeconds(spec_.max_duration)));
  parameters.duration = FromSeconds(parameters.frame_count / frame_rate);
  parameters.keyframe_interval = count_frames(ToSeconds(spec_.keyframe_interval));
  const Rate mean_rate = spec_.min_mean_rate +
                         (spec_.max_mean_rate - spec_.min_mean_rate).ScaleBy(random.DrawUniform());
  for (size_t rendition = 0; rendition < spec_.ladder.size(); ++rendition) {
    const Rate rate = mean_rate.ScaleBy(spec_.ladder[rendition] * spec_.byte_scale);
    parameters.rendition_sizes[rendition] = std::max(rate * parameters.duration, 1_B);
  }
  return recipe;
}

std::vector<FrameIndex> TitleGenerator::BuildFrameIndices(const SyntheticRecipe& recipe) const {
  std::vector<FrameIndex> renditions(spec_.ladder.size());
  for (size_t rendition = 0; rendition < renditions.size(); ++rendition) {
    renditions[rendition] = BuildSyntheticFrameIndex(recipe, rendition);
  }
  return renditions;
}

Result<PrecomputedTitle> TitleGenerator::GenerateTitle(size_t title_index) const {
  const SyntheticRecipe recipe = DrawRecipe(title_index);
  WL_RETURN_IF_ERROR(ValidateSyntheticRecipe(recipe));
  TitleMetadata metadata{
      .id = FormatGeneratedTitleId(title_index),
      .name = fmt::format("Synthetic title {}", title_index),
      .content_hash = trace_hashes_.empty() ? 0 : trace_hashes_[title_index % trace_hashes_.size()],
      .recipe = recipe};
  return PrecomputeTitle(std::move(metadata), BuildFrameIndices(recipe),
                         {.byte_scale = spec_.byte_scale});
}

Result<uint64_t> TitleGenerator::ComputeFingerprint() const {
  // A change to the frame generator or to precomputation changes the version of a title.
  WL_ASSIGN_OR_RETURN(const PrecomputedTitle sample, GenerateTitle(0));
  const std::tuple fields(kCatalogFormatVersion, sample.entry.version, spec_.seed, spec_.byte_scale,
                          spec_.title_count, spec_.min_duration.count(), spec_.max_duration.count(),
                          spec_.min_mean_rate.count(), spec_.max_mean_rate.count(), spec_.ladder,
                          spec_.frame_rate, spec_.keyframe_interval.count());
  std::vector<uint64_t> words = trace_hashes_;
  AppendString(fmt::format("{}", fields), words);
  return ComputeWordChecksum(words);
}

}  // namespace wavelength
