#include "catalog/title_registry.h"

#include <algorithm>
#include <cstring>
#include <functional>
#include <mutex>
#include <ranges>

#include "catalog/unicode_forms.h"

namespace wavelength {
namespace {

std::shared_ptr<const PlacedTitle> KeepIfVerified(std::shared_ptr<const PlacedTitle> placed) {
  return placed && placed->title->VerifyChecksums() ? std::move(placed) : nullptr;
}

}  // namespace

bool PlacedTitle::IsMediaDamagedOn(std::string_view origin) const {
  return std::ranges::count(damaged_origins, origin) > std::ranges::count(origins, origin);
}

bool TitleRegistry::NaturalOrder::operator()(const std::string& left,
                                             const std::string& right) const {
  // strverscmp ignores whatever follows a NUL character.
  const int order = ::strverscmp(left.c_str(), right.c_str());
  return order != 0 ? order < 0 : left < right;
}

void TitleRegistry::Put(PlacedTitle placed) {
  const auto shared = std::make_shared<const PlacedTitle>(std::move(placed));
  const Title& title = *shared->title;
  SearchDocument document(title.id(), shared->name(), shared->description());
  const std::unique_lock lock(mutex_);
  titles_by_version_[title.version()] = shared;
  titles_by_id_[title.id()] = {shared, std::move(document)};
  hashed_titles_by_id_[title.id()] = shared;
  rights_.SetCurrent(title.id(), /*is_current=*/true);
  SetDamaged(title.version(), !shared->damaged_origins.empty());
}

void TitleRegistry::PutRetired(PlacedTitle placed) {
  const uint64_t version = placed.title->version();
  const std::unique_lock lock(mutex_);
  RemoveIfCurrent(version);
  SetDamaged(version, !placed.damaged_origins.empty());
  titles_by_version_[version] = std::make_shared<const PlacedTitle>(std::move(placed));
}

void TitleRegistry::Erase(uint64_t version) {
  const std::unique_lock lock(mutex_);
  RemoveIfCurrent(version);
  SetDamaged(version, /*is_damaged=*/false);
  titles_by_version_.erase(version);
}

void TitleRegistry::PutUnloaded(PlacedTitle placed) {
  placed.is_loaded = false;
  const auto shared = std::make_shared<const PlacedTitle>(std::move(placed));
  SearchDocument document(shared->title->id(), shared->name(), shared->description());
  const std::unique_lock lock(mutex_);
  unloaded_titles_by_id_[shared->title->id()] = {shared, std::move(document)};
}

void TitleRegistry::EraseUnloaded(const std::string& id) {
  const std::unique_lock lock(mutex_);
  unloaded_titles_by_id_.erase(id);
}

std::map<std::string, PlacedTitle> TitleRegistry::ListUnloadedTitles() const {
  std::map<std::string, PlacedTitle> titles;
  const std::shared_lock lock(mutex_);
  for (const auto& [id, title] : unloaded_titles_by_id_) titles.emplace(id, *title.placed);
  return titles;
}

void TitleRegistry::SetDamaged(uint64_t version, bool is_damaged) {
  if (is_damaged) damaged_versions_.insert(version);
  if (is_damaged || damaged_versions_.erase(version) > 0) ++damage_change_count_;
}

std::set<uint64_t> TitleRegistry::ListDamagedVersions() const {
  const std::shared_lock lock(mutex_);
  return damaged_versions_;
}

void TitleRegistry::RemoveIfCurrent(uint64_t version) {
  const auto known = titles_by_version_.find(version);
  if (known == titles_by_version_.end()) return;
  const auto current = titles_by_id_.find(known->second->title->id());
  if (current != titles_by_id_.end() && current->second.placed == known->second) {
    hashed_titles_by_id_.erase(current->first);
    rights_.SetCurrent(current->first, /*is_current=*/false);
    titles_by_id_.erase(current);
  }
}

void TitleRegistry::AddSpelling(const std::string& id) {
  const std::string nfc_id = NormalizeToNfc(id);
  if (nfc_id == id) return;
  const std::unique_lock lock(mutex_);
  other_spellings_by_nfc_id_[nfc_id].insert(id);
}

std::vector<std::string> TitleRegistry::ListSpellings(std::string_view id) const {
  std::vector spellings{NormalizeToNfc(id)};
  const std::shared_lock lock(mutex_);
  const auto entry = other_spellings_by_nfc_id_.find(spellings.front());
  if (entry != other_spellings_by_nfc_id_.end())
    spellings.insert(spellings.end(), entry->second.begin(), entry->second.end());
  return spellings;
}

std::string TitleRegistry::ResolveId(std::string id) const {
  if (IsAscii(id) || HasCurrentVersion(id)) return id;
  const std::vector<std::string> spellings = ListSpellings(id);
  const auto current =
      std::ranges::find_if(spellings, std::bind_front(&TitleRegistry::HasCurrentVersion, this));
  // A removed title keeps its spelling, which its takedown names.
  return current != spellings.end() ? *current : spellings.back();
}

std::shared_ptr<const PlacedTitle> TitleRegistry::FindById(std::string_view id) const {
  std::shared_lock lock(mutex_);
  const auto entry = hashed_titles_by_id_.find(std::string(id));
  auto placed = entry == hashed_titles_by_id_.end() ? nullptr : entry->second;
  lock.unlock();  // Verification may read the disk.
  return KeepIfVerified(std::move(placed));
}

std::shared_ptr<const PlacedTitle> TitleRegistry::FindByVersion(uint64_t version) const {
  std::shared_lock lock(mutex_);
  const auto entry = titles_by_version_.find(version);
  auto placed = entry == titles_by_version_.end() ? nullptr : entry->second;
  lock.unlock();
  return KeepIfVerified(std::move(placed));
}

bool TitleRegistry::HasCurrentVersion(std::string_view id) const {
  const std::string key(id);
  const std::shared_lock lock(mutex_);
  return hashed_titles_by_id_.contains(key) || unloaded_titles_by_id_.contains(key);
}

bool TitleRegistry::HasTitle(std::string_view id) const {
  if (HasCurrentVersion(id)) return true;
  const std::shared_lock lock(mutex_);
  return std::ranges::any_of(titles_by_version_,
                             [&](const auto& entry) { return entry.second->title->id() == id; });
}

void TitleRegistry::SetRights(const std::string& id, const TitleRights& rights) {
  const std::unique_lock lock(mutex_);
  if (rights_.SetRights(id, rights, hashed_titles_by_id_.contains(id))) ++rights_change_count_;
}

std::shared_ptr<const TitleRights> TitleRegistry::FindRights(const std::string& id) const {
  if (rights_change_count_ == 0) return nullptr;
  const std::shared_lock lock(mutex_);
  return rights_.FindRights(id);
}

bool TitleRegistry::HasWindowEnd(Duration after, Duration until) const {
  const std::shared_lock lock(mutex_);
  return rights_.HasWindowEnd(after, until);
}

bool TitleRegistry::IsExcluded(const TitleQuery& query, const std::string& id) const {
  if (std::ranges::binary_search(query.excluded_ids, id)) return true;
  const auto rights = query.rights_filter ? rights_.FindRights(id) : nullptr;
  return rights && !query.rights_filter->Accepts(*rights);
}

void TitleRegistry::VisitTitles(const TitleQuery& query, auto visit) const {
  const NaturalOrder precedes;
  auto loaded = titles_by_id_.begin();
  const auto unloaded_end = unloaded_titles_by_id_.end();
  auto unloaded = query.includes_unloaded ? unloaded_titles_by_id_.begin() : unloaded_end;
  while (loaded != titles_by_id_.end() || unloaded != unloaded_end) {
    const bool is_loaded_next =
        unloaded == unloaded_end ||
        (loaded != titles_by_id_.end() && !precedes(unloaded->first, loaded->first));
    const auto& [id, title] = is_loaded_next ? *loaded++ : *unloaded;
    if (unloaded != unloaded_end && unloaded->first == id) ++unloaded;
    if (!visit(title)) return;
  }
}

TitlePage TitleRegistry::ListTitles(const TitleQuery& query) const {
  const SearchQuery search(query.search_text);
  TitlePage page;
  size_t index = 0;
  const auto add_to_page = [&](const CurrentTitle& title) {
    if (index++ >= query.offset) page.titles.push_back(title.placed);
  };
  const auto is_page_full = [&] { return page.titles.size() == query.limit; };
  const auto is_excluded = [&](const CurrentTitle& title) {
    return IsExcluded(query, title.placed->title->id());
  };
  const std::shared_lock lock(mutex_);
  if (search.empty()) {
    page.total_count = titles_by_id_.size();
    if (query.rights_filter) page.total_count -= rights_.CountRejectedTitles(*query.rights_filter);
    const TitleQuery rights_query{.rights_filter = query.rights_filter};
    for (const std::string& id : query.excluded_ids) {
      page.total_count -= titles_by_id_.contains(id) && !IsExcluded(rights_query, id);
    }
    for (const auto& [id, title] : unloaded_titles_by_id_) {
      if (!query.includes_unloaded) break;
      page.total_count += !IsExcluded(query, id) && !hashed_titles_by_id_.contains(id);
    }
    VisitTitles(query, [&](const CurrentTitle& title) {
      if (!is_page_full() && !is_excluded(title)) add_to_page(title);
      return !is_page_full();
    });
    return page;
  }

  std::map<SearchRank, std::vector<const CurrentTitle*>> matches;
  VisitTitles(query, [&](const CurrentTitle& title) {
    const auto rank = search.RankDocument(title.search_document);
    if (rank && !is_excluded(title)) matches[*rank].push_back(&title);
    return true;
  });
  for (const CurrentTitle* title : std::views::join(std::views::values(matches))) {
    ++page.total_count;
    if (!is_page_full()) add_to_page(*title);
  }
  return page;
}

size_t TitleRegistry::GetTitleCount() const {
  const std::shared_lock lock(mutex_);
  return titles_by_id_.size();
}

}  // namespace wavelength
