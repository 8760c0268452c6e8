#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/stat.h>

#include "tests/replication/test_replication_cluster.h"

namespace wavelength {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;

void OverwriteBytes(const fs::path& path, off_t offset) {
  ASSERT_EQ(pwrite(OpenFile(path, O_WRONLY)->get(), "!!!", 3, offset), 3);
}

// As a failing disk does, this leaves the modification time.
void OverwriteSilently(const fs::path& path, off_t offset) {
  const auto time = last_write_time(path);
  OverwriteBytes(path, offset);
  last_write_time(path, time);
}

void ReplaceWithDirectory(const fs::path& path) {
  remove(path);
  create_directories(path / "entry");
}

void ReplaceWithFifo(const fs::path& path) {
  remove_all(path);
  ASSERT_EQ(mkfifo(path.c_str(), 0600), 0);
}

void ReplaceWithDanglingLink(const fs::path& path) {
  remove_all(path);
  create_symlink("missing", path);
}

class ReplicaRepairTest : public testing::Test {
 protected:
  bool IsRepaired(const TestTitle& title) const {
    for (const OriginConfig& origin : cluster_.config.origins) {
      for (const fs::path& source : fs::directory_iterator(title.directory)) {
        const auto copy = ReadFile(cluster_.GetFilePath(origin, title, source.filename().native()));
        if (!copy || *copy != ReadFile(source).value()) return false;
      }
      if (!exists(cluster_.GetFilePath(origin, title, ".manifest"))) return false;
    }
    const CatalogHealth health = cluster_.GetHealth();
    return health.damaged_count == 0 && health.under_replicated_count == 0;
  }

  TestReplicationCluster cluster_{2};
};

TEST_F(ReplicaRepairTest, RepairsEachKindOfDamageOfEachFile) {
  const std::vector<std::function<void(const fs::path&)>> faults{
      [](const fs::path& path) { OverwriteBytes(path, 3); },
      [](const fs::path& path) { resize_file(path, file_size(path) / 2); },
      [](const fs::path& path) { remove(path); },
      ReplaceWithDirectory,
      ReplaceWithFifo,
      ReplaceWithDanglingLink,
      [](const fs::path& path) { ReplaceWithDanglingLink(path.parent_path()); },
      [](const fs::path& path) { remove_all(path.parent_path()); }};
  std::vector<std::pair<TestTitle, std::function<void()>>> cases;
  for (const char* name : {"0.ts", "en.vtt", "title.catalog", ".manifest"}) {
    for (const auto& fault : faults) {
      const TestTitle title = cluster_.AddTitle(fmt::format("film-{}", cases.size()));
      cases.emplace_back(
          title,
          std::bind_front(fault, cluster_.GetFilePath(cluster_.config.origins[0], title, name)));
    }
  }
  const auto is_all_repaired = [&] {
    const ReplicaStatistics statistics = cluster_.origins.at(0).titles->GetStatistics();
    return statistics.replica_count == std::ssize(cases) && statistics.damaged_replica_count == 0 &&
           std::ranges::all_of(cases, [&](const auto& entry) { return IsRepaired(entry.first); });
  };
  for (const auto& [title, apply_fault] : cases) apply_fault();
  EXPECT_TRUE(WaitUntil([&] {
    return cluster_.origins.at(0).titles->GetStatistics().repair_count >= std::ssize(cases) &&
           is_all_repaired();
  }));

  cluster_.origins.erase(0);
  for (const auto& [title, apply_fault] : cases) apply_fault();
  cluster_.StartOrigin(0);
  EXPECT_TRUE(WaitUntil(is_all_repaired));
}

TEST_F(ReplicaRepairTest, ScrubFindsSilentDamageAndMergesTheIntactBlocksOfDamagedCopies) {
  const TestTitle title = cluster_.AddTitle("film");
  cluster_.origins.clear();
  OverwriteSilently(cluster_.GetMediaPath(0, title), 10'000);
  OverwriteSilently(cluster_.GetMediaPath(1, title), 150'000);
  for (const int index : {0, 1}) cluster_.StartOrigin(index);
  EXPECT_TRUE(WaitUntil([&] { return IsRepaired(title); }));
}

TEST_F(ReplicaRepairTest, CountsATitleWithoutAnIntactCopyUntilItIsPublishedAgain) {
  const TestTitle title = cluster_.AddTitle("film");
  for (const int index : {0, 1}) OverwriteBytes(cluster_.GetMediaPath(index, title), 100'000);
  ASSERT_TRUE(WaitUntil([&] { return cluster_.GetHealth().unavailable_count == 1; }));
  EXPECT_THAT(cluster_.GetHealth().damaged_title_ids, ElementsAre("film"));
  EXPECT_EQ(cluster_.GetHealth().under_replicated_count, 1);

  PublishTitle(cluster_.access, title.directory).value();
  EXPECT_TRUE(WaitUntil([&] { return IsRepaired(title); }));
}

TEST_F(ReplicaRepairTest, KeepsServingTheMediaOfATitleWithoutIntactSubtitles) {
  const TestTitle title = cluster_.AddTitle("film");
  for (const auto& origin : cluster_.config.origins)
    OverwriteBytes(cluster_.GetFilePath(origin, title, "en.vtt"), 0);
  ASSERT_TRUE(
      WaitUntil([&] { return cluster_.registry().FindById("film")->damaged_origins.size() == 2; }));
  EXPECT_THAT(cluster_.registry().FindById("film")->origins, ElementsAre("origin-0", "origin-1"));
  EXPECT_EQ(cluster_.GetHealth().under_replicated_count, 1);
}

TEST_F(ReplicaRepairTest, DerivesNoBlockChecksumsFromADamagedFile) {
  const TestTitle title = cluster_.AddTitle("film");
  cluster_.origins.clear();
  for (const int index : {0, 1}) remove(GetBlockChecksumPath(cluster_.GetMediaPath(index, title)));
  OverwriteSilently(cluster_.GetMediaPath(0, title), 150'000);
  cluster_.StartOrigin(0);
  EXPECT_FALSE(cluster_.origins.at(0).titles->FindFile(title.version, "0.ts")->Open());
  ASSERT_TRUE(WaitUntil([&] { return cluster_.GetHealth().damaged_count == 1; }));
  EXPECT_FALSE(exists(GetBlockChecksumPath(cluster_.GetMediaPath(0, title))));

  cluster_.StartOrigin(1);
  EXPECT_TRUE(WaitUntil([&] { return IsRepaired(title); }));
}

TEST_F(ReplicaRepairTest, CorrectsDamagedBlockChecksumsWithoutAnotherOrigin) {
  const TestTitle title = cluster_.AddTitle("film");
  cluster_.origins.erase(1);
  OverwriteBytes(GetBlockChecksumPath(cluster_.GetMediaPath(0, title)), 30);
  EXPECT_TRUE(WaitUntil([&] {
    const auto contents =
        cluster_.origins.at(0).titles->FindFile(title.version, "0.ts")->ReadContents();
    return contents && *contents == title.media;
  }));
}

TEST_F(ReplicaRepairTest, WritesBlockChecksumsAndThePublicationLogOverDirectories) {
  const TestTitle title = cluster_.AddTitle("film");
  cluster_.origins.erase(0);
  const std::vector paths{GetBlockChecksumPath(cluster_.GetMediaPath(0, title)),
                          cluster_.config.origins[0].data_directory / "publications"};
  std::ranges::for_each(paths, ReplaceWithDirectory);
  cluster_.StartOrigin(0);
  for (const fs::path& path : paths)
    EXPECT_TRUE(WaitUntil([&] { return is_regular_file(path); })) << path;
}

TEST_F(ReplicaRepairTest, AControllerReplacesItsDamagedFiles) {
  const TestTitle title = cluster_.AddTitle("film");
  const auto get_path = [&](const char* name) {
    return cluster_.GetFilePath(cluster_.config.controllers[1], title, name);
  };
  OverwriteSilently(get_path("en.vtt"), 0);
  EXPECT_EQ(cluster_.controllers.at(1).titles->ReadTitleFile(title.version, "en.vtt").value(),
            "WEBVTT");

  const auto placed = cluster_.registry().FindById("film");
  const Bytes size = placed->title->renditions()[0].size();
  resize_file(get_path("title.catalog"), 0);
  EXPECT_EQ(placed->title->renditions()[0].size(), size);
  EXPECT_TRUE(WaitUntil([&] { return file_size(get_path("title.catalog")) > 0; }));
}

}  // namespace
}  // namespace wavelength
