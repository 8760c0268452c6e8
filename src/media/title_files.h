#pragma once

#include <fmt/format.h>

#include <string>
#include <string_view>

// The names of the files in the directory of a published title.
namespace wavelength {

inline std::string GetRenditionFileName(int rendition) {
  return fmt::format("rendition-{}.ts", rendition);
}

// `language` is one of the title's subtitle_languages.
inline std::string GetSubtitleFileName(std::string_view language) {
  return fmt::format("{}.vtt", language);
}

}  // namespace wavelength
