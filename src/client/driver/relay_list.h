#pragma once

#include <memory>
#include <string>

#include "client/core/server_directory.h"
#include "net/cluster_client.h"

namespace wavelength {

// Asks the controller or relay at `base_url` for the relays of `region`, or of the caller's region
// if that is empty. The list can be empty.
Task<Result<RelayList>> FetchRelayList(HttpClient& client, std::string base_url,
                                       std::string region);
// The same, from the first controller of `cluster` that answers.
Task<Result<RelayList>> FetchRelayList(HttpClient& client, const ClusterAccess& cluster,
                                       std::string region);

// This process's lists of relays, by controller URLs and region. Both functions are thread-safe.
struct CachedRelayList {
  RelayList relays;  // Null if there is none.
  bool is_stale = false;
};
CachedRelayList FindCachedRelayList(const ClusterAccess& cluster, const std::string& region);
void CacheRelayList(const ClusterAccess& cluster, const std::string& region, RelayList relays);

}  // namespace wavelength
