#pragma once

#include <filesystem>

#include "base/result.h"
#include "base/units.h"

namespace wavelength {

// Copies the bytes of `input_file` from `begin` until `end` or the end of the file.
Status AppendFileRange(const std::filesystem::path& input_file, Bytes begin, Bytes end,
                       int output_descriptor);

}  // namespace wavelength
