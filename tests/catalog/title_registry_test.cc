#include "catalog/title_registry.h"

#include <gmock/gmock.h>

#include <thread>

#include "catalog/catalog_format.h"
#include "tests/catalog/test_titles.h"

namespace wavelength {
namespace {

using testing::ElementsAre;

std::shared_ptr<const Title> LoadTitle(TitleMetadata metadata) {
  return LoadTitlesInMemory(std::vector{MakeShortTitle(std::move(metadata))}).at(0);
}

std::vector<std::string> ListIds(const TitleRegistry& registry, const TitleQuery& query) {
  std::vector<std::string> ids;
  for (const auto& placed : registry.ListTitles(query).titles) ids.push_back(placed->title->id());
  return ids;
}

TEST(TitleRegistry, KeepsAReplacedVersionUntilItIsErased) {
  const auto first = LoadTitle({.id = "film", .content_hash = 1});
  const auto second = LoadTitle({.id = "film", .content_hash = 2});
  TitleRegistry registry;
  registry.Put({first, {"origin-0"}});
  registry.Put({second, {"origin-1"}});
  registry.PutRetired({first, {"origin-2"}});
  EXPECT_THAT(registry.FindByVersion(first->version())->origins, ElementsAre("origin-2"));

  registry.Erase(first->version());
  EXPECT_EQ(registry.FindByVersion(first->version()), nullptr);
  EXPECT_EQ(registry.FindById("film")->title, second);

  registry.PutRetired({second});
  EXPECT_EQ(registry.FindById("film"), nullptr);
  EXPECT_EQ(registry.GetTitleCount(), 0);
  EXPECT_EQ(registry.FindByVersion(second->version())->title, second);
}

TEST(TitleRegistry, ResolvesEachNormalizationFormToTheStoredSpelling) {
  const std::string composed = "\u00C9t\u00E9";
  const std::string decomposed = "E\u0301te\u0301";
  const std::array<std::string, 3> forms{composed, decomposed, "\u00C9te\u0301"};
  TitleRegistry registry;
  for (const std::string& id : forms) EXPECT_EQ(registry.ResolveId(id), composed);

  registry.AddSpelling(decomposed);
  for (const std::string& id : forms) EXPECT_EQ(registry.ResolveId(id), decomposed);
  registry.Put({LoadTitle({.id = composed})});
  for (const std::string& id : forms) EXPECT_EQ(registry.ResolveId(id), composed);
  registry.Put({LoadTitle({.id = decomposed, .content_hash = 1})});
  EXPECT_EQ(registry.ResolveId(composed), composed);
  EXPECT_EQ(registry.ResolveId(decomposed), decomposed);
  EXPECT_THAT(registry.ListSpellings(forms[2]), ElementsAre(composed, decomposed));
  EXPECT_EQ(registry.ResolveId("\xFF"), "\xFF");
}

TEST(TitleRegistry, PagesInNumericOrder) {
  TitleRegistry registry;
  for (const char* id : {"title-10", "title-9", "title-100", "title-1"})
    registry.Put({LoadTitle({.id = id})});
  EXPECT_THAT(ListIds(registry, {.offset = 1, .limit = 2}), ElementsAre("title-9", "title-10"));
  EXPECT_THAT(ListIds(registry, {.offset = 4}), ElementsAre());
  EXPECT_EQ(registry.ListTitles({.limit = 1}).total_count, 4);
  EXPECT_EQ(registry.ListTitles({.search_text = "title-1", .limit = 1}).total_count, 3);
}

TEST(TitleRegistry, SearchMatchesEveryWordInAnyLetterCase) {
  TitleRegistry registry;
  registry.Put({LoadTitle({.id = "a", .name = "Un Été", .description = "A documentary"})});
  registry.Put({LoadTitle({.id = "b", .name = "Winter", .description = "Documentary"})});
  EXPECT_THAT(ListIds(registry, {.search_text = " DOCUMENT "}), ElementsAre("a", "b"));
  EXPECT_THAT(ListIds(registry, {.search_text = "documentary éTÉ"}), ElementsAre("a"));
  EXPECT_THAT(ListIds(registry, {.search_text = "spring\xE9"}), ElementsAre());
}

TEST(TitleRegistry, SearchIgnoresDiacriticsPunctuationAndNormalizationForm) {
  const std::vector<std::pair<std::string, std::string>> kEquivalentTexts{
      {"Amélie", "amelie"},
      {"Ame\u0301lie", "AMÉLIE"},
      {"Ocean’s", "ocean's"},
      {"Ocean's", "oceans"},
      {"Ocean‘s", "ocean`s"},
      {"Brødre", "brodre"},
      {"Straße", "STRASSE"},
      {"Œdipe", "oedipe"},
      {"Łódź", "lodz"},
      {"İstanbul", "istanbul"},
      {"Ёлки", "елки"},
      {"Οδύσσεια", "ΟΔΥΣΣΕΙΑ"},
      {"1939–45", "1939-45"},
      {"“Up”", "\"up\""},
      {"Ｍ\u00A02", "m 2"},
      {"Ocean´s", "ocean's"},
      {"Spider-Man", "spiderman"},
      {"M*A*S*H", "mash"},
      {"WALL·E", "wall-e"},
      {"Mamma Mia!", "mamma, mia"}};
  for (const auto& [first, second] : kEquivalentTexts) {
    TitleRegistry registry;
    registry.Put({LoadTitle({.id = "a", .name = first})});
    registry.Put({LoadTitle({.id = "b", .name = second})});
    registry.Put({LoadTitle({.id = "c", .name = "Other"})});
    EXPECT_THAT(ListIds(registry, {.search_text = first}), ElementsAre("a", "b")) << first;
    EXPECT_THAT(ListIds(registry, {.search_text = second}), ElementsAre("a", "b")) << second;
  }
}

TEST(TitleRegistry, SearchRanksNamesFirstAcrossPages) {
  TitleRegistry registry;
  registry.Put({LoadTitle({.id = "a", .name = "Rivers", .description = "To the sea"})});
  registry.Put({LoadTitle({.id = "b", .name = "Under the Sea"})});
  registry.Put({LoadTitle({.id = "c", .name = "The Sea Wolf"})});
  registry.Put({LoadTitle({.id = "d", .name = "The Sea"})});
  EXPECT_THAT(ListIds(registry, {.search_text = " the  sea"}), ElementsAre("d", "c", "b", "a"));
  EXPECT_THAT(ListIds(registry, {.search_text = "the sea", .offset = 1, .limit = 2}),
              ElementsAre("c", "b"));
}

TEST(TitleRegistry, WithholdsOnlyTheCorruptTitleOfAFile) {
  std::vector<uint64_t> words = EncodeCatalog(
      std::vector{MakeShortTitle({.id = "intact"}), MakeShortTitle({.id = "corrupt"})});
  words.back() ^= 1;
  const TitleList titles = DecodeCatalog(words, nullptr).value();
  TitleRegistry registry;
  for (const auto& title : titles) registry.Put({title});
  EXPECT_NE(registry.FindById("intact"), nullptr);
  EXPECT_EQ(registry.FindById("corrupt"), nullptr);
  EXPECT_EQ(registry.FindByVersion(titles[1]->version()), nullptr);
  EXPECT_EQ(titles[1]->VerifyChecksums().error().code, ErrorCode::kDataLoss);
}

TEST(TitleRegistry, LookupsSucceedDuringReplacement) {
  TitleRegistry registry;
  registry.Put({LoadTitle({.id = "film"})});
  const std::jthread writer([&] {
    for (uint64_t hash = 1; hash < 50; ++hash)
      registry.Put({LoadTitle({.id = "film", .content_hash = hash})});
  });
  for (int count = 0; count < 2000; ++count) {
    ASSERT_EQ(registry.FindById("film")->title->renditions().size(), 2);
  }
}

}  // namespace
}  // namespace wavelength
