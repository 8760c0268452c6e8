#pragma once

#include <filesystem>
#include <span>
#include <string>

#include "ingest/ingest_observer.h"
#include "ingest/source_probe.h"
#include "ingest/title_check.h"
#include "ingest/ts_packager.h"

// Runs ffmpeg to put all renditions and audio tracks of a title into one MPEG-TS file.
namespace wavelength {

struct EncoderSettings {
  std::string preset = "veryfast";  // Of x264.
  int crf = 23;                     // The constant rate factor of the top rendition.
};

struct TranscodedLadder {
  LadderMultiplex multiplex;
  ExpectedTitle expected;
};

// Encodes a ladder of H.264 renditions whose IDR frames are aligned.
Result<TranscodedLadder> EncodeLadder(const SourceMedia& source, const EncoderSettings& settings,
                                      const std::filesystem::path& output_file,
                                      const IngestObserver& observer);

// Copies the video of an existing ladder, from the top rendition down, and the audio that
// SelectLadderAudio selects.
Result<TranscodedLadder> CopyLadder(std::span<const SourceMedia> renditions,
                                    std::span<const SourceMedia> audio_files,
                                    const std::filesystem::path& output_file,
                                    const IngestObserver& observer);

}  // namespace wavelength
