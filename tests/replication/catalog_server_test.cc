#include <gmock/gmock.h>

#include "replication/catalog_client.h"
#include "replication/title_store.h"
#include "tests/replication/test_replication_cluster.h"

namespace wavelength {
namespace {

using testing::ElementsAre;

// The client is that of origin-1, which is stopped.
class CatalogServerTest : public testing::Test {
 protected:
  CatalogServerTest() { cluster_.origins.erase(1); }

  pb::CatalogUpdate ReadCatalog() { return client_.ReadUpdate({}).value(); }

  TestReplicationCluster cluster_{2};
  std::unique_ptr<ReplicationContext> context_ = [this] {
    OriginConfig origin = cluster_.config.origins[1];
    origin.data_directory += "-client";
    return ReplicationContext::Create(cluster_.config, origin).value();
  }();
  CatalogClient client_{*context_, "origin-1"};
};

TEST_F(CatalogServerTest, AReportChangesOnlyTheEntriesOfItsOrigin) {
  cluster_.StartOrigin(1);
  const TestTitle title = cluster_.AddTitle("film");
  cluster_.origins.erase(1);
  ASSERT_TRUE(WaitUntil([&] {
    return std::ranges::count(ReadCatalog().origins(), "origin-0", &pb::OriginAddress::name) > 0;
  }));
  pb::ReplicaReport report;
  (*report.mutable_replicas_by_version())[title.version].set_is_damaged(true);
  report.mutable_recovered_record()->set_revision(UINT64_MAX);
  for (const char* title_id : {"film", "unpublished"}) {
    report.set_title_id(title_id);
    report.mutable_recovered_record()->set_title_id(title_id);
    client_.ReportReplicas({&report, 1}).value();
  }

  const pb::CatalogUpdate catalog = ReadCatalog();
  ASSERT_EQ(catalog.records_size(), 1);
  EXPECT_EQ(catalog.records(0).current_version(), title.version);
  EXPECT_THAT(catalog.records(0).versions(0).origins(), ElementsAre("origin-0"));
  EXPECT_THAT(catalog.records(0).versions(0).damaged_origins(), ElementsAre("origin-1"));
}

TEST_F(CatalogServerTest, AnOriginRegistersOnlyUnderItsOwnName) {
  pb::OriginAddress address;
  address.set_name("origin-0");
  address.set_site("west");
  client_.RegisterOrigin(address).value();
  const pb::CatalogUpdate catalog = ReadCatalog();
  ASSERT_FALSE(catalog.origins().empty());
  for (const pb::OriginAddress& origin : catalog.origins())
    EXPECT_EQ(origin.site() == "west", origin.name() == "origin-1");
}

TEST_F(CatalogServerTest, TheNextReadHasAChangeBetweenTwoPages) {
  constexpr int kTitleCount = 1200;
  const TitleStore store{EtcdClient(cluster_.GetEndpoints())};
  std::set<std::string> title_ids;
  for (int index = 0; index < kTitleCount; ++index) {
    title_ids.insert(fmt::format("title-{:04}", index));
    if (title_ids.size() == TitleStore::kMaxUpdatedRecordCount)
      store.UpdateRecords(std::exchange(title_ids, {}), AdvanceRevision).value();
  }
  const auto read_page = [&](const pb::CatalogQuery& query) {
    if (!query.first_title_id().empty()) store.UpdateRecord("title-0000", AdvanceRevision).value();
    return client_.ReadUpdate(query);
  };
  const pb::CatalogUpdate catalog = ReadAllPages(read_page, std::nullopt).value();
  EXPECT_EQ(catalog.records_size(), kTitleCount);
  EXPECT_THAT(ReadAllPages(read_page, catalog.change_count())->records(),
              ElementsAre(testing::Property(&pb::TitleRecord::title_id, "title-0000")));
}

}  // namespace
}  // namespace wavelength
