#include "ingest/playlist_finder.h"

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>

#include "ingest/playlist.h"
#include "ingest/truncation_check.h"

namespace wavelength {
namespace {

namespace fs = std::filesystem;

fs::path NormalizePath(const fs::path& path) {
  std::error_code ignored;
  return fs::absolute(path, ignored).lexically_normal();
}

bool IsDashManifest(const fs::path& path) { return boost::iends_with(path.native(), ".mpd"); }

std::set<std::string> ListDashFiles(const fs::path& path) {
  std::set<std::string> files;
  const Result<Playlist> playlist = ReadPlaylist(path);
  if (!playlist) return files;
  for (const PlaylistTrack& track : playlist->tracks) {
    for (const PlaylistSegment& segment : track.segments) files.insert(segment.path);
  }
  return files;
}

}  // namespace

std::vector<fs::path> PlaylistFinder::FindTitlePlaylists(const fs::path& directory,
                                                         const std::set<std::string>& names) {
  std::vector<std::pair<fs::path, std::set<std::string>>> playlists;
  std::set<std::string> referenced_files;
  for (const std::string& name : names) {
    const fs::path path = directory / name;
    if (std::error_code ignored; name.starts_with('.') || !IsPlaylist(path) ||
                                 !fs::is_regular_file(path, ignored) || IsPackageFile(path))
      continue;
    const std::optional<std::set<std::string>> files =
        IsDashManifest(path) ? ListDashFiles(path) : ListHlsFiles(NormalizePath(path));
    if (!files) continue;
    if (IsDashManifest(path)) dash_directories_.insert(NormalizePath(path).parent_path());
    referenced_files.insert(files->begin(), files->end());
    playlists.emplace_back(path, *files);
  }
  std::vector<fs::path> title_playlists;
  for (auto& [path, files] : playlists) {
    const bool is_title = !referenced_files.contains(NormalizePath(path)) &&
                          std::ranges::none_of(files, [&](const std::string& file) {
                            return package_files_.contains(file);
                          });
    if (!is_title) continue;
    title_playlists.push_back(path);
    package_files_.merge(files);
  }
  package_files_.merge(referenced_files);
  for (const auto& [path, files] : playlists) package_files_.insert(NormalizePath(path));
  return title_playlists;
}

bool PlaylistFinder::IsPackageFile(const fs::path& path) const {
  if (package_files_.empty()) return false;
  const fs::path normal_path = NormalizePath(path);
  if (package_files_.contains(normal_path)) return true;
  // ReadPlaylist lists neither the representations that it omits, nor those of a refused manifest.
  for (fs::path parent = normal_path; parent.has_relative_path();) {
    parent = parent.parent_path();
    if (std::error_code ignored;
        !dash_directories_.contains(parent) || !fs::is_regular_file(path, ignored))
      continue;
    const Result<bool> is_fragmented = IsFragmentedMp4(path, "mov,mp4,m4a,3gp,3g2,mj2");
    return is_fragmented && *is_fragmented;
  }
  return false;
}

}  // namespace wavelength
