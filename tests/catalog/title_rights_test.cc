#include "catalog/title_rights.h"

#include <gmock/gmock.h>

#include "catalog/title_registry.h"

namespace wavelength {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

TEST(TitleRightsTest, ReadsEverySpellingOfOneTime) {
  for (const char* text : {"2030-01-31T23:00:00Z", "2030-01-31t23:00z", "2030-02-01T00:00:00+01:00",
                           "2030-01-31T24:00+01", " 2030-01-31 17:30:00 -0530 ", "20300131T230000Z",
                           "2030-01-31T23:00:00.000Z", "2030-01-31 23:00:00 UTC"}) {
    EXPECT_EQ(ParseWindowBound(text).value(), 1'896'130'800s) << text;
  }
  EXPECT_EQ(ParseWindowBound("None").value(), std::nullopt);
  EXPECT_EQ(FormatWindowBound(1'896'130'800s), "2030-01-31T23:00:00Z");
  EXPECT_EQ(FormatWindowBound(ParseWindowBound("9999-12-31T23:59:59,25Z").value().value()),
            "9999-12-31T23:59:59.250000Z");
}

TEST(TitleRightsTest, RefusesAnAmbiguousOrImpossibleTime) {
  for (const auto& [text, message] : {std::pair("2030-01-31T20:15:00", "no UTC offset"),
                                      {"2030-01-31", "no UTC offset"},
                                      {"2030-01-31T20:15 CET", "neither"},
                                      {"01/02/2030 20:15Z", "neither"},
                                      {"47514.84", "neither"},
                                      {"", "neither"},
                                      {"2030-02-29T00:00Z", "does not exist"},
                                      {"2030-01-31T24:01Z", "does not exist"},
                                      {"2030-01-31T20:60Z", "does not exist"},
                                      {"2030-01-31T20:15+15:00", "does not exist"}}) {
    EXPECT_THAT(ParseWindowBound(text).error().message, HasSubstr(message)) << text;
  }
}

TEST(TitleRightsTest, ReadsTerritoryNames) {
  EXPECT_THAT(ParseTerritoryNames("de, at|ch;de").value(), ElementsAre("at", "ch", "de"));
  EXPECT_THAT(ParseTerritoryNames("All").value(), ElementsAre());
  for (const char* text : {"", " , ", "all,de", "de/at"}) EXPECT_FALSE(ParseTerritoryNames(text));
}

TEST(TitleRightsTest, ListsAndCountsOnlyTheAcceptedTitles) {
  TitleRegistry registry;
  uint64_t version = 0;
  for (const char* id :
       {"film-1", "film-2", "film-3", "film-4", "abroad", "expired", "retired", "film-5"}) {
    const PlacedTitle placed{std::make_shared<Title>(
        TitleIndexEntry{.metadata = {.id = id}, .version = ++version}, WordSpan(), nullptr)};
    version < 8 ? registry.Put(placed) : registry.PutUnloaded(placed);
  }
  for (const char* id : {"film-1", "film-2", "film-5", "removed"}) registry.SetRights(id, {10s});
  registry.SetRights("film-3", {5s, 6s, {"at", "de"}});
  registry.SetRights("film-4", {10s});
  registry.SetRights("film-4", {});
  registry.SetRights("abroad", {.territories = {"at"}});
  for (const char* id : {"expired", "retired"}) registry.SetRights(id, {.available_until = 5s});
  registry.Erase(7);
  for (const char* search_text : {"", "film"}) {
    const TitlePage page = registry.ListTitles({.search_text = search_text,
                                                .limit = 1,
                                                .excluded_ids = {"film-2"},
                                                .includes_unloaded = true,
                                                .rights_filter = RightsFilter{{"de"}, 5s}});
    EXPECT_EQ(page.titles.at(0)->title->id(), "film-3");
    EXPECT_EQ(page.total_count, 2);
  }
}

}  // namespace
}  // namespace wavelength
