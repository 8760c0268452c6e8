#include "ingest/ladder_audio.h"

#include <algorithm>

namespace wavelength {
namespace {

// Packagers end the tracks of one title within an audio segment's rounding.
constexpr Duration kMaxTrackMismatch = 2s;

void ShiftTimes(SourceMedia& file, Duration offset) {
  file.time_offset += offset;
  file.file_start -= offset;
  for (SourceTrack& track : file.audio_tracks) {
    track.start += offset;
    track.end += offset;
  }
}

// The start of `file` on the timeline of `rendition`.
Duration ComputeFileOffset(const SourceMedia& file, const SourceMedia& rendition) {
  const SourceTrack& video = rendition.video;
  if (file.format != rendition.format) return video.start;
  const Duration offset = file.file_start - rendition.file_start;
  // Without an edit list, FFmpeg presents MP4 video late by its reordering delay, even if negative
  // composition offsets cancel that, as in CMAF. The tracks then share their first decode time.
  const bool is_delayed = rendition.format.starts_with("mov") &&
                          rendition.file_start + video.first_decode_time >= 0s &&
                          abs(offset - video.first_decode_time) < abs(offset - video.start);
  return is_delayed ? offset + video.start - video.first_decode_time : offset;
}

bool HasSameTag(const SourceTrack& left, const SourceTrack& right) {
  return left.language != "und" && left.language == right.language &&
         left.role.name == right.role.name;
}

void WarnOfOmittedLanguages(std::span<const SourceMedia> renditions, const LadderAudio& audio,
                            const IngestObserver& observer) {
  for (const SourceMedia& source : renditions) {
    for (const SourceTrack& track : source.audio_tracks) {
      const auto has_language = [&](const AudioInput& input) {
        return std::ranges::count(input.source.audio_tracks, track.language,
                                  &SourceTrack::language) > 0;
      };
      if (track.language == "und" || std::ranges::any_of(audio.inputs, has_language)) continue;
      observer.report_warning(
          fmt::format("audio stream {} ({}) of {} is omitted: a ladder has the audio of {}",
                      track.stream_index, track.language, source.path.filename().string(),
                      renditions[audio.reference_index].path.filename().string()));
    }
  }
}

}  // namespace

Status AlignTrackFile(SourceMedia& file, const SourceMedia& rendition,
                      const IngestObserver& observer) {
  const std::string name = file.path.filename();
  if (file.timeline.discontinuity_count() + rendition.timeline.discontinuity_count() > 0) {
    return MakeInvalidArgument(
        "{} or its video has timestamp discontinuities, which only tracks in one file can share; "
        "multiplex the audio into the largest rendition",
        name);
  }
  const SourceTrack& video = rendition.video;
  ShiftTimes(file, ComputeFileOffset(file, rendition));
  file.video = video;
  file.gaps.clear();
  WL_RETURN_IF_ERROR(OmitUndecodableAudio(file, observer));
  for (const SourceTrack& track : file.audio_tracks) {
    // Such a file is truncated, or belongs to another title or timeline.
    if (abs(track.start - video.start) > kMaxTrackMismatch ||
        abs(track.end - video.end) > kMaxTrackMismatch) {
      return MakeInvalidArgument(
          "the audio of {} lasts from {:.1f} s to {:.1f} s, and the video from {:.1f} s to {:.1f} "
          "s; if they belong together, multiplex the audio into the largest rendition",
          name, ToSeconds(track.start), ToSeconds(track.end), ToSeconds(video.start),
          ToSeconds(video.end));
    }
  }
  return {};
}

LadderAudio SelectLadderAudio(std::span<const SourceMedia> renditions,
                              std::span<const SourceMedia> audio_files,
                              const IngestObserver& observer) {
  const auto reference = std::ranges::max_element(
      renditions, {}, [](const SourceMedia& source) { return !source.audio_tracks.empty(); });
  LadderAudio audio{static_cast<size_t>(reference - renditions.begin())};
  audio.inputs.push_back({*reference, audio.reference_index});
  for (const SourceMedia& file : audio_files) {
    const auto is_repeated = [&](const SourceTrack& track) {
      const auto has_better_track = [&](const SourceMedia& other) {
        return std::ranges::any_of(other.audio_tracks, [&](const SourceTrack& candidate) {
          return HasSameTag(track, candidate) &&
                 (&other == &*reference ||
                  std::tuple(candidate.codec == "aac", candidate.size, &file) >
                      std::tuple(track.codec == "aac", track.size, &other));
        });
      };
      return has_better_track(*reference) || std::ranges::any_of(audio_files, has_better_track);
    };
    if (file.audio_tracks.empty()) continue;
    if (std::ranges::all_of(file.audio_tracks, is_repeated)) {
      observer.report_warning(fmt::format("{} is omitted: another file has the language {}",
                                          file.path.filename().string(),
                                          file.audio_tracks[0].language));
      continue;
    }
    AudioInput input{file, renditions.size() + audio.inputs.size() - 1};
    ShiftTimes(input.source, reference->video.start - file.video.start);
    input.source.video = reference->video;
    audio.inputs.push_back(std::move(input));
  }
  if (reference->HasLateVideo()) {
    observer.report_warning(fmt::format(
        "the video starts {:.1f} s after the audio, which shifts positions and subtitles; to hold "
        "the first picture, ingest the largest file without --ladder",
        ToSeconds(reference->video.start)));
  }
  WarnOfOmittedLanguages(renditions, audio, observer);
  return audio;
}

}  // namespace wavelength
