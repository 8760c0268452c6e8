#pragma once

#include <string>
#include <vector>

#include "ingest/ffmpeg_process.h"
#include "ingest/ingest_observer.h"
#include "ingest/source_probe.h"

namespace wavelength {

// One audio track that FFmpeg is told to write.
struct TitleAudioTrack {
  std::string tag;  // An AudioTrackTag.
  int source_stream_index = 0;
  // With its padding, from the start of the source.
  Duration start{};
  Duration end{};
};

// Removes the audio tracks that FFmpeg cannot decode, with a warning. Fails if that leaves none.
Status OmitUndecodableAudio(SourceMedia& source, const IngestObserver& observer);

// Adds an AAC output to `command` for each audio track of the title. `source` is the command's
// input `input_index`. With `may_copy`, AAC that needs no change is copied.
Result<std::vector<TitleAudioTrack>> AddAudioOutputs(FfmpegCommand& command,
                                                     const SourceMedia& source, size_t input_index,
                                                     bool may_copy, const IngestObserver& observer);

}  // namespace wavelength
