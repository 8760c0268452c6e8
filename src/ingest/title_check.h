#pragma once

#include <filesystem>

#include "ingest/audio_tracks.h"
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
  int64_t frame_count = 0;
  Duration duration{};
};

// Refuses a track of which much could not be decoded. The encode has silence there.
Status CheckDecodedAudio(const SourceTrack& track, const DecodedTrack& decoded);

// Checks the number of frames, and where each track starts, pauses and ends.
Status CompareWithSource(const PackagedLadder& ladder, const ExpectedTitle& expected);

// Checks that every track of the files in `directory` decodes from a keyframe in the middle.
Status CheckSeeking(const PackagedLadder& ladder, const std::filesystem::path& directory);

}  // namespace wavelength
