#pragma once

#include <array>
#include <filesystem>
#include <set>
#include <vector>

#include "base/result.h"
#include "base/units.h"
#include "media/ts_packet.h"

namespace wavelength {

// A file can store each packet after a time code, or before error correction bytes.
struct TsRecordLayout {
  size_t size = 0;
  size_t packet_offset = 0;
};
inline constexpr std::array<TsRecordLayout, 3> kTsRecordLayouts{
    {{kTsPacketSize, 0}, {192, 4}, {204, 0}}};

// The offsets in a transport stream at which a program map replaces one of the streams `pids`, with
// another codec or another PID. FFmpeg does not report those, and keeps its first decoder.
Result<std::vector<Bytes>> FindProgramChanges(const std::filesystem::path& path,
                                              const std::set<int>& pids);

}  // namespace wavelength
