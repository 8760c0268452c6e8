#pragma once

#include <filesystem>
#include <optional>
#include <string_view>

#include "base/result.h"

namespace wavelength {

struct PictureSize {
  bool operator==(const PictureSize&) const = default;

  int width = 0;
  int height = 0;
};

// The rectangle of each decoded picture that is meant to be shown, in pixels.
struct VisibleArea {
  int left = 0;
  int top = 0;
  PictureSize size;
  // The file states the aspect ratio of this rectangle, which FFmpeg applies to the whole picture.
  bool has_display_aspect_ratio = false;
};

// Reads what FFmpeg ignores: MXF's display rectangle, the clean aperture of MP4 and QuickTime, and
// Matroska's pixel crop. `format` is FFmpeg's name of the container. Absent if the file states no
// valid area smaller than `decoded_size`.
Result<std::optional<VisibleArea>> ReadVisibleArea(const std::filesystem::path& path,
                                                   std::string_view format,
                                                   PictureSize decoded_size);

}  // namespace wavelength
