#include <gtest/gtest.h>

#include "replication/title_record.h"
#include "replication/title_store.h"
#include "tests/replication/test_replication_cluster.h"

namespace wavelength {
namespace {

TEST(ChangeCountTest, ACountOfALostStoreSkipsNoChangeOfTheNewOne) {
  TestReplicationCluster cluster(/*origin_count=*/0);
  const auto open_store = [&] { return TitleStore(EtcdClient(cluster.GetEndpoints())); };
  open_store().UpdateRecord("former", AdvanceRevision).value();
  const uint64_t lost_count = open_store().ReadChanges(std::nullopt)->change_count;
  LoseStore(cluster);
  open_store().UpdateRecords({"first", "second"}, AdvanceRevision).value();
  EXPECT_EQ(open_store().ReadChanges(lost_count)->records.size(), 2);
}

}  // namespace
}  // namespace wavelength
