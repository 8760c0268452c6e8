#pragma once

#include <filesystem>
#include <string>

namespace wavelength {

enum class SubtitleFileKind {
  kNone,
  kWeb,          // SubRip, WebVTT or ASS.
  kBroadcast,    // Scenarist, TTML or EBU STL.
  kUnsupported,  // Such as bitmap subtitles.
};

// By the extension. Reads the start of an XML file, which can also be any other metadata.
SubtitleFileKind GetSubtitleFileKind(const std::filesystem::path& path);

}  // namespace wavelength
