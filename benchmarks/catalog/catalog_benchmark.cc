// Builds a generated catalog, then times what a controller does with it.
//
//   catalog_benchmark CACHE_DIRECTORY TITLE_COUNT BYTE_SCALE [TRACE...]
#include "base/check.h"
#include "catalog/generated_catalog.h"
#include "catalog/title_registry.h"
#include "media/trace.h"

namespace wavelength {
namespace {

void MeasureStep(std::string_view name, const auto& step) {
  const Instant start = ReadClock();
  step();
  fmt::print("{:28}{:12.2f} ms\n", name, (ReadClock() - start) / 1.0ms);
}

void MeasureRegistry(const std::filesystem::path& directory, size_t title_count) {
  TitleRegistry registry;
  MeasureStep("open and register", [&] {
    const TitleList titles = OpenCatalogDirectory(directory).value();
    for (const auto& title : titles) registry.Put({title, {"origin-0", "origin-1", "origin-2"}});
  });
  for (const std::string_view name :
       {"first lookup of all titles", "second lookup of all titles"}) {
    MeasureStep(name, [&] {
      for (size_t index = 0; index < title_count; ++index) {
        WL_CHECK(registry.FindById(FormatGeneratedTitleId(index)) != nullptr);
      }
    });
  }
  MeasureStep("last page", [&] {
    WL_CHECK(registry.ListTitles({.offset = title_count - 1}).titles.size() == 1);
  });
  MeasureStep("search", [&] {
    WL_CHECK(registry.ListTitles({.search_text = "SYNTHETIC 0"}).total_count > 0);
  });
}

}  // namespace
}  // namespace wavelength

int main(int argc, char** argv) {
  using namespace wavelength;
  if (argc < 4) {
    fmt::print(stderr,
               "usage: catalog_benchmark CACHE_DIRECTORY TITLE_COUNT BYTE_SCALE [TRACE...]\n");
    return 2;
  }
  GeneratedCatalogSpec spec{.byte_scale = std::stod(argv[3]),
                            .title_count = std::stoul(argv[2]),
                            .min_mean_rate = 1200_kbps,
                            .max_mean_rate = 2400_kbps};
  for (int index = 4; index < argc; ++index) spec.traces.push_back(LoadTrace(argv[index]).value());
  std::filesystem::path directory;
  for (const std::string_view name : {"build", "build again"}) {
    MeasureStep(name, [&] { directory = BuildGeneratedCatalog(spec, argv[1]).value(); });
  }
  uintmax_t size = 0;
  for (const auto& entry : std::filesystem::directory_iterator(directory))
    size += entry.file_size();
  fmt::print("{:28}{:12.2f} GB\n", "size", size / 1e9);
  MeasureRegistry(directory, spec.title_count);
}
