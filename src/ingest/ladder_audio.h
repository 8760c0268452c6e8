#pragma once

#include <span>
#include <vector>

#include "ingest/audio_tracks.h"

// Finds the sound of an existing ladder, in its renditions and in separate track files.
namespace wavelength {

// Moves the times of `file`, which has no video, to the timeline of `rendition`, and gives it that
// video track. Files of one container format share their timestamps, as the tracks of a CMAF or
// HLS ladder do; otherwise both start together. Refuses a file that does not match the video.
Status AlignTrackFile(SourceMedia& file, const SourceMedia& rendition,
                      const IngestObserver& observer);

struct LadderAudio {
  size_t reference_index = 0;  // Of the rendition whose timestamps agree with the audio's.
  // The renditions are a command's first inputs, and the audio files here follow in order.
  std::vector<AudioInput> inputs;
};

// Selects the audio of the first rendition that has any, and each of `audio_files` that does not
// repeat a language at a lower rate. Those are aligned with the first rendition.
LadderAudio SelectLadderAudio(std::span<const SourceMedia> renditions,
                              std::span<const SourceMedia> audio_files,
                              const IngestObserver& observer);

}  // namespace wavelength
