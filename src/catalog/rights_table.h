#pragma once

#include <map>
#include <memory>
#include <unordered_map>

#include "catalog/title_rights.h"

namespace wavelength {

// Selects the titles that a viewer's list may have.
struct RightsFilter {
  bool Accepts(const TitleRights& rights) const;

  std::vector<std::string> territories;  // Those that contain the viewer's address.
  Duration unix_time{};
};

// The rights of a registry's titles by ID. Every page of the title list needs the number of titles
// that a filter rejects, so the table also has them as an array. Not thread-safe.
class RightsTable {
 public:
  // Returns whether the rights have changed. `is_current` is as in SetCurrent.
  bool SetRights(const std::string& id, const TitleRights& rights, bool is_current);
  // Records whether the ID has a loaded current version.
  void SetCurrent(const std::string& id, bool is_current);

  // Null if the title has no restriction.
  std::shared_ptr<const TitleRights> FindRights(const std::string& id) const;
  // Counts only the IDs that have a loaded current version.
  size_t CountRejectedTitles(const RightsFilter& filter) const;
  // Whether a title's available_until lies in (after, until].
  bool HasWindowEnd(Duration after, Duration until) const;

 private:
  struct Entry {
    std::shared_ptr<const TitleRights> rights;
    size_t row_index = 0;
  };
  struct Row {
    Duration available_from{};
    Duration available_until{};
    uint32_t territory_set_index = 0;
    bool is_current = false;
  };

  std::unordered_map<std::string, Entry> entries_by_id_;
  std::vector<Row> rows_;
  std::map<std::vector<std::string>, uint32_t> indexes_by_territory_set_;
};

}  // namespace wavelength
