#pragma once

#include <filesystem>

#include "base/result.h"

namespace wavelength {

// Whether a transport, program or elementary stream ends within a PES packet or a picture. These
// formats have no trailer, so a file that ends between two frames is valid. False for other
// formats.
Result<bool> EndsWithinFrame(const std::filesystem::path& path);

}  // namespace wavelength
