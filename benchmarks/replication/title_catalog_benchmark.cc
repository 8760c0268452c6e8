// Times the title commands on a published catalog. Usage: title_catalog_benchmark [TITLE_COUNT]
#include <spdlog/spdlog.h>

#include "tests/replication/test_replication_cluster.h"

namespace wavelength {
namespace {

void PrintDuration(std::string_view name, const std::function<void()>& function) {
  const Instant start = ReadClock();
  function();
  fmt::print("{:<32}{:8.2f} s\n", name, ToSeconds(ReadClock() - start));
}

void PublishTitles(const TestReplicationCluster& cluster, size_t title_count) {
  std::atomic<size_t> next_index = 0;
  std::array<std::jthread, 8> publishers;
  for (std::jthread& publisher : publishers) {
    publisher = std::jthread([&] {
      for (size_t index = next_index++; index < title_count; index = next_index++) {
        RemoveRecursively(cluster.AddTitle(FormatGeneratedTitleId(index)).directory).value();
      }
    });
  }
}

void RunBenchmark(size_t title_count) {
  TestReplicationCluster cluster(1);
  cluster.media_size = 100;
  const auto restart_controller = [&] {
    cluster.StartController(1);
    WL_CHECK(WaitUntil([&] { return cluster.registry().GetTitleCount() == title_count; }, 1h));
  };
  PrintDuration("publish, 8 at a time", [&] { PublishTitles(cluster, title_count); });
  cluster.origins.erase(0);
  PrintDuration("origin start", [&] { cluster.StartOrigin(0); });
  cluster.controllers.erase(1);
  PrintDuration("controller start, cached", restart_controller);
  cluster.controllers.erase(1);
  RemoveRecursively(cluster.config.controllers[1].data_directory).value();
  PrintDuration("controller start, empty disk", restart_controller);

  const auto backup = cluster.directory.path() / "backup";
  PrintDuration("backup", [&] { SaveBackupFile(cluster.access, backup).value(); });
  cluster.Stop();
  RemoveRecursively(cluster.config.stores[0].data_directory).value();
  cluster.Start();
  PrintDuration("restore", [&] { RestoreBackupFile(cluster.access, backup).value(); });
}

}  // namespace
}  // namespace wavelength

int main(int argc, char** argv) {
  spdlog::set_level(spdlog::level::err);
  wavelength::RunBenchmark(argc > 1 ? std::stoul(argv[1]) : 1000);
}
