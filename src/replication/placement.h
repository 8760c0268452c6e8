#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace wavelength {

// Returns the `replica_count` origins that should hold a title, or all if there are fewer, most
// preferred first. Rendezvous hashing: the order of `origins` does not matter, and adding or
// removing an origin moves only that origin's replicas. Stored media depends on the result, so it
// must be the same in every release.
std::vector<std::string> SelectReplicaOrigins(std::string_view title_id,
                                              std::span<const std::string> origins,
                                              size_t replica_count);

}  // namespace wavelength
