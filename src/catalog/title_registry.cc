#include "catalog/title_registry.h"

#include <algorithm>
#include <boost/locale/encoding_utf.hpp>
#include <cstring>
#include <iterator>
#include <locale>
#include <mutex>
#include <set>
#include <sstream>

namespace wavelength {
namespace {

std::string ConvertToLowerCase(const std::string& text) {
  static const std::locale kUnicodeLocale("C.UTF-8");
  std::wstring characters = boost::locale::conv::utf_to_utf<wchar_t>(text);
  std::use_facet<std::ctype<wchar_t>>(kUnicodeLocale)
      .tolower(characters.data(), characters.data() + characters.size());
  return boost::locale::conv::utf_to_utf<char>(characters);
}

// Without duplicates, so that repeating a word does not multiply the cost of a search.
std::set<std::string> SplitSearchWords(const std::string& text) {
  std::istringstream stream(ConvertToLowerCase(text));
  return {std::istream_iterator<std::string>(stream), std::istream_iterator<std::string>()};
}

std::shared_ptr<const PlacedTitle> KeepIfVerified(std::shared_ptr<const PlacedTitle> placed) {
  return placed && placed->title->VerifyChecksums() ? std::move(placed) : nullptr;
}

}  // namespace

bool TitleRegistry::NaturalOrder::operator()(const std::string& left,
                                             const std::string& right) const {
  // strverscmp ignores whatever follows a NUL character.
  const int order = ::strverscmp(left.c_str(), right.c_str());
  return order != 0 ? order < 0 : left < right;
}

void TitleRegistry::Put(PlacedTitle placed) {
  const auto shared = std::make_shared<const PlacedTitle>(std::move(placed));
  const Title& title = *shared->title;
  std::string text =
      ConvertToLowerCase(fmt::format("{} {} {}", title.id(), title.name(), title.description()));
  const std::unique_lock lock(mutex_);
  titles_by_version_[title.version()] = shared;
  titles_by_id_[title.id()] = {shared, std::move(text)};
  hashed_titles_by_id_[title.id()] = shared;
}

void TitleRegistry::PutRetired(PlacedTitle placed) {
  const uint64_t version = placed.title->version();
  const std::unique_lock lock(mutex_);
  RemoveIfCurrent(version);
  titles_by_version_[version] = std::make_shared<const PlacedTitle>(std::move(placed));
}

void TitleRegistry::Erase(uint64_t version) {
  const std::unique_lock lock(mutex_);
  RemoveIfCurrent(version);
  titles_by_version_.erase(version);
}

void TitleRegistry::RemoveIfCurrent(uint64_t version) {
  const auto known = titles_by_version_.find(version);
  if (known == titles_by_version_.end()) return;
  const auto current = titles_by_id_.find(known->second->title->id());
  if (current != titles_by_id_.end() && current->second.placed == known->second) {
    hashed_titles_by_id_.erase(current->first);
    titles_by_id_.erase(current);
  }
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

bool TitleRegistry::HasTitle(std::string_view id) const {
  const std::shared_lock lock(mutex_);
  return hashed_titles_by_id_.contains(std::string(id)) ||
         std::ranges::any_of(titles_by_version_,
                             [&](const auto& entry) { return entry.second->title->id() == id; });
}

TitlePage TitleRegistry::ListTitles(const TitleQuery& query) const {
  const std::set<std::string> words = SplitSearchWords(query.search_text);
  TitlePage page;
  const std::shared_lock lock(mutex_);
  for (const auto& [id, title] : titles_by_id_) {
    const std::string& text = title.lower_case_text;
    const auto is_in_text = [&](const std::string& word) { return text.find(word) != text.npos; };
    if (!std::ranges::all_of(words, is_in_text)) continue;
    if (page.total_count++ >= query.offset && page.titles.size() < query.limit) {
      page.titles.push_back(title.placed);
    }
    if (words.empty() && page.titles.size() == query.limit) {
      page.total_count = titles_by_id_.size();
      break;
    }
  }
  return page;
}

size_t TitleRegistry::GetTitleCount() const {
  const std::shared_lock lock(mutex_);
  return titles_by_id_.size();
}

}  // namespace wavelength
