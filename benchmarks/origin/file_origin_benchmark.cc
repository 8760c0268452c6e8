// Part of benchmarks/compare_nginx: the real origin, serving a media file of its data directory
// without a store or a catalog.
#include <iostream>

#include "net/server_process.h"
#include "origin/driver/origin_server.h"
#include "tests/origin/fake_origin_titles.h"

int main(int argument_count, char** arguments) {
  using namespace wavelength;
  if (argument_count != 2) {
    std::cerr << "usage: file_origin_benchmark CONFIG_FILE\n";
    return 2;
  }
  const ClusterConfig cluster = LoadClusterConfig(arguments[1]).value();
  const OriginConfig& config = cluster.origins.front();
  InitializeServerProcess(config.name);
  auto titles = std::make_unique<FakeOriginTitles>(config.data_directory);
  const auto server = OriginServer::StartWithTitles(cluster, config, std::move(titles)).value();
  WaitForTerminationSignal();
}
