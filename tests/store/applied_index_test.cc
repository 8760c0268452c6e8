#include "store/applied_index.h"

#include <google/protobuf/unknown_field_set.h>
#include <gtest/gtest.h>

#include <boost/endian/conversion.hpp>

#include "store/etcd_json.h"
#include "tests/store/test_store.h"

namespace wavelength {
namespace {

class AppliedIndexTest : public testing::Test {
 protected:
  boost::json::object CallEtcd(std::string_view method, const boost::json::object& request = {}) {
    return RunBlocking(gateway.CallMethodOnce(method, request, 1min)).value();
  }

  uint64_t GetRaftIndex() {
    return etcd_json::GetInteger(CallEtcd("maintenance/status"), "raftIndex");
  }

  void Commit(const EtcdTransaction& transaction) {
    ASSERT_TRUE(WaitUntil(
        [&] { return RunBlocking(etcd.CommitTransaction(transaction)).has_value(); }, 60s));
  }

  // Adds an entry to the log that changes nothing.
  void FailTransaction() {
    EXPECT_FALSE(RunBlocking(etcd.CommitTransaction(
        {.conditions = {{{"/absent"}, 1}}, .puts = {{"/absent", "value"}}})));
  }

  std::string ReadDatabase() {
    CallEtcd("maintenance/hash");  // Commits the file.
    return ReadFile(database_path).value();
  }

  // Installs `database` in the stopped store, with another applied index if there is one.
  Status VerifyDatabase(std::string database, std::optional<uint64_t> applied_index = {}) {
    constexpr std::string_view kKey = "consistent_index";
    for (size_t offset = database.find(kKey); applied_index && offset != std::string::npos;
         offset = database.find(kKey, offset + 1)) {
      boost::endian::store_big_u64(
          reinterpret_cast<unsigned char*>(&database[offset + kKey.size()]), *applied_index);
    }
    WriteFileAtomically(database_path, database, {.sync = false}).value();
    WL_ASSIGN_OR_RETURN(const EtcdHistory history, EtcdHistory::Load(directory));
    return VerifyAppliedIndex(directory, history);
  }

  TestStore store;
  const EtcdClient etcd{store.GetEndpoints()};
  const EtcdGateway gateway{store.GetEndpoints()};
  const std::filesystem::path directory = GetEtcdDirectory(store.config.stores[0]);
  const std::filesystem::path database_path = directory / "member/snap/db";
};

TEST_F(AppliedIndexTest, RefusesAnIndexThatSkipsOrRepeatsAWrite) {
  const EtcdKeyRange log = EtcdKeyRange::FromPrefix("/log/");
  const std::vector<EtcdTransaction> writes{
      {.conditions = {{{"/first"}}}, .puts = {{"/first", "1"}}},
      {.conditions = {{log}}, .puts = {{"/log/1", "a"}}},
      {.conditions = {{{"/log/1"}, 0, true}, {{"/log/2"}}}, .puts = {{"/log/2", "b"}}},
      {.deletions = {{"/log/", "/log/2"}}},
      {.conditions = {{{"/z"}}}, .puts = {{"/z", "1"}, {"/first", "2"}}},
      {.deletions = {log}}};
  std::vector<std::string> databases;
  std::vector<uint64_t> start_indexes;  // Before each write.
  std::vector<uint64_t> end_indexes;    // Before the next one.
  for (const EtcdTransaction& write : writes) {
    start_indexes.push_back(GetRaftIndex());
    Commit(write);
    FailTransaction();
    databases.push_back(ReadDatabase());
    end_indexes.push_back(GetRaftIndex());
  }
  store.Stop();
  for (size_t step = 0; step < writes.size(); ++step) {
    SCOPED_TRACE(step);
    EXPECT_TRUE(VerifyDatabase(databases[step]));
    EXPECT_TRUE(VerifyDatabase(databases[step], end_indexes[step]));
    EXPECT_FALSE(VerifyDatabase(databases[step], start_indexes[step]));
    EXPECT_FALSE(VerifyDatabase(databases[step], 0));
    if (step + 1 == writes.size()) break;
    EXPECT_FALSE(VerifyDatabase(databases[step], end_indexes[step + 1]));
  }
}

TEST_F(AppliedIndexTest, AcceptsLeasesAndWritesThatAnAlarmHasRefused) {
  const boost::json::object put{{"key", etcd_json::EncodeBytes("/leased")}, {"lease", 7}};
  std::vector<std::pair<std::string, uint64_t>> states;
  const auto save_state = [&] { states.emplace_back(ReadDatabase(), GetRaftIndex()); };
  CallEtcd("lease/grant", {{"ID", 7}, {"TTL", 3600}});
  CallEtcd("kv/put", put);
  save_state();
  CallEtcd("lease/revoke", {{"ID", 7}});
  EXPECT_FALSE(RunBlocking(gateway.CallMethodOnce("kv/put", put, 1min)));
  save_state();
  CallEtcd("maintenance/alarm", {{"action", "ACTIVATE"}, {"alarm", "NOSPACE"}, {"memberID", 1}});
  // The supervisor clears the alarm, so this may succeed.
  std::ignore = RunBlocking(etcd.CommitTransaction({.puts = {{"/refused", "value"}}}));
  save_state();
  store.Stop();
  for (const auto& [database, index] : states) {
    EXPECT_TRUE(VerifyDatabase(database)) << index;
    EXPECT_TRUE(VerifyDatabase(database, index)) << index;
  }
}

TEST_F(AppliedIndexTest, CompactionAtADeletionIsNoDamage) {
  Commit({.puts = {{"/kept", "value"}, {"/deleted", "value"}}});
  Commit({.deletions = {{"/deleted"}}});
  const EtcdRevision revision = RunBlocking(etcd.ReadPage({{"/"}})).value().store_revision;
  const EtcdDigest digest = ReadEtcdDigest(etcd, revision, {}).value();
  CallEtcd("kv/compaction", {{"revision", revision}, {"physical", true}});
  const std::string database = ReadDatabase();
  store.Stop();
  ASSERT_TRUE(VerifyDatabase(database));
  EXPECT_EQ(EtcdHistory::Load(directory).value().ComputeDigest(revision), digest);
}

// A record of etcd's write-ahead log, whose data has an index and a term in these fields.
std::string EncodeWalRecord(int type, int index_field, RaftPosition position) {
  google::protobuf::UnknownFieldSet data;
  data.AddVarint(index_field, position.index);
  data.AddVarint(2, position.term);
  google::protobuf::UnknownFieldSet record;
  record.AddVarint(1, type);
  data.SerializeToString(record.AddLengthDelimited(3));
  std::string bytes;
  record.SerializeToString(&bytes);
  std::string header(8, '\0');
  header[0] = static_cast<char>(bytes.size());
  return header + bytes;
}

TEST(RaftPositionTest, SnapshotAfterTheLastEntryIsThePosition) {
  const TemporaryDirectory directory = TemporaryDirectory::Create().value();
  CreateDirectories(directory.path() / "member/wal").value();
  const auto read_position = [&](RaftPosition snapshot) {
    WriteFileAtomically(directory.path() / "member/wal/0000000000000000-0000000000000000.wal",
                        EncodeWalRecord(2, 3, {2, 7}) + EncodeWalRecord(5, 1, snapshot))
        .value();
    return ReadLastRaftPosition(directory.path());
  };
  EXPECT_EQ(read_position({2, 5}), (RaftPosition{2, 7}));
  EXPECT_EQ(read_position({3, 9000}), (RaftPosition{3, 9000}));
}

TEST(TrustedStartTest, CompletesNoQuorumWithoutAMoreAdvancedLog) {
  const StoreMemberState empty{"a"};
  const StoreMemberState old{"b", {2, 5}};
  StoreMemberState lagging{"c", {2, 8}};
  const StoreMemberState current{"d", {2, 9}};
  EXPECT_TRUE(CheckTrustedStart(lagging, std::array{current}, 3));
  EXPECT_TRUE(CheckTrustedStart(lagging, std::array{current, old}, 3));
  EXPECT_FALSE(CheckTrustedStart(old, std::array{current, lagging}, 3));
  EXPECT_FALSE(CheckTrustedStart(empty, std::array{lagging}, 3));
  lagging.has_conflict = true;
  EXPECT_TRUE(CheckTrustedStart(old, std::array{current, lagging}, 3));
}

}  // namespace
}  // namespace wavelength
