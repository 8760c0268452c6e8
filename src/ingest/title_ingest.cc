#include "ingest/title_ingest.h"

#include <sys/stat.h>

#include <boost/json/value_to.hpp>
#include <set>

#include "base/file.h"
#include "base/quoted_text.h"
#include "replication/publisher.h"

namespace wavelength {
namespace {

namespace fs = std::filesystem;

// A text that changes with any input of the build, except the name and the description.
Result<std::string> DescribeInputs(const IngestJob& job, const TitleBuildOptions& options) {
  std::string text = fmt::format("{} {} {} {}", fmt::underlying(job.kind), options.encoder.preset,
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
  return text;
}

// A build record is a line that ends with the description of the inputs, followed by the version
// that they gave.
std::optional<std::string> FindBuiltVersion(const fs::path& record_file, std::string_view inputs) {
  const Result<std::string> record = ReadFile(record_file);
  if (!record) return std::nullopt;
  const size_t line_end = record->rfind('\n');
  if (!record->substr(0, line_end).ends_with(inputs)) return std::nullopt;
  return record->substr(line_end + 1);
}

struct PublishedTitle {
  std::string version;
  std::string name;
  std::string description;
  bool has_intact_replica = false;
};

// Absent if the title is not published.
Result<std::optional<PublishedTitle>> FetchPublishedTitle(const ClusterAccess& cluster,
                                                          std::string_view title_id) {
  const Result<boost::json::value> title =
      ClusterClient(cluster).FetchJson({.target = "/v1/titles/" + EncodeUrlComponent(title_id)});
  if (!title && title.error().code == ErrorCode::kNotFound) return std::nullopt;
  if (!title) return title.error();
  const auto get_field = [&]<typename T>(const char* pointer, T fallback) {
    std::error_code ignored;
    const boost::json::value* field = title->find_pointer(pointer, ignored);
    const auto value = boost::json::try_value_to<T>(field ? *field : boost::json::value());
    return value ? *value : fallback;
  };
  const std::set<std::string> no_names;
  return PublishedTitle{get_field("/version", std::string()), get_field("/name", std::string()),
                        get_field("/description", std::string()),
                        !std::ranges::includes(get_field("/damaged_origins", no_names),
                                               get_field("/origins", no_names))};
}

pb::TitleLabel MakeLabel(const IngestJob& job) {
  pb::TitleLabel label;
  label.set_name(job.GetName());
  label.set_description(job.description.value_or(""));
  return label;
}

Result<IngestOutcome> UpdateLabel(const ClusterAccess& cluster, const IngestJob& job,
                                  const PublishedTitle& published) {
  if (job.name == published.name && job.description == published.description)
    return IngestOutcome::kUnchanged;
  WL_RETURN_IF_ERROR(ChangeTitleLabel(cluster, job.title_id, MakeLabel(job)));
  return IngestOutcome::kPublished;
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

Result<IngestOutcome> IngestTitle(const ClusterAccess& cluster, IngestJob job,
                                  const IngestOptions& options, const IngestObserver& observer) {
  const fs::path title_directory = options.work_directory / job.title_id;
  const fs::path files_directory = title_directory / "files";
  const fs::path record_file = title_directory / "build_record";
  WL_RETURN_IF_ERROR(CreateDirectories(title_directory));
  WL_ASSIGN_OR_RETURN(const FileDescriptor lock, LockDirectory(title_directory));

  WL_ASSIGN_OR_RETURN(const auto published, FetchPublishedTitle(cluster, job.title_id));
  if (published) {
    job.name = job.name.value_or(published->name);
    job.description = job.description.value_or(published->description);
  }
  if (job.files.empty()) {
    if (published) return UpdateLabel(cluster, job, *published);
    return MakeError(ErrorCode::kNotFound, "title {} is not published", QuoteText(job.title_id));
  }
  WL_ASSIGN_OR_RETURN(const std::string inputs, DescribeInputs(job, options.build));
  const std::optional<std::string> built_version = FindBuiltVersion(record_file, inputs);
  if (published && published->has_intact_replica && built_version == published->version) {
    return UpdateLabel(cluster, job, *published);
  }

  std::error_code ignored;
  if (!built_version || !fs::exists(files_directory, ignored)) {
    WL_RETURN_IF_ERROR(WriteFileAtomically(record_file, ""));
    WL_ASSIGN_OR_RETURN(const uint64_t version,
                        RebuildFiles(job, options.build, files_directory, observer));
    WL_RETURN_IF_ERROR(
        WriteFileAtomically(record_file, fmt::format("{}\n{:016x}", inputs, version)));
  }
  WL_RETURN_IF_ERROR(PublishTitle(cluster, files_directory, MakeLabel(job)));

  // The rename is atomic, so an interrupted removal never leaves part of a build to be published.
  WL_ASSIGN_OR_RETURN(const TemporaryDirectory removed,
                      TemporaryDirectory::Create(title_directory));
  fs::rename(files_directory, removed.path(), ignored);
  return IngestOutcome::kPublished;
}

}  // namespace wavelength
