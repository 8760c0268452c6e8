#include "store/value_checksum.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <fstream>

#include "net/tcp.h"
#include "store/shard_log.h"
#include "tests/store/test_store.h"

namespace wavelength {
namespace {

constexpr std::string_view kLeaderName = "the name in the batch";

// Flips a bit of kLeaderName in place.
void DamageDatabase(const StoreConfig& store) {
  const std::filesystem::path path = GetEtcdDirectory(store) / "member/snap/db";
  const Result<std::string> database = ReadFile(path);
  if (!database) return;  // Its supervisor is replacing it.
  const std::string& contents = *database;
  std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
  for (size_t offset = contents.find(kLeaderName); offset != std::string::npos;
       offset = contents.find(kLeaderName, offset + 1)) {
    file.seekp(static_cast<std::streamoff>(offset)).put(kLeaderName[0] ^ 1);
  }
}

// Until the first member has damage in the first value of `keys`, which contains kLeaderName.
bool WaitUntilDamaged(const TestStore& store, const EtcdKeyRange& keys) {
  const EtcdClient writer(store.GetEndpoints());
  const EtcdClient member({{store.GetEndpoints().urls[0]}});
  // etcd serves a recent value from memory until a later write is in the file.
  return WaitUntil(
      [&] {
        std::ignore = RunBlocking(writer.CommitTransaction({.puts = {{"/later", "value"}}}));
        DamageDatabase(store.config.stores[0]);
        const auto page = RunBlocking(member.ReadPage({.keys = keys, .is_local = true}));
        return page && !page->entries.empty() &&
               page->entries[0].value.find(kLeaderName) == std::string::npos;
      },
      60s);
}

class ValueChecksumTest : public testing::Test {
 protected:
  void PutEntry(const EtcdEntry& entry) const {
    ASSERT_TRUE(WaitUntil(
        [&] { return RunBlocking(etcd.CommitTransaction({.puts = {entry}})).has_value(); }, 60s));
  }

  const TestStore store{3};
  const EtcdClient etcd{store.GetEndpoints()};
};

TEST_F(ValueChecksumTest, BatchThatIsOverwrittenUnderARunningMemberComesFromAnother) {
  auto batch = std::make_shared<pb::LogBatch>();
  batch->set_sequence(1);
  batch->set_leader(std::string(kLeaderName));
  ShardLog writer(etcd, 0);
  ASSERT_TRUE(WaitUntil([&] { return RunBlocking(writer.Append(batch)).has_value(); }, 60s));
  ASSERT_TRUE(WaitUntilDamaged(store, EtcdKeyRange::FromPrefix("/wavelength/log/")));

  Result<LogPage> page;
  // A new client asks the first member first.
  ASSERT_TRUE(WaitUntil(
      [&] {
        ShardLog reader(EtcdClient(store.GetEndpoints()), 0);
        return (page = RunBlocking(reader.Read(1))).has_value();
      },
      60s));
  ASSERT_EQ(page->batches.size(), 1);
  EXPECT_EQ(page->batches[0]->SerializeAsString(), batch->SerializeAsString());
}

TEST_F(ValueChecksumTest, MessageThatAnOlderReleaseHasChangedIsRead) {
  pb::LogBatch message;
  ASSERT_TRUE(message.ParseFromString(AppendChecksum("/key", "")));
  message.set_leader("changed");
  ASSERT_FALSE(MatchesChecksum("/key", message.SerializeAsString()));
  PutEntry({"/key", message.SerializeAsString()});
  Result<EtcdPage> page;
  ASSERT_TRUE(
      WaitUntil([&] { return (page = RunBlocking(etcd.ReadPage({{"/key"}}))).has_value(); }, 60s));
  message.DiscardUnknownFields();
  EXPECT_EQ(page->entries.at(0).value, message.SerializeAsString());
}

TEST_F(ValueChecksumTest, SilentMemberDoesNotDelayTheReadOfAnOutdatedChecksum) {
  constexpr Duration kTimeout = 40s;
  pb::LogBatch message;
  ASSERT_TRUE(message.ParseFromString(AppendChecksum("/key", "")));
  message.set_leader("changed");
  PutEntry({"/key", message.SerializeAsString()});
  const auto silent_member = TcpServer::Start(
      {}, [](StreamSocket /*socket*/, std::string) -> Task<> { co_await SleepFor(1h); });
  EtcdEndpoints endpoints = store.GetEndpoints();
  endpoints.urls.insert(endpoints.urls.begin(), "http://" + silent_member.value()->address());
  const EtcdClient reader(endpoints);
  ASSERT_TRUE(
      WaitUntil([&] { return RunBlocking(reader.ReadPage({{"/other"}})).has_value(); }, 60s));
  const Instant start = ReadClock();
  EXPECT_TRUE(RunBlocking(reader.ReadPage({.keys = {"/key"}, .timeout = kTimeout})));
  EXPECT_LT(ReadClock() - start, kTimeout / 2);
}

TEST_F(ValueChecksumTest, PlainValueThatIsOverwrittenUnderARunningMemberComesFromTheMajority) {
  PutEntry({"/plain", std::string(kLeaderName)});
  ASSERT_TRUE(WaitUntilDamaged(store, {"/plain"}));
  Result<EtcdPage> page;
  // A new client asks the first member first.
  ASSERT_TRUE(WaitUntil(
      [&] {
        const EtcdClient reader(store.GetEndpoints());
        return (page = RunBlocking(reader.ReadPage({{"/plain"}}))).has_value();
      },
      60s));
  EXPECT_EQ(page->entries.at(0).value, kLeaderName);
}

TEST_F(ValueChecksumTest, PlainValueIsReadIfTheOtherEndpointsAreOutdated) {
  PutEntry({"/plain", "value"});
  EtcdEndpoints endpoints = store.GetEndpoints();
  // The supervisors' ports do not speak gRPC.
  for (const int index : {1, 2}) {
    const StoreConfig& member = store.config.stores[index];
    endpoints.urls[index] = FormatEtcdUrl(store.config, member, member.http_port);
  }
  const EtcdClient reader(endpoints);
  EXPECT_TRUE(
      WaitUntil([&] { return RunBlocking(reader.ReadPage({{"/plain"}})).has_value(); }, 60s));
}

TEST_F(ValueChecksumTest, MembersThatWereSilentDoNotDelayTheNextPlainValue) {
  constexpr Duration kTimeout = 40s;
  for (const char* key : {"/first", "/second"}) PutEntry({key, "value"});
  const auto silent_member = TcpServer::Start(
      {}, [](StreamSocket /*socket*/, std::string) -> Task<> { co_await SleepFor(1h); });
  EtcdEndpoints endpoints = store.GetEndpoints();
  for (const int index : {1, 2})
    endpoints.urls[index] = "http://" + silent_member.value()->address();
  const EtcdClient reader(endpoints);
  ASSERT_TRUE(
      WaitUntil([&] { return RunBlocking(reader.ReadPage({{"/first"}})).has_value(); }, 60s));
  const Instant start = ReadClock();
  EXPECT_TRUE(RunBlocking(reader.ReadPage({.keys = {"/second"}, .timeout = kTimeout})));
  EXPECT_LT(ReadClock() - start, kTimeout / 2);
}

TEST(SingleMemberTest, DamagedBatchIsNotServed) {
  const TestStore store;
  auto batch = std::make_shared<pb::LogBatch>();
  batch->set_sequence(1);
  batch->set_leader(std::string(kLeaderName));
  ShardLog log(EtcdClient(store.GetEndpoints()), 0);
  ASSERT_TRUE(WaitUntil([&] { return RunBlocking(log.Append(batch)).has_value(); }, 60s));
  // etcd's next commit can overwrite the damage with an intact copy before the read.
  const auto is_read_refused = [&] {
    EXPECT_TRUE(WaitUntilDamaged(store, EtcdKeyRange::FromPrefix("/wavelength/log/")));
    const Result<LogPage> page = RunBlocking(log.Read(1));
    if (!page) return true;
    EXPECT_EQ(page->batches.at(0)->SerializeAsString(), batch->SerializeAsString());
    return false;
  };
  EXPECT_TRUE(WaitUntil(is_read_refused, 60s));
}

// A known bug: counters, and the values of release 0.2.0, have no checksum. With one member, they
// have no other copy either.
TEST(PlainValueTest, ValueThatIsOverwrittenUnderARunningMemberIsNotServed) {
  const TestStore store;
  const EtcdClient etcd(store.GetEndpoints());
  const auto put_value = [&](const char* key, std::string_view value) {
    return RunBlocking(etcd.CommitTransaction({.puts = {{key, std::string(value)}}})).has_value();
  };
  ASSERT_TRUE(WaitUntil([&] { return put_value("/plain", kLeaderName); }, 60s));
  const bool is_damage_served = WaitUntil(
      [&] {
        put_value("/later", "value");
        DamageDatabase(store.config.stores[0]);
        const auto page = RunBlocking(etcd.ReadPage({{"/plain"}}));
        return page && page->entries.at(0).value != kLeaderName;
      },
      60s);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_damage_served), "is_damage_served");
}

}  // namespace
}  // namespace wavelength
