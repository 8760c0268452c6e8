#include "ingest/source_hashes.h"

#include <sys/stat.h>
#include <xxhash.h>

#include "base/number_text.h"
#include "ingest/playlist.h"
#include "ingest/subtitle_files.h"
#include "replication/block_checksums.h"

namespace wavelength {
namespace {

namespace fs = std::filesystem;

uint64_t HashText(std::string_view text) { return XXH3_64bits(text.data(), text.size()); }

Result<std::string> DescribeFiles(const std::vector<fs::path>& paths) {
  std::string text;
  for (const fs::path& path : paths) {
    struct stat status{};
    if (::stat(path.c_str(), &status) != 0) return MakeSystemError(path.string());
    // Unlike the modification time, the change time cannot be preserved by a copy.
    text += fmt::format(" {} {} {} {}.{}", path.filename().string(), status.st_ino, status.st_size,
                        status.st_ctim.tv_sec, status.st_ctim.tv_nsec);
  }
  return text;
}

// Empty unless `path` is a playlist.
Result<std::vector<fs::path>> ListPlaylistFiles(const fs::path& path) {
  if (!IsPlaylist(path)) return std::vector<fs::path>();
  WL_ASSIGN_OR_RETURN(const Playlist playlist, ReadPlaylist(path));
  std::vector<fs::path> paths = playlist.media_playlists;
  for (const PlaylistTrack& track : playlist.tracks) {
    for (const PlaylistSegment& segment : track.segments) {
      // The byte ranges of one file are consecutive.
      if (paths.empty() || paths.back() != segment.path) paths.push_back(segment.path);
    }
  }
  return paths;
}

std::vector<SubtitleFile> ListConvertedFiles(const IngestJob& job) {
  std::vector<SubtitleFile> files = job.subtitle_files;
  std::erase_if(files, [](const SubtitleFile& file) {
    return GetSubtitleFileKind(file.path) == SubtitleFileKind::kUnsupported;
  });
  return files;
}

// Only the options that the job's kind uses.
std::string DescribeOptions(const IngestJob& job, const TitleBuildOptions& options) {
  if (job.kind == SourceKind::kLadder) return "ladder";
  if (job.kind == SourceKind::kTrace)
    return fmt::format("trace {}", options.trace.frame_rate.value_or(0));
  return fmt::format("media {} {}", options.encoder.preset, options.encoder.crf);
}

Status AppendChecksum(const fs::path& path, std::string& text) {
  WL_ASSIGN_OR_RETURN(const pb::TitleFile file, DescribeTitleFile(path));
  text += fmt::format(" {} {}", file.size_bytes(), FormatHexWord(file.checksum()));
  return {};
}

}  // namespace

uint64_t SourceAttributes::ComputeHash() const { return HashText(ToString()); }

Result<SourceAttributes> ReadSourceAttributes(const IngestJob& job,
                                              const TitleBuildOptions& options) {
  SourceAttributes attributes;
  WL_ASSIGN_OR_RETURN(const std::string media_files, DescribeFiles(job.files));
  attributes.media =
      fmt::format("{} {} {} {}{}", fmt::underlying(job.kind), options.encoder.preset,
                  options.encoder.crf, options.trace.frame_rate.value_or(0), media_files);
  std::vector<fs::path> paths;
  for (const SubtitleFile& file : ListConvertedFiles(job)) paths.push_back(file.path);
  WL_ASSIGN_OR_RETURN(attributes.subtitles, DescribeFiles(paths));
  WL_ASSIGN_OR_RETURN(paths, ListPlaylistFiles(job.files[0]));
  WL_ASSIGN_OR_RETURN(const std::string playlist_files, DescribeFiles(paths));
  // A hash, because a playlist refers to thousands of files.
  if (!paths.empty()) attributes.playlist_files = ' ' + FormatHexWord(HashText(playlist_files));
  return attributes;
}

Result<pb::TitleSource> HashSourceContents(const IngestJob& job, const TitleBuildOptions& options) {
  std::string media = DescribeOptions(job, options);
  WL_ASSIGN_OR_RETURN(const std::vector<fs::path> playlist_files, ListPlaylistFiles(job.files[0]));
  for (const fs::path& path : job.files) WL_RETURN_IF_ERROR(AppendChecksum(path, media));
  for (const fs::path& path : playlist_files) WL_RETURN_IF_ERROR(AppendChecksum(path, media));
  std::string subtitles;
  for (const SubtitleFile& file : ListConvertedFiles(job)) {
    if (job.kind == SourceKind::kTrace) break;
    subtitles += ' ' + file.language;
    WL_RETURN_IF_ERROR(AppendChecksum(file.path, subtitles));
  }
  pb::TitleSource source;
  source.set_media_hash(HashText(media));
  source.set_subtitle_hash(HashText(subtitles));
  return source;
}

}  // namespace wavelength
