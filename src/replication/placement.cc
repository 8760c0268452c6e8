#include "replication/placement.h"

#include <xxhash.h>

#include <algorithm>
#include <tuple>

#include "base/random.h"

namespace wavelength {

ReplicaPlacement::ReplicaPlacement(std::span<const OriginConfig> origins) {
  for (const OriginConfig& origin : origins) AddOrigin(origin.name, origin.site);
}

void ReplicaPlacement::AddOrigin(std::string_view name, std::string_view site) {
  const size_t site_index = std::ranges::find(sites_, site) - sites_.begin();
  if (site_index == sites_.size()) sites_.emplace_back(site);
  origins_.push_back({std::string(name), XXH3_64bits(name.data(), name.size()), site_index});
}

std::vector<std::string> ReplicaPlacement::SelectOrigins(std::string_view title_id,
                                                         size_t replica_count) const {
  struct Candidate {
    bool repeats_site = true;  // Another origin of its site has a lower score.
    uint64_t score = 0;
    const Origin* origin = nullptr;
  };
  const uint64_t title_hash = XXH3_64bits(title_id.data(), title_id.size());
  std::vector<Candidate> ranking(origins_.size());
  std::vector<Candidate*> best_by_site(sites_.size());
  for (size_t index = 0; index < origins_.size(); ++index) {
    const Origin& origin = origins_[index];
    ranking[index] = {.score = DeriveSeed(title_hash, origin.name_hash), .origin = &origin};
    Candidate*& best = best_by_site[origin.site_index];
    if (!best || ranking[index].score < best->score) best = &ranking[index];
  }
  for (Candidate* best : best_by_site) best->repeats_site = false;

  std::vector<std::string> selected(std::min(replica_count, origins_.size()));
  std::ranges::partial_sort(
      ranking, ranking.begin() + std::ssize(selected), {},
      [](const Candidate& entry) { return std::tuple(entry.repeats_site, entry.score); });
  for (size_t index = 0; index < selected.size(); ++index) {
    selected[index] = ranking[index].origin->name;
  }
  return selected;
}

}  // namespace wavelength
