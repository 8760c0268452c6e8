#include "catalog/generated_catalog.h"

#include <algorithm>
#include <future>
#include <iterator>
#include <mutex>

#include "base/file.h"
#include "base/number_text.h"
#include "base/parallel_for.h"

namespace wavelength {
namespace {

// A file is the unit of resumption. Each repeats the spec's traces, so files should be few.
constexpr size_t kTitlesPerFile = 2000;

// Generates the titles of one file at a time, on several threads, and reports the progress.
class BatchGenerator {
 public:
  BatchGenerator(const GeneratedCatalogSpec& spec, const CatalogBuildOptions& options)
      : generator_(spec), options_(options), title_count_(spec.title_count) {}

  const TitleGenerator& generator() const { return generator_; }

  bool SelectsFile(const std::filesystem::path& file) const {
    return !options_.selects_file || options_.selects_file(file);
  }

  size_t GetBatchSize(size_t first_index) const {
    return std::min(kTitlesPerFile, title_count_ - first_index);
  }

  Result<std::vector<PrecomputedTitle>> GenerateBatch(size_t first_index) const {
    std::vector<PrecomputedTitle> titles(GetBatchSize(first_index));
    std::mutex progress_mutex;
    size_t finished_count = first_index;
    const auto generate_title = [&](size_t index) -> Status {
      WL_ASSIGN_OR_RETURN(titles[index], generator_.GenerateTitle(first_index + index));
      const std::lock_guard lock(progress_mutex);
      if (options_.report_progress) options_.report_progress(++finished_count, title_count_);
      return {};
    };
    WL_RETURN_IF_ERROR(TryRunInParallel(titles.size(), options_.thread_count, generate_title));
    return titles;
  }

 private:
  TitleGenerator generator_;
  const CatalogBuildOptions& options_;
  size_t title_count_;
};

// Removes the temporary files of a builder that was killed. A failure only wastes disk space.
void RemovePartialFiles(const std::filesystem::path& directory) {
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator(directory, ignored)) {
    if (entry.path().extension() != kCatalogFileExtension) std::filesystem::remove(entry, ignored);
  }
}

Status WriteMissingFiles(const BatchGenerator& batches, size_t title_count,
                         const std::filesystem::path& directory) {
  // One file is written while the next is generated.
  std::future<Status> pending_write;
  const auto finish_write = [&] { return pending_write.valid() ? pending_write.get() : Status(); };
  for (size_t first_index = 0; first_index < title_count; first_index += kTitlesPerFile) {
    const auto path = directory / fmt::format("titles-{:07}{}", first_index, kCatalogFileExtension);
    if (!batches.SelectsFile(path) || OpenCatalogFile(path)) continue;
    WL_ASSIGN_OR_RETURN(auto titles, batches.GenerateBatch(first_index));
    WL_RETURN_IF_ERROR(finish_write());
    pending_write = std::async(std::launch::async, [path, titles = std::move(titles)] {
      return WriteCatalogFile(path, titles);
    });
  }
  return finish_write();
}

}  // namespace

Result<std::filesystem::path> BuildGeneratedCatalog(const GeneratedCatalogSpec& spec,
                                                    const std::filesystem::path& cache_directory,
                                                    const CatalogBuildOptions& options) {
  WL_RETURN_IF_ERROR(ValidateCatalogSpec(spec));
  const BatchGenerator batches(spec, options);
  WL_ASSIGN_OR_RETURN(const uint64_t fingerprint, batches.generator().ComputeFingerprint());
  std::filesystem::path directory = cache_directory / FormatHexWord(fingerprint);
  WL_RETURN_IF_ERROR(CreateDirectories(directory));
  WL_ASSIGN_OR_RETURN(const FileDescriptor lock, LockDirectory(directory));
  RemovePartialFiles(directory);
  WL_RETURN_IF_ERROR(WriteMissingFiles(batches, spec.title_count, directory));
  return directory;
}

Result<TitleList> GenerateTitles(const GeneratedCatalogSpec& spec,
                                 const CatalogBuildOptions& options) {
  WL_RETURN_IF_ERROR(ValidateCatalogSpec(spec));
  const BatchGenerator batches(spec, options);
  TitleList titles;
  while (titles.size() < spec.title_count) {
    WL_ASSIGN_OR_RETURN(const auto batch, batches.GenerateBatch(titles.size()));
    std::ranges::move(LoadTitlesInMemory(batch), std::back_inserter(titles));
  }
  return titles;
}

}  // namespace wavelength
