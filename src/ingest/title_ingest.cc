#include "ingest/title_ingest.h"

#include <sys/stat.h>
#include <xxhash.h>

#include "base/file.h"
#include "base/number_text.h"
#include "ingest/last_frame_check.h"
#include "ingest/playlist.h"
#include "ingest/subtitle_files.h"
#include "ingest/truncation_check.h"
#include "media/title_files.h"
#include "replication/publisher.h"
#include "replication/title_manifest.h"
#include "replication/title_record.h"

namespace wavelength {
namespace {

namespace fs = std::filesystem;

// Another encode of the same source can differ by a few frames.
constexpr Duration kDurationTolerance = 200ms;
// Audio may extend beyond each end of the video by 1 s without a held picture.
constexpr Duration kStatedDurationTolerance = 2s;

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

// A hash, because a playlist refers to thousands of files.
Result<std::string> DescribePlaylistFiles(const fs::path& path) {
  WL_ASSIGN_OR_RETURN(const Playlist playlist, ReadPlaylist(path));
  std::vector<fs::path> paths = playlist.media_playlists;
  for (const PlaylistTrack& track : playlist.tracks) {
    for (const PlaylistSegment& segment : track.segments) paths.push_back(segment.path);
  }
  WL_ASSIGN_OR_RETURN(const std::string text, DescribeFiles(paths));
  return ' ' + FormatHexWord(XXH3_64bits(text.data(), text.size()));
}

// A text that changes with any input of the build, except the name and the description.
Result<std::string> DescribeInputs(const IngestJob& job, const TitleBuildOptions& options) {
  std::vector<fs::path> paths = job.files;
  for (const SubtitleFile& file : job.subtitle_files) {
    if (GetSubtitleFileKind(file.path) != SubtitleFileKind::kUnsupported)
      paths.push_back(file.path);
  }
  WL_ASSIGN_OR_RETURN(const std::string files, DescribeFiles(paths));
  WL_ASSIGN_OR_RETURN(const std::string segments, IsPlaylist(job.files[0])
                                                      ? DescribePlaylistFiles(job.files[0])
                                                      : std::string());
  return fmt::format("{} {} {} {}{}{}", fmt::underlying(job.kind), options.encoder.preset,
                     options.encoder.crf, options.trace.frame_rate.value_or(0), files, segments);
}

// What a build has produced from some inputs.
struct BuildRecord {
  uint64_t version = 0;
  std::optional<uint64_t> manifest_hash;  // Release 0.2.0 recorded none.
};

uint64_t HashManifest(const pb::TitleManifest& manifest) {
  const std::string bytes = manifest.SerializeAsString();
  return XXH3_64bits(bytes.data(), bytes.size());
}

// The file has a line that ends with the description of the inputs, and then the fields.
std::optional<BuildRecord> ReadBuildRecord(const fs::path& record_file, std::string_view inputs) {
  const Result<std::string> text = ReadFile(record_file);
  if (!text) return std::nullopt;
  const size_t line_end = text->rfind('\n');
  if (!text->substr(0, line_end).ends_with(inputs)) return std::nullopt;
  const std::string fields = text->substr(line_end + 1);
  const size_t separator = fields.find(' ');
  const Result<uint64_t> version = ParseHash(fields.substr(0, separator));
  if (!version) return std::nullopt;
  BuildRecord record{*version};
  if (const auto hash = ParseHash(fields.substr(separator + 1)); hash && separator != fields.npos)
    record.manifest_hash = *hash;
  return record;
}

Status WriteBuildRecord(const fs::path& record_file, std::string_view inputs,
                        const pb::TitleManifest& manifest) {
  return WriteFileAtomically(record_file,
                             fmt::format("{}\n{} {}", inputs, FormatHexWord(manifest.version()),
                                         FormatHexWord(HashManifest(manifest))));
}

Result<IngestOutcome> UpdateLabel(PublicationClient& client, const IngestJob& job) {
  const uint64_t version = job.files.empty() ? 0 : client.initial_state().version;
  WL_ASSIGN_OR_RETURN(const bool is_unchanged,
                      client.ConfirmPublication(version, {job.name, job.description}));
  if (is_unchanged) return IngestOutcome::kUnchanged;
  WL_RETURN_IF_ERROR(client.ChangeLabel({job.name, job.description}));
  return IngestOutcome::kPublished;
}

// Another process, such as a cache cleaner, can delete files of the work directory at any time.
Status CheckTitleFiles(const pb::TitleManifest& manifest, const fs::path& directory) {
  WL_ASSIGN_OR_RETURN(const auto title, OpenTitleDirectory(directory));
  const auto check_file = [&](const std::string& name, std::optional<Bytes> size) -> Status {
    const auto file = std::ranges::find(manifest.files(), name, &pb::TitleFile::name);
    if (file != manifest.files().end() && (!size || *size == Bytes(file->size_bytes()))) return {};
    return MakeError(ErrorCode::kDataLoss, "{} was deleted or changed during the encode",
                     (directory / name).string());
  };
  for (int index = 0; index < title->rendition_count() && !title->is_synthetic(); ++index)
    WL_RETURN_IF_ERROR(check_file(GetRenditionFileName(index), title->renditions()[index].size()));
  for (const std::string& language : title->metadata().subtitle_languages)
    WL_RETURN_IF_ERROR(check_file(GetSubtitleFileName(language), std::nullopt));
  return {};
}

Result<pb::TitleManifest> BuildFiles(const IngestJob& job, std::string_view inputs,
                                     const TitleBuildOptions& options, const fs::path& directory,
                                     const IngestObserver& observer) {
  WL_RETURN_IF_ERROR(CreateDirectories(directory));
  WL_RETURN_IF_ERROR(BuildTitleFiles(job, options, directory, observer));
  WL_ASSIGN_OR_RETURN(const std::string final_inputs, DescribeInputs(job, options));
  if (final_inputs != inputs) {
    return MakeError(ErrorCode::kConflict,
                     "a source file has changed during the encode; repeat the command once it is "
                     "complete");
  }
  WL_ASSIGN_OR_RETURN(pb::TitleManifest manifest, BuildTitleManifest(directory));
  WL_RETURN_IF_ERROR(CheckTitleFiles(manifest, directory));
  return manifest;
}

// A recorder can also stop within a frame, so the operator decides.
Status CheckLastFrames(const IngestJob& job) {
  if (job.kind == SourceKind::kTrace) return {};
  for (const fs::path& file : job.files) {
    WL_ASSIGN_OR_RETURN(const bool is_cut, EndsWithinFrame(file));
    if (!is_cut) continue;
    return MakeInvalidArgument(
        "the file may be truncated: {} ends within a frame; if it is a recording that was stopped "
        "there, add --allow-shorter",
        file.filename().string());
  }
  return {};
}

// A cut that leaves a valid file is evident only from the title that it would replace.
Status CheckNotShortened(PublicationClient& client, const IngestJob& job,
                         const fs::path& directory) {
  // The build has compared a playlist's segments with the duration that it states.
  if (client.initial_state().version == 0 || IsPlaylist(job.files[0])) return {};
  WL_ASSIGN_OR_RETURN(const std::optional<Duration> former_duration, client.FetchDuration());
  WL_ASSIGN_OR_RETURN(const auto title, OpenTitleDirectory(directory));
  if (title->version() == client.initial_state().version ||
      (former_duration && title->duration() + kDurationTolerance >= *former_duration)) {
    return {};
  }
  for (const fs::path& file : job.files) {
    if (job.kind == SourceKind::kTrace) break;
    WL_ASSIGN_OR_RETURN(const std::optional<Duration> stated_duration, FindStatedDuration(file));
    if (stated_duration && *stated_duration <= title->duration() + kStatedDurationTolerance)
      return {};
  }
  return MakeInvalidArgument(
      "the file may be truncated: its {:.1f} s, a duration that it does not state, would replace a "
      "title {}; if it is complete, add --allow-shorter",
      ToSeconds(title->duration()),
      former_duration ? fmt::format("of {:.1f} s", ToSeconds(*former_duration))
                      : "that no controller has loaded");
}

}  // namespace

Result<IngestOutcome> IngestTitle(const ClusterAccess& cluster, const IngestJob& job,
                                  const Publication& baseline, const IngestOptions& options,
                                  const IngestObserver& observer) {
  const fs::path title_directory = options.work_directory / job.title_id;
  const fs::path files_directory = title_directory / "files";
  const fs::path record_file = title_directory / "build_record";
  WL_RETURN_IF_ERROR(CreateDirectories(title_directory));
  WL_ASSIGN_OR_RETURN(const FileDescriptor lock, LockDirectory(title_directory));

  WL_ASSIGN_OR_RETURN(PublicationClient client,
                      PublicationClient::Open(cluster, job.title_id, baseline));
  const Publication& published = client.initial_state();
  if (job.files.empty()) {
    if (published.version == 0) return MakeNotPublishedError(job.title_id);
    return UpdateLabel(client, job);
  }
  WL_ASSIGN_OR_RETURN(const std::string inputs, DescribeInputs(job, options.build));
  const std::optional<BuildRecord> built = ReadBuildRecord(record_file, inputs);
  if (built && built->version == published.version) {
    WL_ASSIGN_OR_RETURN(const bool is_playable, client.VerifyPublication());
    if (is_playable) return UpdateLabel(client, job);
  }

  if (!options.allows_shorter) WL_RETURN_IF_ERROR(CheckLastFrames(job));
  // The hash also exposes files that a crash has left incomplete, so they need no sync.
  Result<pb::TitleManifest> manifest = built ? BuildTitleManifest(files_directory) : Error();
  if (!manifest || HashManifest(*manifest) != built->manifest_hash) {
    IngestJob labelled_job = job;
    if (published.label) {
      labelled_job.name = job.name.value_or(published.label->name());
      labelled_job.description = job.description.value_or(published.label->description());
    }
    WL_RETURN_IF_ERROR(RemoveRecursively(files_directory));
    manifest = BuildFiles(labelled_job, inputs, options.build, files_directory, observer);
    if (!manifest) {
      WL_RETURN_IF_ERROR(RemoveRecursively(files_directory));
      return manifest.error();
    }
    WL_RETURN_IF_ERROR(WriteBuildRecord(record_file, inputs, *manifest));
  }
  if (!options.allows_shorter) WL_RETURN_IF_ERROR(CheckNotShortened(client, job, files_directory));
  const LabelChange label = published.label
                                ? LabelChange{job.name, job.description}
                                : LabelChange{job.GetName(), job.description.value_or("")};
  WL_RETURN_IF_ERROR(
      PublishTitle(client, *manifest, files_directory, label, observer.report_warning));
  std::ignore = RemoveRecursively(files_directory);
  return IngestOutcome::kPublished;
}

}  // namespace wavelength
