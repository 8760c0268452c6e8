#include "catalog/catalog_file.h"

#include <gmock/gmock.h>

#include <algorithm>

#include "base/file.h"
#include "base/unit_text.h"
#include "catalog/catalog_format.h"
#include "tests/catalog/test_titles.h"

namespace wavelength {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

std::vector<PrecomputedTitle> MakeTitles() {
  return {MakeShortTitle({.id = "film",
                          .name = "Été",
                          .description = "Two\nlines",
                          .audio_languages = {"fr", "de"},
                          .subtitle_languages = {"en"},
                          .content_hash = 7}),
          MakeShortTitle({.id = "news"})};
}

void ExpectIsFilm(const Title& title) {
  EXPECT_EQ(title.id(), "film");
  EXPECT_EQ(title.name(), "Été");
  EXPECT_EQ(title.description(), "Two\nlines");
  EXPECT_THAT(title.metadata().audio_languages, ElementsAre("fr", "de"));
  EXPECT_THAT(title.metadata().subtitle_languages, ElementsAre("en"));
  EXPECT_EQ(title.duration(), 6s);
  EXPECT_EQ(title.frame_count(), 150);
  EXPECT_FALSE(title.is_synthetic());
  ASSERT_EQ(title.renditions().size(), 2);
  EXPECT_EQ(title.renditions()[0].schedules()[1].GetPoint(0), (SchedulePoint{0s, 512_KiB - 1_B}));
  EXPECT_EQ(title.renditions()[1].keyframes()[2], (Keyframe{100, 4s, 100'000_B}));
}

bool IsUsable(WordSpan words) {
  const Result<TitleList> titles = DecodeCatalog(words, nullptr);
  return titles && std::ranges::all_of(
                       *titles, [](auto& title) { return title->VerifyChecksums().has_value(); });
}

class CatalogFileTest : public testing::Test {
 protected:
  TemporaryDirectory directory_ = TemporaryDirectory::Create().value();
  std::filesystem::path path_ = directory_.path() / "test.catalog";
};

TEST_F(CatalogFileTest, TitlesOutliveTheirFile) {
  const std::vector<PrecomputedTitle> written = MakeTitles();
  ASSERT_TRUE(WriteCatalogFile(path_, written));
  const TitleList titles = OpenCatalogDirectory(directory_.path()).value();
  std::filesystem::remove(path_);
  ASSERT_EQ(titles.size(), 2);
  ExpectIsFilm(*titles[0]);
  EXPECT_EQ(titles[1]->version(), written[1].entry.version);
}

TEST_F(CatalogFileTest, OpensAFileOfFormatVersion1) {
  static constexpr uint64_t kWords[] = {
#include "tests/catalog/format_version_1.inc"
  };
  ExpectIsFilm(*DecodeCatalog(kWords, nullptr).value().at(0));
}

TEST_F(CatalogFileTest, VersionDependsOnIdAndContent) {
  const uint64_t version = MakeShortTitle({.id = "a"}).entry.version;
  EXPECT_EQ(MakeShortTitle({.id = "a"}).entry.version, version);
  EXPECT_NE(MakeShortTitle({.id = "b"}).entry.version, version);
  EXPECT_NE(MakeShortTitle({.id = "a", .content_hash = 1}).entry.version, version);
}

TEST_F(CatalogFileTest, DetectsEveryTruncationAndChangedWord) {
  const std::vector<uint64_t> words = EncodeCatalog(MakeTitles());
  ASSERT_TRUE(IsUsable(words));
  for (size_t index = 0; index < words.size(); ++index) {
    std::vector<uint64_t> changed = words;
    changed[index] ^= uint64_t{1} << index % 64;
    EXPECT_FALSE(IsUsable(changed)) << index;
    EXPECT_FALSE(IsUsable(WordSpan(words).first(index))) << index;
  }
}

TEST_F(CatalogFileTest, RefusesAnInvalidRecipeWithACorrectChecksum) {
  const auto decode_title = [](PackedTrace trace, int rendition_count) {
    PrecomputedTitle title = MakeShortTitle({.id = "a"});
    title.entry.metadata.recipe = {{.duration = 6s, .frame_count = 150}, trace};
    title.entry.rendition_count = rendition_count;
    return DecodeCatalog(EncodeCatalog({&title, 1}), nullptr);
  };
  EXPECT_THAT(decode_title({{1, 80, 40}}, 2).error().message, HasSubstr("do not ascend"));
  EXPECT_THAT(decode_title({{1, 40, 80}}, 9).error().message, HasSubstr("has 9 renditions"));
}

TEST_F(CatalogFileTest, RefusesALadderWithZeroDuration) {
  std::vector<uint64_t> words = MakeShortTitle({.id = "a"}).ladder_words;
  *std::ranges::find(words, Duration(2s).count()) = 0;  // The step of the keyframe times.
  EXPECT_FALSE(DecodeLadder(words));
}

TEST_F(CatalogFileTest, ErrorsNameTheFileAndTheCause) {
  std::vector<uint64_t> newer = EncodeCatalog(MakeTitles());
  newer[1] = 99;
  const std::pair<std::string_view, std::string_view> cases[] = {
      {"", "the file is empty"},
      {"time_s,size_bytes", "not a catalog file"},
      {ViewAsBytes(newer), "format version is 99"}};
  for (const auto& [contents, cause] : cases) {
    ASSERT_TRUE(WriteFileAtomically(path_, contents, {.sync = false}));
    EXPECT_THAT(OpenCatalogDirectory(directory_.path()).error().message,
                HasSubstr(fmt::format("{}: {}", path_.string(), cause)));
  }
  EXPECT_THAT(OpenCatalogDirectory(directory_.path() / "absent").error().message,
              HasSubstr("absent"));
}

}  // namespace
}  // namespace wavelength
