#include <fcntl.h>
#include <gmock/gmock.h>

#include <thread>

#include "base/file.h"
#include "catalog/catalog_format.h"
#include "catalog/checksum.h"
#include "tests/catalog/test_titles.h"

namespace wavelength {
namespace {

using testing::HasSubstr;

TEST(CatalogSafetyTest, TitlesSurviveAnOverwriteOfTheirFile) {
  const TemporaryDirectory directory = TemporaryDirectory::Create().value();
  const std::filesystem::path path = directory.path() / "test.catalog";
  const std::vector written{MakeShortTitle({.id = "a"}), MakeShortTitle({.id = "b"})};
  ASSERT_TRUE(WriteCatalogFile(path, written));
  const TitleList titles = OpenCatalogFile(path).value();
  const Keyframe keyframe = titles[0]->renditions()[0].keyframes()[1];

  const FileDescriptor file = OpenFile(path, O_WRONLY | O_TRUNC).value();
  EXPECT_EQ(titles[0]->renditions()[0].keyframes()[1], keyframe);
  EXPECT_FALSE(titles[1]->VerifyChecksums());

  ASSERT_TRUE(WriteAll(file.get(), ViewAsBytes(EncodeCatalog(written))));
  const Instant deadline = ReadClock() + 30s;
  while (!titles[1]->VerifyChecksums() && ReadClock() < deadline) std::this_thread::sleep_for(50ms);
  EXPECT_EQ(titles[1]->renditions().size(), 2);
}

// Replaces the word `distance` after the first schedule's buffer size, and corrects the checksums.
Status VerifyWithChangedWord(ptrdiff_t distance, int64_t value) {
  PrecomputedTitle title = MakeShortTitle({.id = "a"});
  std::ranges::find(title.ladder_words, (256_KiB).count())[distance] = value;
  title.entry.ladder_checksum = ComputeWordChecksum(title.ladder_words);
  title.entry.version = ComputeTitleVersion(title.entry);
  return LoadTitlesInMemory({&title, 1}).front()->VerifyChecksums();
}

TEST(CatalogSafetyTest, RefusesInvalidSchedulesWithACorrectChecksum) {
  ASSERT_TRUE(VerifyWithChangedWord(0, (256_KiB).count()));
  EXPECT_THAT(VerifyWithChangedWord(0, -1).error().message, HasSubstr("buffer size -1"));
  EXPECT_THAT(VerifyWithChangedWord(1, -1).error().message, HasSubstr("curve rate is -1"));
  EXPECT_THAT(VerifyWithChangedWord(1, 1000).error().message, HasSubstr("exceeds the curve rate"));
  // The bases of the columns of the times and of the offsets.
  for (const ptrdiff_t distance : {3, 8}) {
    EXPECT_THAT(VerifyWithChangedWord(distance, -5).error().message, HasSubstr("do not ascend"));
  }
}

}  // namespace
}  // namespace wavelength
