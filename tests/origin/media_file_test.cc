#include "origin/driver/media_file.h"

#include <fcntl.h>
#include <gtest/gtest.h>

#include "base/file.h"
#include "node/core/range_read.h"
#include "tests/node/test_media.h"

namespace wavelength {
namespace {

class MediaFileTest : public testing::Test {
 protected:
  static constexpr Bytes kOffset = 1_MiB;

  MediaFileTest() {
    const std::filesystem::path path = directory_.path() / "media.ts";
    WriteFileAtomically(path, MakeMedia(0, 0_B, 2_MiB)).value();
    replica_file_ = std::make_shared<ReplicaFile>(path, DescribeTitleFile(path).value());
    file_ = MediaFile::Open(*replica_file_).value();
    descriptor_ = OpenFile(path, O_RDWR).value();
  }

  void EvictFromPageCache() {
    ASSERT_EQ(fdatasync(descriptor_.get()), 0);
    ASSERT_EQ(posix_fadvise(descriptor_.get(), 0, 0, POSIX_FADV_DONTNEED), 0);
  }

  ssize_t ReadWithoutBlocking() {
    std::vector<char> buffer(kMaxReadSize.count());
    const iovec vector{buffer.data(), buffer.size()};
    return preadv2(descriptor_.get(), &vector, 1, kOffset.count(), RWF_NOWAIT);
  }

  TemporaryDirectory directory_ = TemporaryDirectory::Create().value();
  std::shared_ptr<ReplicaFile> replica_file_;
  std::shared_ptr<const MediaFile> file_;
  FileDescriptor descriptor_;
};

TEST_F(MediaFileTest, RangeIsNotCachedWhileItsDiskReadIsInProgress) {
  if (ReadWithoutBlocking() < 0) GTEST_SKIP() << "the file system does not support RWF_NOWAIT";
  for (int iteration = 0; iteration < 20; ++iteration) {
    EvictFromPageCache();
    posix_fadvise(descriptor_.get(), kOffset.count(), kMaxReadSize.count(), POSIX_FADV_WILLNEED);
    if (file_->IsInPageCache(kOffset, kMaxReadSize)) {
      ASSERT_EQ(ReadWithoutBlocking(), kMaxReadSize.count());
    }
    ASSERT_TRUE(file_->LoadIntoPageCache(kOffset, kMaxReadSize));
  }
}

TEST_F(MediaFileTest, LoadedRangeIsCached) {
  EvictFromPageCache();
  ASSERT_TRUE(file_->LoadIntoPageCache(kOffset + 20'000_B, kMaxReadSize));
  EXPECT_TRUE(file_->IsInPageCache(kOffset + 20'000_B, kMaxReadSize));
}

TEST_F(MediaFileTest, LoadOfATruncatedRangeFailsAndMarksTheFileAsDamaged) {
  ASSERT_EQ(ftruncate(descriptor_.get(), (kOffset + 100_KiB).count()), 0);
  EvictFromPageCache();
  EXPECT_FALSE(file_->LoadIntoPageCache(kOffset, kMaxReadSize));
  EXPECT_TRUE(replica_file_->is_damaged());
}

}  // namespace
}  // namespace wavelength
