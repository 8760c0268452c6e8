#pragma once

#include <filesystem>
#include <set>
#include <string>
#include <vector>

#include "base/result.h"
#include "smoothing/frame_index.h"

namespace wavelength {

// An MPEG-TS file with consecutive PIDs: each H.264 rendition from the top, then each AAC track.
struct LadderMultiplex {
  static constexpr uint16_t kFirstPid = 0x100;

  std::filesystem::path path;
  size_t rendition_count = 0;
  size_t reference_rendition = 0;  // The one whose timestamps agree with the audio's.
  std::vector<std::string> audio_languages;
  Duration last_frame_duration{};  // 0 if unknown. MPEG-TS does not state it.
  bool starts_with_still = false;  // Its first frames last much longer than the others.
};

struct PackagedLadder {
  std::vector<FrameIndex> renditions;
  uint64_t content_hash = 0;
  // Presentation times: of the video frames, and of each audio track's PES packets.
  std::vector<Duration> video_times;
  std::vector<std::vector<Duration>> audio_times;
  // The tracks whose AAC changes its profile, sample rate or channels.
  std::set<size_t> changing_audio_indexes;
};

// Writes one file for each rendition to `output_directory`. The files have the same decode times,
// audio and keyframes, which are the frames that are IDR in all of them, and may be spliced at any
// keyframe. A keyframe's decode time and the duration follow the presentation times, also at a
// variable frame rate. Refuses renditions that are not aligned.
Result<PackagedLadder> PackageLadder(const LadderMultiplex& multiplex,
                                     const std::filesystem::path& output_directory);

}  // namespace wavelength
