#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/child_process.h"
#include "catalog/title.h"
#include "testbed/network/shaped_network.h"

namespace wavelength {

// Starts nginx for each origin and relay of `cluster`, in that node's namespace, and waits until
// all accept connections. The calling thread must be in the router's namespace. Media, as sparse
// files, and the relays' caches are below `directory`.
Result<std::vector<ChildProcess>> StartNginxCluster(const ClusterConfig& cluster,
                                                    const ShapedNetwork& network,
                                                    const TitleList& titles,
                                                    const std::filesystem::path& directory);

std::string FormatNginxAddress(const ShapedNetwork& network, const std::string& node);

// The request target at which a relay serves a byte range of a rendition.
std::string FormatSegmentTarget(const Title& title, int rendition, Bytes offset, Bytes size);

}  // namespace wavelength
