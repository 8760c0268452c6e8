#pragma once

#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "checker/viewer_event.h"

namespace wavelength {

// The output of one `wavelength load`.
struct ViewerHistory {
  std::string name;                 // That of its file, without the extension.
  std::vector<ViewerEvent> events;  // Sorted by viewer; each viewer's are in their recorded order.
};

// Reads the files in parallel.
Result<std::vector<ViewerHistory>> ReadViewerHistories(
    std::span<const std::filesystem::path> files);

}  // namespace wavelength
