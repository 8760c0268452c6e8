#include <gmock/gmock.h>

#include "replication/title_record.h"
#include "replication/title_store.h"
#include "tests/replication/test_replication_cluster.h"

namespace wavelength {
namespace {

class ReplicaReportTest : public testing::Test {
 protected:
  static constexpr size_t kTitleCount = 600;

  static std::string FormatId(size_t index) { return fmt::format("title-{:03}", index); }

  // Records in which origin-0 holds a retired version.
  ReplicaReportTest() {
    cluster_.origins.clear();
    for (size_t first = 0; first < kTitleCount; first += TitleStore::kMaxUpdatedRecordCount) {
      std::set<std::string> ids;
      while (ids.size() < TitleStore::kMaxUpdatedRecordCount)
        ids.insert(FormatId(first + ids.size()));
      store_
          .UpdateRecords(ids,
                         [&](pb::TitleRecord& record) {
                           pb::VersionRecord& version = *record.add_versions();
                           version.mutable_manifest()->set_version(++version_count_);
                           version.add_origins("origin-0");
                         })
          .value();
    }
  }

  uint64_t ReadStoreRevision() const {
    return RunBlocking(etcd_.ReadPage({{"none"}}))->store_revision;
  }

  TestReplicationCluster cluster_{1};
  const EtcdClient etcd_{cluster_.GetEndpoints()};
  const TitleStore store_{etcd_};
  uint64_t version_count_ = 0;
};

TEST_F(ReplicaReportTest, AnEmptyOriginLeavesManyRecordsInEachTransaction) {
  const uint64_t first_revision = ReadStoreRevision();
  cluster_.StartOrigin(0);
  ASSERT_TRUE(WaitUntil(
      [&] {
        return std::ranges::all_of(store_.ReadChanges(std::nullopt).value().records,
                                   [](const auto& record) { return record.versions().empty(); });
      },
      120s));
  EXPECT_LT(ReadStoreRevision() - first_revision, kTitleCount / 4);
}

TEST_F(ReplicaReportTest, AnUpdateSeesRecordsThatAreFarApart) {
  const std::set<std::string> ids{FormatId(0), FormatId(300), FormatId(599), "unknown"};
  store_.UpdateRecords(ids, AdvanceRevision).value();
  for (const std::string& id : ids) {
    const pb::TitleRecord record = store_.ReadRecord(id).value();
    EXPECT_NE(record.revision(), 0) << id;
    EXPECT_EQ(record.versions_size(), id != "unknown") << id;
  }
}

}  // namespace
}  // namespace wavelength
