#pragma once

#include <string>
#include <vector>

#include "media/audio_track.h"
#include "media/cmaf/file_names.h"
#include "media/cmaf/tracks.h"
#include "smoothing/rendition.h"

namespace wavelength {

// How a manifest names an audio or subtitle track.
struct TrackLabel {
  std::string language;  // BCP 47, in letters, digits and hyphens.
  std::string name;      // Unique among the title's tracks of its kind.
  AudioRole role = kMainAudio;
};

// What the manifests of a title state. `tracks` and the title of `ladder` must outlive it.
struct CmafPresentation {
  std::string FormatSegmentPrefix(CmafTrackName track) const {
    return CmafSegmentPrefix{track, tracks.time_offset}.Format();
  }

  // The track has no segment after that of its last frame.
  size_t CountAudioSegments(size_t audio_index) const;

  RenditionLadder ladder;
  const CmafTracks& tracks;
  std::vector<TrackLabel> audio_labels;  // One for each of tracks.audio.
  std::vector<TrackLabel> subtitle_labels;
};

// The greatest rate of a segment in MPEG-TS. It includes every audio track.
Rate FindPeakSegmentRate(const Rendition& rendition);

// An upper bound of the durations of the title's segments.
std::chrono::seconds FindTargetDuration(RenditionLadder ladder);

// The mean.
inline double ComputeFrameRate(const Rendition& rendition) {
  const Keyframe end = rendition.keyframes()[rendition.keyframes().size()];
  return end.frame_index / ToSeconds(end.time);
}

}  // namespace wavelength
