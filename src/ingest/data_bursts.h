#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "ingest/source_probe.h"

// Finds compressed sound that a PCM track carries as bursts of data (SMPTE ST 337, IEC 61937).
// Played as PCM, it is noise at full scale.
namespace wavelength {

struct SourceChannel {
  auto operator<=>(const SourceChannel&) const = default;

  int stream_index = 0;
  int channel_index = 0;
};

struct DataBursts {
  std::string format_name;  // Such as "Dolby E".
  // Whether they are AC-3 frames that begin in this channel, continue in the next, and follow one
  // another without a gap throughout the track.
  bool is_continuous_ac3 = false;
  Duration start{};  // Of the first, from the start of the file.
};

// Reads all PCM tracks of `source`. The result has each channel that carries data anywhere.
Result<std::map<SourceChannel, DataBursts>> FindDataBursts(const SourceMedia& source);

}  // namespace wavelength
