#pragma once

#include <string>

#include "ingest/title_builder.h"
#include "protocol/title.pb.h"

// Tells whether the sources of a title have changed. Names, descriptions and rights are no sources.
namespace wavelength {

// The encoding options, and each source file's name, inode, size and change time.
struct SourceAttributes {
  bool operator==(const SourceAttributes&) const = default;
  std::string ToString() const { return media + subtitles + playlist_files; }
  uint64_t ComputeHash() const;

  std::string media;  // With the options.
  std::string subtitles;
  std::string playlist_files;
};

// Reads only playlists.
Result<SourceAttributes> ReadSourceAttributes(const IngestJob& job,
                                              const TitleBuildOptions& options);

// Reads every source file, and sets media_hash and subtitle_hash. They are equal for a copy of the
// files in any directory.
Result<pb::TitleSource> HashSourceContents(const IngestJob& job, const TitleBuildOptions& options);

}  // namespace wavelength
