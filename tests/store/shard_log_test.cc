#include "store/shard_log.h"

#include <gtest/gtest.h>

#include <future>
#include <ranges>

#include "tests/store/test_store.h"

namespace wavelength {
namespace {

Status AppendBatch(ShardLog& log, uint64_t sequence, const std::string& leader = "a") {
  auto batch = std::make_shared<pb::LogBatch>();
  batch->set_sequence(sequence);
  batch->set_leader(leader);
  return RunBlocking(log.Append(batch));
}

std::vector<uint64_t> ReadSequences(ShardLog& log, uint64_t sequence) {
  std::vector<uint64_t> sequences;
  for (bool has_more = true; has_more;) {
    const LogPage page = RunBlocking(log.Read(sequence)).value();
    has_more = page.has_more;
    for (const auto& batch : page.batches) sequence = sequences.emplace_back(batch->sequence()) + 1;
  }
  return sequences;
}

class ShardLogTest : public testing::Test {
 protected:
  TestStore store;
  ShardLog log{EtcdClient(store.GetEndpoints()), 1};
};

TEST_F(ShardLogTest, AppendsOnlyAtTheEndAndAcceptsARepetition) {
  EXPECT_EQ(AppendBatch(log, 2).error().code, ErrorCode::kConflict);
  ASSERT_TRUE(AppendBatch(log, 1));
  ASSERT_TRUE(AppendBatch(log, 2));
  EXPECT_TRUE(AppendBatch(log, 1));
  EXPECT_TRUE(AppendBatch(log, 2));
  EXPECT_EQ(AppendBatch(log, 2, "b").error().code, ErrorCode::kConflict);
  EXPECT_EQ(AppendBatch(log, 4).error().code, ErrorCode::kConflict);

  ShardLog other_shard(EtcdClient(store.GetEndpoints()), 10);
  ASSERT_TRUE(AppendBatch(other_shard, 1, "b"));
  EXPECT_EQ(ReadSequences(log, 1), (std::vector<uint64_t>{1, 2}));
}

TEST_F(ShardLogTest, ReplayStartsAtTheSnapshotWhileEarlierBatchesRemainReadable) {
  for (uint64_t sequence = 1; sequence <= 300; ++sequence) ASSERT_TRUE(AppendBatch(log, sequence));
  const auto get_first_sequence = [](Task<Result<LogPage>> read) -> uint64_t {
    const LogPage page = RunBlocking(std::move(read)).value();
    return page.batches.empty() ? 0 : page.batches.front()->sequence();
  };
  EXPECT_EQ(get_first_sequence(log.ReadForReplay(1)), 1);
  ASSERT_TRUE(RunBlocking(log.SetReplayStart(290)));
  EXPECT_EQ(get_first_sequence(log.ReadForReplay(5)), 290);
  EXPECT_EQ(get_first_sequence(log.ReadRange(5, 290)), 5);

  ASSERT_TRUE(RunBlocking(log.TrimBefore(280)));
  EXPECT_EQ(get_first_sequence(log.ReadRange(5, 290)), 280);
  EXPECT_EQ(get_first_sequence(log.ReadRange(5, 280)), 0);
  EXPECT_GT(RunBlocking(log.etcd().ReadUsedSize()).value(), 0_B);
}

TEST_F(ShardLogTest, ReplayOfALongLogSkipsOnlyTrimmedBatches) {
  // The leader's name makes a page of about ten batches.
  for (uint64_t sequence = 1; sequence <= 150; ++sequence) {
    ASSERT_TRUE(AppendBatch(log, sequence, std::string(100'000, 'a')));
  }
  std::vector<uint64_t> sequences{0};
  const auto read_page = [&] {
    const LogPage page = RunBlocking(log.ReadForReplay(sequences.back() + 1)).value();
    for (const auto& batch : page.batches) sequences.push_back(batch->sequence());
    return page.has_more;
  };
  ASSERT_TRUE(read_page());
  ASSERT_TRUE(RunBlocking(log.TrimBefore(100)));
  while (read_page()) continue;
  ASSERT_TRUE(AppendBatch(log, 151));
  EXPECT_FALSE(read_page());

  // The prefetches may have read some of the trimmed batches.
  const auto first_retained = std::ranges::find(sequences, 100);
  EXPECT_TRUE(std::ranges::equal(std::span(first_retained, sequences.end()),
                                 std::views::iota(uint64_t{100}, uint64_t{152})));
  EXPECT_EQ(std::ranges::adjacent_find(sequences, std::greater_equal()), sequences.end());
}

TEST_F(ShardLogTest, OneOfConcurrentLeadersWins) {
  for (uint64_t sequence = 1; sequence <= 10; ++sequence) {
    auto rival = std::async(std::launch::async, [&] { return AppendBatch(log, sequence, "b"); });
    const bool has_won = AppendBatch(log, sequence, "a").has_value();
    EXPECT_NE(has_won, rival.get().has_value());
    EXPECT_EQ(RunBlocking(log.Read(sequence))->batches.at(0)->leader(), has_won ? "a" : "b");
  }
}

TEST_F(ShardLogTest, TrimmedLogStillFencesFormerLeaders) {
  for (uint64_t sequence = 1; sequence <= 300; ++sequence) ASSERT_TRUE(AppendBatch(log, sequence));
  ASSERT_TRUE(RunBlocking(log.TrimBefore(301)));
  EXPECT_EQ(ReadSequences(log, 1).size(), 300);

  ASSERT_TRUE(RunBlocking(log.TrimBefore(299)));
  EXPECT_EQ(ReadSequences(log, 1), (std::vector<uint64_t>{299, 300}));
  for (const uint64_t sequence : {1, 2, 298, 299, 300}) {
    EXPECT_EQ(AppendBatch(log, sequence, "b").error().code, ErrorCode::kConflict);
  }
  EXPECT_TRUE(AppendBatch(log, 301));
}

TEST_F(ShardLogTest, LargestBatchesSurviveARestart) {
  const std::string payload((1_MiB).count(), 'x');
  for (uint64_t sequence = 1; sequence <= 5; ++sequence)
    ASSERT_TRUE(AppendBatch(log, sequence, payload));
  store.Stop();
  EXPECT_EQ(AppendBatch(log, 6).error().code, ErrorCode::kTimeout);
  store.Start();
  EXPECT_EQ(ReadSequences(log, 1).size(), 5);
  EXPECT_TRUE(RunBlocking(log.Read(5))->batches.at(0)->leader() == payload);
}

TEST_F(ShardLogTest, FailsOverFromSilentAndDeadMembers) {
  const auto silent = TcpServer::Start({}, [](StreamSocket, std::string) -> Task<> {
                        co_await SleepFor(1h);
                      }).value();
  const std::string dead_url = "http://" + store.config.stores[0].FormatAddress(23099);
  ShardLog degraded_log(
      EtcdClient({{"http://" + silent->address(), dead_url, store.GetEndpoints().urls[0]}}), 1);
  EXPECT_TRUE(AppendBatch(degraded_log, 1));
  EXPECT_EQ(ReadSequences(log, 1).size(), 1);
}

TEST(EtcdGatewayTest, RepeatsASlowReadWithBackoff) {
  std::atomic<int> request_count = 0;
  const auto slow_member = TcpServer::Start({}, [&](StreamSocket, std::string) -> Task<> {
                             ++request_count;
                             co_await SleepFor(1h);
                           }).value();
  ShardLog log(EtcdClient({{"http://" + slow_member->address()}}), 1);
  EXPECT_EQ(RunBlocking(log.Read(1)).error().code, ErrorCode::kTimeout);
  EXPECT_LE(request_count, 4);
}

TEST(EtcdTransactionTest, ConflictsIfAnotherWriterAppliedOnlyItsFirstPut) {
  const TestStore store(1);
  const EtcdClient etcd(store.GetEndpoints());
  EtcdTransaction transaction{.conditions = {{.keys = {"first"}}}, .puts = {{"first", "1"}}};
  ASSERT_TRUE(RunBlocking(etcd.CommitTransaction(transaction)));
  EXPECT_TRUE(RunBlocking(etcd.CommitTransaction(transaction)));
  transaction.puts.push_back({"second", "2"});
  const Status status = RunBlocking(etcd.CommitTransaction(transaction));
  ASSERT_FALSE(status);
  EXPECT_EQ(status.error().code, ErrorCode::kConflict);
}

TEST(EtcdMaintainerTest, RecoversFromAnExceededQuota) {
  const TestStore store(1, 4_MiB);
  const EtcdClient etcd(store.GetEndpoints());
  // Distinct keys, so that the quota is exceeded even if compaction is faster than the writes.
  int key_index = 0;
  const auto put_new_key = [&] {
    const EtcdTransaction put{
        .puts = {{fmt::format("key/{}", key_index++), std::string((512_KiB).count(), 'x')}}};
    return RunBlocking(etcd.CommitTransaction(put));
  };
  ASSERT_TRUE(WaitUntil(
      [&] { return put_new_key().error().message.ends_with("database space exceeded"); }));
  const EtcdTransaction deletion{.deletions = {EtcdKeyRange::FromPrefix("key/")}};
  ASSERT_TRUE(WaitUntil([&] { return RunBlocking(etcd.CommitTransaction(deletion)).has_value(); }));
  EXPECT_TRUE(WaitUntil([&] { return put_new_key().has_value(); }));
}

}  // namespace
}  // namespace wavelength
