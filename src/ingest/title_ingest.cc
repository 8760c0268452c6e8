#include "ingest/title_ingest.h"

#include <sys/stat.h>

#include "base/file.h"
#include "replication/publisher.h"

namespace wavelength {
namespace {

namespace fs = std::filesystem;

// A text that changes with any input of the build.
Result<std::string> DescribeInputs(const IngestJob& job, const TitleBuildOptions& options) {
  std::string text = fmt::format("{:?} {:?} {} {} {} {}", job.name, job.description,
                                 fmt::underlying(job.kind), options.encoder.preset,
                                 options.encoder.crf, options.trace.frame_rate.value_or(0));
  std::vector<fs::path> paths = job.files;
  for (const SubtitleFile& file : job.subtitle_files) paths.push_back(file.path);
  for (const fs::path& path : paths) {
    struct stat status{};
    if (::stat(path.c_str(), &status) != 0) return MakeSystemError(path.string());
    // Unlike the modification time, the change time cannot be preserved by a copy.
    text += fmt::format(" {} {} {} {}.{}", path.filename().string(), status.st_ino, status.st_size,
                        status.st_ctim.tv_sec, status.st_ctim.tv_nsec);
  }
  return text + '\n';
}

// A build record is the description of the inputs, followed by the version that they gave.
std::optional<std::string> FindBuiltVersion(const fs::path& record_file, std::string_view inputs) {
  const Result<std::string> record = ReadFile(record_file);
  if (!record || !record->starts_with(inputs)) return std::nullopt;
  return record->substr(inputs.size());
}

// Empty if the title is not published.
Result<std::string> FetchPublishedVersion(const ClusterAccess& cluster, std::string_view title_id) {
  const Result<boost::json::value> title =
      ClusterClient(cluster).FetchJson({.target = "/v1/titles/" + EncodeUrlComponent(title_id)});
  if (!title && title.error().code == ErrorCode::kNotFound) return std::string();
  if (!title) return title.error();
  std::error_code ignored;
  const boost::json::value* version = title->find_pointer("/version", ignored);
  return std::string(version && version->is_string() ? version->get_string().c_str() : "");
}

// Returns the version, once the files are durable.
Result<uint64_t> RebuildFiles(const IngestJob& job, const TitleBuildOptions& options,
                              const fs::path& directory, const IngestObserver& observer) {
  WL_RETURN_IF_ERROR(RemoveRecursively(directory));
  WL_RETURN_IF_ERROR(CreateDirectories(directory));
  Result<uint64_t> version = BuildTitleFiles(job, options, directory, observer);
  if (!version) {
    WL_RETURN_IF_ERROR(RemoveRecursively(directory));
    return version;
  }
  WL_ASSIGN_OR_RETURN(const std::vector<fs::path> files, ListDirectory(directory));
  for (const fs::path& file : files) WL_RETURN_IF_ERROR(SyncPath(file));
  WL_RETURN_IF_ERROR(SyncPath(directory));
  return version;
}

}  // namespace

Result<IngestOutcome> IngestTitle(const ClusterAccess& cluster, const IngestJob& job,
                                  const IngestOptions& options, const IngestObserver& observer) {
  const fs::path title_directory = options.work_directory / job.title_id;
  const fs::path files_directory = title_directory / "files";
  const fs::path record_file = title_directory / "build_record";
  WL_RETURN_IF_ERROR(CreateDirectories(title_directory));
  WL_ASSIGN_OR_RETURN(const FileDescriptor lock, LockDirectory(title_directory));

  WL_ASSIGN_OR_RETURN(const std::string inputs, DescribeInputs(job, options.build));
  const std::optional<std::string> built_version = FindBuiltVersion(record_file, inputs);
  WL_ASSIGN_OR_RETURN(const std::string published_version,
                      FetchPublishedVersion(cluster, job.title_id));
  if (built_version == published_version) return IngestOutcome::kUnchanged;

  std::error_code ignored;
  if (!built_version || !fs::exists(files_directory, ignored)) {
    WL_RETURN_IF_ERROR(WriteFileAtomically(record_file, ""));
    WL_ASSIGN_OR_RETURN(const uint64_t version,
                        RebuildFiles(job, options.build, files_directory, observer));
    WL_RETURN_IF_ERROR(WriteFileAtomically(record_file, fmt::format("{}{:016x}", inputs, version)));
  }
  WL_RETURN_IF_ERROR(PublishTitle(cluster, files_directory));

  // The rename is atomic, so an interrupted removal never leaves part of a build to be published.
  WL_ASSIGN_OR_RETURN(const TemporaryDirectory removed,
                      TemporaryDirectory::Create(title_directory));
  fs::rename(files_directory, removed.path(), ignored);
  return IngestOutcome::kPublished;
}

}  // namespace wavelength
