#include <gmock/gmock.h>

#include "catalog/title_registry.h"

namespace wavelength {
namespace {

using testing::ElementsAre;

PlacedTitle PlaceTitle(const std::string& id, uint64_t version, const std::string& name) {
  return {.title = std::make_shared<Title>(
              TitleIndexEntry{.metadata = {.id = id}, .version = version}, WordSpan(), nullptr),
          .label = TitleLabel{name}};
}

TEST(UnloadedTitleTest, IsListedAndFoundUnlessAnEarlierVersionIsLoaded) {
  TitleRegistry registry;
  registry.Put(PlaceTitle("film-2", 1, "Old"));
  registry.Put(PlaceTitle("film-10", 2, "Harbour"));
  registry.PutUnloaded(PlaceTitle("film-2", 3, "New"));
  registry.PutUnloaded(PlaceTitle("film-9", 4, "Harbour lights"));
  registry.PutUnloaded(PlaceTitle("film-11", 5, "Last"));
  const auto list_versions = [&](TitleQuery query, size_t expected_total_count) {
    query.includes_unloaded = true;
    const TitlePage page = registry.ListTitles(query);
    EXPECT_EQ(page.total_count, expected_total_count);
    std::vector<uint64_t> versions;
    versions.reserve(page.titles.size());
    for (const auto& placed : page.titles) versions.push_back(placed->title->version());
    return versions;
  };
  EXPECT_THAT(list_versions({}, 4), ElementsAre(1, 4, 2, 5));
  EXPECT_THAT(list_versions({.offset = 1, .limit = 2}, 4), ElementsAre(4, 2));
  EXPECT_THAT(list_versions({.search_text = "harbour"}, 2), ElementsAre(2, 4));
  EXPECT_THAT(list_versions({.excluded_ids = {"film-2", "film-9"}}, 2), ElementsAre(2, 5));
  EXPECT_EQ(registry.ListTitles({}).total_count, 2);
}

}  // namespace
}  // namespace wavelength
