#pragma once

#include <filesystem>

#include "ingest/audio_tracks.h"
#include "ingest/ffmpeg_process.h"
#include "ingest/source_probe.h"
#include "ingest/ts_packager.h"

// Compares a title with its source, because FFmpeg exits with status 0 after most losses.
namespace wavelength {

// What a title must contain. Times are from the start of the source.
struct ExpectedTitle {
  SourceTrack video;  // Its start and end include the held pictures.
  Duration held_duration{};
  Duration skipped_duration{};  // Of the undecodable pictures before the first one.
  int64_t frame_count = 0;      // That FFmpeg has decoded or is told to copy.
  std::vector<TitleAudioTrack> audio_tracks;
};

// Of one track during the encode.
struct DecodedTrack {
  void AddFrame(const FrameListParser::Frame& frame);

  std::vector<Duration> frame_times;
  Duration duration{};
  // Where the first second begins in which all frames overlap the next, or all leave a gap.
  std::optional<Duration> rate_mismatch_time;

 private:
  FrameListParser::Frame last_frame_;
  int mismatch_sign_ = 0;
  Duration mismatch_start_{};
};

// Refuses a track of which much could not be decoded, since the encode has silence there, and DV or
// DVD sound that changes its sample rate, which FFmpeg can decode at the first rate throughout.
Status CheckDecodedAudio(const SourceMedia& source, const SourceTrack& track,
                         const DecodedTrack& decoded);

// Refuses video of which much could not be decoded. Repeated pictures hide that from
// CompareWithSource.
Status CheckDecodedVideo(const SourceTrack& video, const DecodedTrack& decoded);

// Checks the number of frames, and where each track starts, pauses and ends.
Status CompareWithSource(const PackagedLadder& ladder, const ExpectedTitle& expected);

// Checks that every track of the files in `directory` decodes from a keyframe in the middle.
Status CheckSeeking(const PackagedLadder& ladder, const std::filesystem::path& directory);

}  // namespace wavelength
