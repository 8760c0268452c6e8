#pragma once

#include <string>
#include <vector>

#include "ingest/ffmpeg_process.h"
#include "ingest/ingest_observer.h"
#include "ingest/source_probe.h"

namespace wavelength {

// Removes the audio tracks that FFmpeg cannot decode, with a warning. Fails if that leaves none.
Status OmitUndecodableAudio(SourceMedia& source, const IngestObserver& observer);

// Adds an AAC output to `command` for each audio track of the title. `source` is the command's
// input `input_index`. With `may_copy`, AAC that needs no change is copied. Returns each
// AudioTrackTag.
Result<std::vector<std::string>> AddAudioOutputs(FfmpegCommand& command, const SourceMedia& source,
                                                 size_t input_index, bool may_copy,
                                                 const IngestObserver& observer);

}  // namespace wavelength
