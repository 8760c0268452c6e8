#include "ingest/subtitle_files.h"

#include <boost/algorithm/string/case_conv.hpp>
#include <fstream>
#include <set>

#include "ingest/ttml.h"

namespace wavelength {

SubtitleFileKind GetSubtitleFileKind(const std::filesystem::path& path) {
  using Extensions = std::set<std::string_view>;
  static const Extensions kWeb{".ass", ".srt", ".ssa", ".vtt", ".webvtt"};
  static const Extensions kBroadcast{".dfxp", ".itt", ".scc", ".stl", ".ttml"};
  static const Extensions kUnsupported{".890", ".cap", ".mcc", ".pac", ".sami",
                                       ".sbv", ".smi", ".sub", ".sup"};
  const std::string extension = boost::to_lower_copy(path.extension().string());
  if (kWeb.contains(extension)) return SubtitleFileKind::kWeb;
  if (kBroadcast.contains(extension)) return SubtitleFileKind::kBroadcast;
  if (kUnsupported.contains(extension)) return SubtitleFileKind::kUnsupported;
  if (std::error_code ignored; extension != ".xml" || !is_regular_file(path, ignored))
    return SubtitleFileKind::kNone;
  std::string prefix(1 << 14, '\0');
  prefix.resize(std::ifstream(path).read(prefix.data(), std::ssize(prefix)).gcount());
  return IsTtml(prefix) ? SubtitleFileKind::kBroadcast : SubtitleFileKind::kNone;
}

}  // namespace wavelength
