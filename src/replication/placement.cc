#include "replication/placement.h"

#include <xxhash.h>

#include <algorithm>

#include "base/random.h"

namespace wavelength {

std::vector<std::string> SelectReplicaOrigins(std::string_view title_id,
                                              std::span<const std::string> origins,
                                              size_t replica_count) {
  const uint64_t title_hash = XXH3_64bits(title_id.data(), title_id.size());
  std::vector<std::pair<uint64_t, std::string_view>> ranking;
  ranking.reserve(origins.size());
  for (const std::string& origin : origins) {
    ranking.emplace_back(DeriveSeed(title_hash, XXH3_64bits(origin.data(), origin.size())), origin);
  }
  std::vector<std::string> selected(std::min(replica_count, origins.size()));
  std::ranges::partial_sort(ranking, ranking.begin() + std::ssize(selected));
  for (size_t index = 0; index < selected.size(); ++index) selected[index] = ranking[index].second;
  return selected;
}

}  // namespace wavelength
