#include "ingest/title_builder.h"

#include <xxhash.h>

#include <algorithm>

#include "base/file.h"
#include "catalog/catalog_file.h"
#include "ingest/ladder_audio.h"
#include "ingest/picture_geometry.h"
#include "ingest/source_joiner.h"
#include "ingest/subtitles.h"
#include "ingest/title_sources.h"
#include "media/synthetic_frame.h"
#include "media/title_files.h"

namespace wavelength {
namespace {

constexpr std::array kTraceLadder{1.0, 0.7, 0.45, 0.25};
// Seeks and rendition switches happen only at keyframes.
constexpr Duration kMaxCopiedKeyframeInterval = 12s;

TitleMetadata MakeMetadata(const IngestJob& job) {
  return {.id = job.title_id, .name = job.GetName(), .description = job.description.value_or("")};
}

Status WriteCatalog(TitleMetadata metadata, std::span<const FrameIndex> renditions,
                    const std::filesystem::path& output_directory) {
  WL_ASSIGN_OR_RETURN(const PrecomputedTitle title,
                      PrecomputeTitle(std::move(metadata), renditions));
  return WriteCatalogFile(output_directory / fmt::format("title{}", kCatalogFileExtension),
                          std::span(&title, 1));
}

bool HasConstantFrameRate(const FrameIndex& trace) {
  const Duration tolerance = trace.duration / std::ssize(trace.decode_times);
  for (size_t index = 0; index < trace.frame_count(); ++index) {
    const Duration expected = GetSyntheticDecodeTime(index, trace.frame_count(), trace.duration);
    if (abs(trace.decode_times[index] - expected) > tolerance) return false;
  }
  return true;
}

Status BuildTraceTitle(const IngestJob& job, const TraceOptions& options,
                       const std::filesystem::path& output_directory,
                       const IngestObserver& observer) {
  WL_ASSIGN_OR_RETURN(const std::string text, ReadFile(job.files.front()));
  WL_ASSIGN_OR_RETURN(ImportedTrace trace, ParseTrace(text, options));
  std::ranges::for_each(trace.warnings, observer.report_warning);
  FrameIndex& frames = trace.frames;
  if (!HasConstantFrameRate(frames)) {
    observer.report_warning("the trace's frame rate varies; the title has its mean frame rate");
  }
  SyntheticParameters parameters{kUnrotatedTraceSeed, frames.duration,
                                 static_cast<uint32_t>(frames.frame_count())};
  std::ranges::transform(kTraceLadder, parameters.rendition_sizes.begin(), [&](double fraction) {
    return std::max(1_B, frames.ComputeTotalSize().ScaleBy(fraction));
  });
  // A recipe adds a header and one unit of weight to each frame. Subtracting them here gives the
  // top rendition exactly the trace's frame sizes.
  constexpr uint32_t kAddedSize = kSyntheticHeaderSize.count() + 1;
  for (uint32_t& size : frames.frame_sizes) size = std::max(size, kAddedSize + 1) - kAddedSize;
  const std::vector<uint64_t> packed_trace = PackTrace(frames);
  const SyntheticRecipe recipe{parameters, packed_trace};
  WL_RETURN_IF_ERROR(ValidateSyntheticRecipe(recipe));

  std::vector<FrameIndex> renditions(kTraceLadder.size());
  for (size_t index = 0; index < renditions.size(); ++index) {
    renditions[index] = BuildSyntheticFrameIndex(recipe, index);
  }
  TitleMetadata metadata = MakeMetadata(job);
  metadata.recipe = recipe;
  // The schedules alone can be equal for different frame sizes.
  metadata.content_hash = XXH3_64bits(packed_trace.data(), std::span(packed_trace).size_bytes());
  return WriteCatalog(std::move(metadata), renditions, output_directory);
}

Status CheckKeyframeIntervals(const FrameIndex& index) {
  Duration end = index.duration;
  for (auto keyframe = index.keyframes.rbegin(); keyframe != index.keyframes.rend(); ++keyframe) {
    const Duration start = index.decode_times[*keyframe];
    if (end - start > kMaxCopiedKeyframeInterval) {
      return MakeInvalidArgument(
          "the renditions share no IDR frame between {:.1f} s and {:.1f} s; the limit is {} s, so "
          "ingest the largest file without --ladder",
          ToSeconds(start), ToSeconds(end), ToSeconds(kMaxCopiedKeyframeInterval));
    }
    end = start;
  }
  return {};
}

// Sources that are ready for their encode or copy.
struct PreparedSources {
  TitleSources files;
  Duration skipped_duration{};
  BuiltSubtitles subtitles;
};

// Writes the subtitles to `output_directory`. The result refers to files in `scratch_directory`.
Result<PreparedSources> PrepareSources(const IngestJob& job, bool allows_silent,
                                       const std::filesystem::path& scratch_directory,
                                       const std::filesystem::path& output_directory,
                                       const IngestObserver& observer) {
  WL_ASSIGN_OR_RETURN(TitleSources title_sources,
                      ProbeTitleSources(job, allows_silent, scratch_directory, observer));
  auto& [sources, other_files, subtitle_files] = title_sources;
  const bool is_copied = job.kind == SourceKind::kLadder;
  // JoinSourceParts may drop their subtitles.
  SubtitleSources subtitles{.files = subtitle_files, .media = sources};
  for (SourceMedia& file : other_files) {
    WL_RETURN_IF_ERROR(AlignTrackFile(file, sources[0], observer));
    subtitles.media.push_back(file);
  }
  for (size_t index = 0; index < sources.size(); ++index) {
    for (const int stream_index : sources[index].omitted_video_indexes) {
      observer.report_warning(fmt::format("video stream {} is omitted; the title shows stream {}",
                                          stream_index, sources[index].video.stream_index));
    }
    WL_RETURN_IF_ERROR(JoinSourceParts(
        sources[index], scratch_directory / fmt::format("source-{}", index), observer));
    WL_ASSIGN_OR_RETURN(sources[index].pictures, ListPictureFormats(sources[index]));
  }
  WL_ASSIGN_OR_RETURN(const Duration skipped_duration,
                      is_copied ? Result<Duration>() : SkipUndecodablePictures(sources[0]));
  for (size_t index = 0; index < sources.size(); ++index) {
    const bool holds_picture = !is_copied && sources[index].HasLateVideo();
    subtitles.media[index].video.start = holds_picture ? 0s : sources[index].video.start;
    if (!sources[index].pictures.has_captions) continue;
    subtitles.captioned_video = sources[index];  // The last rendition is the fastest to decode.
    subtitles.captioned_video->video.start = subtitles.media[index].video.start;
  }
  subtitles.title_duration = sources[0].GetEndTime() - subtitles.media[0].video.start;
  subtitles.file_timeline = GetSubtitleTimeline(subtitles.media[0]);
  WL_ASSIGN_OR_RETURN(auto languages, ConvertSubtitles(subtitles, output_directory, observer));
  return PreparedSources{
      std::move(title_sources), skipped_duration, {std::move(languages), subtitles.file_timeline}};
}

Result<BuiltSubtitles> BuildMediaTitle(const IngestJob& job, const TitleBuildOptions& options,
                                       const std::filesystem::path& output_directory,
                                       const IngestObserver& observer) {
  WL_ASSIGN_OR_RETURN(const TemporaryDirectory temporary,
                      TemporaryDirectory::Create(output_directory));
  WL_ASSIGN_OR_RETURN(
      PreparedSources prepared,
      PrepareSources(job, options.allows_silent, temporary.path(), output_directory, observer));
  auto& [sources, other_files, subtitle_files] = prepared.files;
  const bool is_copied = job.kind == SourceKind::kLadder;
  const std::filesystem::path multiplex_file = temporary.path() / "multiplex.ts";
  WL_ASSIGN_OR_RETURN(TranscodedLadder transcoded,
                      is_copied
                          ? CopyLadder(sources, other_files, multiplex_file, observer)
                          : EncodeLadder(sources[0], options.encoder, multiplex_file, observer));
  WL_ASSIGN_OR_RETURN(const PackagedLadder ladder,
                      PackageLadder(transcoded.multiplex, output_directory));
  if (is_copied) WL_RETURN_IF_ERROR(CheckKeyframeIntervals(ladder.renditions[0]));
  transcoded.expected.skipped_duration = prepared.skipped_duration;
  WL_RETURN_IF_ERROR(CompareWithSource(ladder, transcoded.expected));
  WL_RETURN_IF_ERROR(CheckSeeking(ladder, output_directory));
  for (const size_t index : ladder.changing_audio_indexes) {
    observer.report_warning(
        fmt::format("audio track {} changes its channels or sample rate, so the title cannot play "
                    "as DASH, and HLS needs container=ts; an ingest without --ladder avoids that",
                    index));
  }

  TitleMetadata metadata = MakeMetadata(job);
  metadata.subtitle_languages = prepared.subtitles.languages;
  metadata.audio_languages = transcoded.multiplex.audio_languages;
  metadata.content_hash = ladder.content_hash;
  for (const std::string& language : metadata.subtitle_languages) {
    WL_ASSIGN_OR_RETURN(const std::string text,
                        ReadFile(output_directory / GetSubtitleFileName(language)));
    metadata.content_hash = XXH3_64bits_withSeed(text.data(), text.size(), metadata.content_hash);
  }
  WL_RETURN_IF_ERROR(WriteCatalog(std::move(metadata), ladder.renditions, output_directory));
  return prepared.subtitles;
}

}  // namespace

Result<BuiltSubtitles> BuildTitleFiles(const IngestJob& job, const TitleBuildOptions& options,
                                       const std::filesystem::path& output_directory,
                                       const IngestObserver& observer) {
  if (job.kind != SourceKind::kTrace)
    return BuildMediaTitle(job, options, output_directory, observer);
  WL_RETURN_IF_ERROR(BuildTraceTitle(job, options.trace, output_directory, observer));
  return BuiltSubtitles();
}

Result<BuiltSubtitles> BuildSubtitleFiles(const IngestJob& job,
                                          const std::filesystem::path& output_directory,
                                          const IngestObserver& observer) {
  WL_ASSIGN_OR_RETURN(const TemporaryDirectory temporary,
                      TemporaryDirectory::Create(output_directory));
  WL_ASSIGN_OR_RETURN(
      const PreparedSources prepared,
      PrepareSources(job, /*allows_silent=*/true, temporary.path(), output_directory, observer));
  return prepared.subtitles;
}

}  // namespace wavelength
