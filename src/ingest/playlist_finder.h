#pragma once

#include <filesystem>
#include <set>
#include <string>
#include <vector>

namespace wavelength {

// Finds the HLS and DASH packages of a directory tree, so that each is one title and its segments
// are none. Visit each directory before its subdirectories.
class PlaylistFinder {
 public:
  // The playlists among the `names` of `directory` that no other playlist refers to. Of several
  // with common segments, such as the HLS and the DASH playlist of a CMAF ladder, only the first.
  std::vector<std::filesystem::path> FindTitlePlaylists(const std::filesystem::path& directory,
                                                        const std::set<std::string>& names);

  // Whether `path` is a playlist of a visited directory, or one of its files.
  bool IsPackageFile(const std::filesystem::path& path) const;

 private:
  // Both have absolute, normal paths.
  std::set<std::string> package_files_;
  std::set<std::string> dash_directories_;
};

}  // namespace wavelength
