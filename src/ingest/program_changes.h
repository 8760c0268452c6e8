#pragma once

#include <filesystem>
#include <set>
#include <vector>

#include "base/result.h"
#include "base/units.h"

namespace wavelength {

// The offsets in a transport stream at which a program map replaces one of the streams `pids`, with
// another codec or another PID. FFmpeg does not report those, and keeps its first decoder.
Result<std::vector<Bytes>> FindProgramChanges(const std::filesystem::path& path,
                                              const std::set<int>& pids);

}  // namespace wavelength
