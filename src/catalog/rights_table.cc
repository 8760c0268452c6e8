#include "catalog/rights_table.h"

#include <algorithm>

namespace wavelength {

bool RightsFilter::Accepts(const TitleRights& rights) const {
  return !rights.IsEmbargoed(unix_time) && !rights.HasExpired(unix_time) &&
         rights.MatchTerritory(territories);
}

bool RightsTable::SetRights(const std::string& id, const TitleRights& rights, bool is_current) {
  const std::shared_ptr<const TitleRights> former = FindRights(id);
  if (rights == (former ? *former : TitleRights())) return false;
  const auto [entry, is_new] = entries_by_id_.try_emplace(id, Entry{.row_index = rows_.size()});
  if (is_new) rows_.emplace_back();
  entry->second.rights =
      rights == TitleRights() ? nullptr : std::make_shared<const TitleRights>(rights);
  const auto territory_set =
      indexes_by_territory_set_.try_emplace(rights.territories, indexes_by_territory_set_.size());
  rows_[entry->second.row_index] = {rights.available_from.value_or(Duration::min()),
                                    rights.available_until.value_or(Duration::max()),
                                    territory_set.first->second, is_current};
  return true;
}

void RightsTable::SetCurrent(const std::string& id, bool is_current) {
  const auto entry = entries_by_id_.find(id);
  if (entry != entries_by_id_.end()) rows_[entry->second.row_index].is_current = is_current;
}

std::shared_ptr<const TitleRights> RightsTable::FindRights(const std::string& id) const {
  const auto entry = entries_by_id_.find(id);
  return entry == entries_by_id_.end() ? nullptr : entry->second.rights;
}

size_t RightsTable::CountRejectedTitles(const RightsFilter& filter) const {
  std::vector<uint8_t> accepts_territory_set(indexes_by_territory_set_.size());
  for (const auto& [territories, index] : indexes_by_territory_set_) {
    accepts_territory_set[index] = filter.Accepts({.territories = territories});
  }
  return std::ranges::count_if(rows_, [&](const Row& row) {
    return row.is_current &&
           (filter.unix_time < row.available_from || filter.unix_time >= row.available_until ||
            accepts_territory_set[row.territory_set_index] == 0);
  });
}

bool RightsTable::HasWindowEnd(Duration after, Duration until) const {
  return std::ranges::any_of(rows_, [&](const Row& row) {
    return after < row.available_until && row.available_until <= until;
  });
}

}  // namespace wavelength
