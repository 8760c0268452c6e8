#include "base/file.h"

#include <gmock/gmock.h>

namespace wavelength {
namespace {

TEST(FileTest, AtomicWriteReplacesContentsAndLeavesOneFile) {
  const auto directory = TemporaryDirectory::Create().value();
  ASSERT_TRUE(WriteFileAtomically(directory.path() / "file", "first"));
  ASSERT_TRUE(WriteFileAtomically(directory.path() / "file", "second"));
  EXPECT_EQ(ReadFile(directory.path() / "file").value(), "second");
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(directory.path()), {}), 1);
}

TEST(FileTest, ReadReportsMissingAndOversizedFiles) {
  const auto directory = TemporaryDirectory::Create().value();
  EXPECT_EQ(ReadFile(directory.path() / "missing").error().code, ErrorCode::kNotFound);
  EXPECT_THAT(ReadFile("/dev/zero", 1_MiB).error().message, testing::HasSubstr("limit of 1 MiB"));
}

}  // namespace
}  // namespace wavelength
