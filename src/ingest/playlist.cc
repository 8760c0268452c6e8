#include "ingest/playlist.h"

#include <algorithm>
#include <array>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/url/pct_string_view.hpp>

#include "base/quoted_text.h"

namespace wavelength {

namespace fs = std::filesystem;

bool IsPlaylist(const fs::path& path) {
  return boost::iends_with(path.native(), ".m3u8") || boost::iends_with(path.native(), ".mpd");
}

Result<Playlist> ReadPlaylist(const fs::path& path) {
  const fs::path normal_path = fs::absolute(path).lexically_normal();
  return boost::iends_with(path.native(), ".mpd") ? ReadDashManifest(normal_path)
                                                  : ReadHlsPlaylist(normal_path);
}

Result<fs::path> ResolveReference(const fs::path& root_directory, const fs::path& directory,
                                  std::string_view reference) {
  std::string name(reference.substr(0, reference.find('?')));
  if (const auto encoded = boost::urls::make_pct_string_view(name)) name = encoded->decode();
  std::ranges::replace(name, '\\', '/');
  fs::path path = (directory / name).lexically_normal();
  const fs::path relative_path = path.lexically_relative(root_directory);
  if (name.starts_with('/') || boost::contains(name, ":/") || name.find('\0') != name.npos ||
      relative_path.empty() || *relative_path.begin() == "..") {
    return MakeInvalidArgument("{} is not a relative path within {}", QuoteText(reference),
                               root_directory.string());
  }
  return path;
}

bool HasOtherVideoCodec(std::string_view codecs) {
  constexpr std::array kNames{"av01", "dvh1", "dvhe", "hev1", "hvc1", "vp09", "vp8", "vp9", "vvc1"};
  return std::ranges::any_of(kNames,
                             [&](const char* name) { return boost::contains(codecs, name); });
}

}  // namespace wavelength
