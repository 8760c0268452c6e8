#pragma once

#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <shared_mutex>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/rights_table.h"
#include "catalog/search_text.h"
#include "catalog/title.h"

namespace wavelength {

// What viewers see of a title.
struct TitleLabel {
  std::string name;
  std::string description;
};

struct PlacedTitle {
  const std::string& name() const { return label ? label->name : title->name(); }
  const std::string& description() const {
    return label ? label->description : title->description();
  }
  // Whether `origin` has a replica, but refuses some of its media.
  bool IsMediaDamagedOn(std::string_view origin) const;

  std::shared_ptr<const Title> title;
  std::vector<std::string> origins;  // The names of the origins that hold all of its media.
  // Those with a damaged file. One whose media is intact is also in `origins`.
  std::vector<std::string> damaged_origins;
  std::optional<TitleLabel> label;  // Overrides the text of `title`.
  // The copies that the catalog maintains. `origins` has more while a replica moves.
  size_t replica_count = SIZE_MAX;
  bool is_loaded = true;         // See TitleRegistry::PutUnloaded.
  bool has_media_files = false;  // Only if it is not loaded.
};

struct TitleQuery {
  // Words that must each occur in the ID, name or description; see SearchQuery.
  std::string search_text;
  size_t offset = 0;
  size_t limit = 50;
  std::vector<std::string> excluded_ids;  // Sorted.
  bool includes_unloaded = false;         // The unloaded versions of IDs that have no loaded one.
  std::optional<RightsFilter> rights_filter;  // Absent: rights exclude no title.
};

struct TitlePage {
  std::vector<std::shared_ptr<const PlacedTitle>> titles;
  size_t total_count = 0;  // Matches on all pages.
};

// The titles that a node knows: the current version of each ID, and retired versions that streams
// may still play. Thread-safe. Results stay valid after their title is replaced or erased.
class TitleRegistry {
 public:
  // Adds a version or replaces its placement, and makes it current. That retires the ID's
  // previous version.
  void Put(PlacedTitle placed);
  // Adds a version or replaces its placement, and leaves it retired: only FindByVersion returns it.
  void PutRetired(PlacedTitle placed);
  // Ignores an unknown version.
  void Erase(uint64_t version);

  // Records a current version whose files are not loaded; `placed.title` has only the ID and the
  // version. Lookups keep returning the ID's previous version, if they have one.
  void PutUnloaded(PlacedTitle placed);
  // Ignores an ID that PutUnloaded has not recorded.
  void EraseUnloaded(const std::string& id);
  std::map<std::string, PlacedTitle> ListUnloadedTitles() const;

  // IDs that differ only in their Unicode normalization form name one title. A new title has the
  // form NFC, and one that release 0.3.0 or an earlier one published keeps its own, its *spelling*.
  // The other methods take the spelling, so an ID from a request must pass through ResolveId.
  void AddSpelling(const std::string& id);
  // The form NFC of `id`, and then each other one that AddSpelling has recorded.
  std::vector<std::string> ListSpellings(std::string_view id) const;
  // Prefers a spelling with a current version, and among several of those `id` itself.
  std::string ResolveId(std::string id) const;

  // Null if there is no such title, or if it fails Title::VerifyChecksums, which logs the reason.
  std::shared_ptr<const PlacedTitle> FindById(std::string_view id) const;
  std::shared_ptr<const PlacedTitle> FindByVersion(uint64_t version) const;
  // Whether the ID has a current version, also one that is not loaded or fails its verification.
  bool HasCurrentVersion(std::string_view id) const;
  // Whether the ID has a current or a retired version. It may visit every version.
  bool HasTitle(std::string_view id) const;

  // Rights belong to an ID, and so to all of its versions. A writer sets them before it adds a
  // version, and a reader finds them after the version, so no version appears without its rights.
  void SetRights(const std::string& id, const TitleRights& rights);
  // Null if the title has no restriction.
  std::shared_ptr<const TitleRights> FindRights(const std::string& id) const;
  uint64_t GetRightsChangeCount() const { return rights_change_count_; }
  // Whether a title's available_until lies in (after, until].
  bool HasWindowEnd(Duration after, Duration until) const;

  // Current versions by SearchRank and then by ID, with digits in numeric order. They are not
  // verified.
  TitlePage ListTitles(const TitleQuery& query) const;
  // The number of current versions.
  size_t GetTitleCount() const;
  // The versions that have a damaged replica.
  std::set<uint64_t> ListDamagedVersions() const;
  // Rises when that list, or the placement of one of its versions, changes.
  uint64_t GetDamageChangeCount() const { return damage_change_count_; }

 private:
  struct NaturalOrder {
    bool operator()(const std::string& left, const std::string& right) const;
  };
  struct CurrentTitle {
    std::shared_ptr<const PlacedTitle> placed;
    SearchDocument search_document;
  };

  // Calls visit(title) in the order of the IDs, also for excluded ones, until it returns false.
  // Requires a lock of mutex_.
  void VisitTitles(const TitleQuery& query, auto visit) const;
  // Requires a lock of mutex_.
  bool IsExcluded(const TitleQuery& query, const std::string& id) const;
  // These require an exclusive lock of mutex_.
  void RemoveIfCurrent(uint64_t version);
  void SetDamaged(uint64_t version, bool is_damaged);

  std::atomic<uint64_t> damage_change_count_ = 0;
  std::atomic<uint64_t> rights_change_count_ = 0;
  mutable std::shared_mutex mutex_;
  RightsTable rights_;
  std::set<uint64_t> damaged_versions_;
  std::map<std::string, std::set<std::string>> other_spellings_by_nfc_id_;
  std::map<std::string, CurrentTitle, NaturalOrder> unloaded_titles_by_id_;
  std::map<std::string, CurrentTitle, NaturalOrder> titles_by_id_;
  // The same titles, for lookups that cannot afford NaturalOrder.
  boost::unordered_flat_map<std::string, std::shared_ptr<const PlacedTitle>> hashed_titles_by_id_;
  boost::unordered_flat_map<uint64_t, std::shared_ptr<const PlacedTitle>> titles_by_version_;
};

}  // namespace wavelength
