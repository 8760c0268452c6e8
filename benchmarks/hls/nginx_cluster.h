#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/child_process.h"
#include "catalog/title.h"
#include "net/tls.h"
#include "testbed/network/shaped_network.h"

namespace wavelength {

struct NginxCluster {
  std::vector<ChildProcess> processes;
  std::shared_ptr<const TlsContext> client_tls;  // Null unless the network profile has TLS.
};

// Starts nginx for each origin and relay of `cluster`, in that node's namespace, and waits until
// all accept connections. The calling thread must be in the viewers' namespace. The media, the
// certificates and the relays' caches are below `directory`.
Result<NginxCluster> StartNginxCluster(const ClusterConfig& cluster, const ShapedNetwork& network,
                                       const TitleList& titles,
                                       const std::filesystem::path& directory);

std::string FormatNginxAddress(const ShapedNetwork& network, const std::string& node);

}  // namespace wavelength
