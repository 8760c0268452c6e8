#pragma once

#include <filesystem>
#include <span>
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

struct AudioInput {
  SourceMedia source;
  size_t index = 0;  // Among the inputs of the command.
};

struct AudioOptions {
  SourceTrack video;                        // Silence extends each track to its start and end.
  bool may_copy = false;                    // AAC that needs no change is copied.
  std::filesystem::path scratch_directory;  // Must exist until the command has run.
};

// Adds an AAC output to `command` for each audio track of the title.
Result<std::vector<TitleAudioTrack>> AddAudioOutputs(FfmpegCommand& command,
                                                     std::span<const AudioInput> inputs,
                                                     const AudioOptions& options,
                                                     const IngestObserver& observer);

}  // namespace wavelength
