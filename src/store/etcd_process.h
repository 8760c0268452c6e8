#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/child_process.h"
#include "base/cluster_config.h"

namespace wavelength {

struct EtcdMember {
  std::string name;
  std::string peer_url;
  uint64_t id = 0;
  std::string client_url;  // Known only once it has started.
};

// How a member with an empty directory finds its cluster. etcd ignores it once it has a log.
struct EtcdBootstrap {
  std::vector<EtcdMember> members;
  bool is_new_cluster = false;
};

std::filesystem::path GetEtcdDirectory(const StoreConfig& store);

Result<ChildProcess> StartEtcdProcess(const ClusterConfig& config, const StoreConfig& store,
                                      const EtcdBootstrap& bootstrap);

// Fails unless the etcd in PATH has a version that the supervisor supports.
Status CheckEtcdVersion();

}  // namespace wavelength
