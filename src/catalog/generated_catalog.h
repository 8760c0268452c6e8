#pragma once

#include <filesystem>
#include <functional>

#include "catalog/title.h"
#include "catalog/title_generator.h"

// Builds every title of a GeneratedCatalogSpec, in parallel. The result does not depend on the
// number of threads.
namespace wavelength {

struct CatalogBuildOptions {
  unsigned thread_count = 0;  // 0: one for each available core.
  // Called after each title that had to be built, from any thread but never concurrently.
  std::function<void(size_t finished_count, size_t title_count)> report_progress;
  // If set, BuildGeneratedCatalog calls it for each file, and builds only those that it accepts.
  std::function<bool(const std::filesystem::path& file)> selects_file;
};

// Returns a directory for OpenCatalogDirectory: a subdirectory of `cache_directory` whose name is a
// hash of `spec`. Builds only the files that are missing or fail to open, so an interrupted build
// resumes and a finished one is reused. Processes may share `cache_directory`.
Result<std::filesystem::path> BuildGeneratedCatalog(const GeneratedCatalogSpec& spec,
                                                    const std::filesystem::path& cache_directory,
                                                    const CatalogBuildOptions& options = {});

// The same titles in memory; element i is title-i.
Result<TitleList> GenerateTitles(const GeneratedCatalogSpec& spec,
                                 const CatalogBuildOptions& options = {});

}  // namespace wavelength
