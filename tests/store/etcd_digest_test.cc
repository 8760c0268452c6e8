#include "store/etcd_digest.h"

#include <gtest/gtest.h>

#include "store/database_comparison.h"
#include "tests/store/test_store.h"

namespace wavelength {
namespace {

class EtcdDigestTest : public testing::Test {
 protected:
  // Writes branch and overflow pages, replaced values and deletions.
  void SetUp() override {
    for (int step = 0; step < 12; ++step) {
      EtcdTransaction transaction;
      for (int index = 0; index < 100; ++index) {
        transaction.puts.push_back({fmt::format("/{}/{:x}", step % 5, step * 60 + index),
                                    std::string(index == 7 ? 20'000 : step + index, 'v')});
      }
      transaction.puts.push_back({"\xff\xff", std::to_string(step)});
      transaction.deletions.push_back(
          EtcdKeyRange::FromPrefix(fmt::format("/{}/1", (step + 1) % 5)));
      ASSERT_TRUE(RunBlocking(etcd.CommitTransaction(transaction)));
    }
    ASSERT_TRUE(RunBlocking(etcd.CommitTransaction({.puts = {{"/marked", "intact value"}}})));
    last_revision = RunBlocking(etcd.ReadPage({{"/"}})).value().store_revision;
    // This also commits the database.
    ASSERT_TRUE(RunBlocking(
        EtcdGateway(store.GetEndpoints())
            .CallMethodOnce("kv/compaction", {{"revision", 5}, {"physical", true}}, 1min)));
  }

  TestStore store;
  const EtcdClient etcd{store.GetEndpoints()};
  const std::filesystem::path directory = GetEtcdDirectory(store.config.stores[0]);
  const std::filesystem::path database_path = directory / "member/snap/db";
  EtcdRevision last_revision = 0;
};

TEST_F(EtcdDigestTest, StoppedMemberHasTheDigestsThatItHadWhileRunning) {
  std::map<EtcdRevision, EtcdDigest> digests;
  for (EtcdRevision revision = 5; revision <= last_revision; ++revision) {
    digests[revision] = ReadEtcdDigest(etcd, revision, {}).value();
  }
  EXPECT_NE(digests[last_revision], digests[last_revision - 1]);
  EXPECT_FALSE(ReadEtcdDigest(etcd, 4, {}));
  store.Stop();

  const EtcdHistory history = EtcdHistory::Load(directory).value();
  EXPECT_EQ(history.last_revision(), last_revision);
  for (const auto& [revision, digest] : digests) EXPECT_EQ(history.ComputeDigest(revision), digest);
  EXPECT_FALSE(history.ComputeDigest(4));
  EXPECT_FALSE(history.ComputeDigest(last_revision + 1));
  EXPECT_EQ(EtcdHistory::Load(directory / "absent").value().last_revision(), 0);
}

TEST_F(EtcdDigestTest, DamageChangesTheDigestOrIsAnError) {
  store.Stop();
  const auto intact_digest = EtcdHistory::Load(directory).value().ComputeDigest(last_revision);
  const std::string intact = ReadFile(database_path).value();
  const size_t value_offset = intact.find("intact value");
  // The bytes of the value, and before it those of the key and the revisions.
  for (const size_t offset : {value_offset, value_offset - 10, value_offset - 27}) {
    std::string damaged = intact;
    for (size_t copy = value_offset; copy != std::string::npos;
         copy = intact.find("intact value", copy + 1)) {
      damaged[copy - (value_offset - offset)] ^= 1;
    }
    ASSERT_TRUE(WriteFileAtomically(database_path, damaged, {.sync = false}));
    const Result<EtcdHistory> history = EtcdHistory::Load(directory);
    EXPECT_TRUE(!history || history->ComputeDigest(last_revision) != intact_digest) << offset;
  }
  ASSERT_TRUE(WriteFileAtomically(database_path, intact.substr(0, 8192), {.sync = false}));
  EXPECT_EQ(EtcdHistory::Load(directory).error().code, ErrorCode::kDataLoss);
}

// The member named "x" is damaged from `damaged_revision` on. Each has the last 10 revisions.
DatabaseVerdict JudgeFirstMember(const std::vector<StoreMemberState>& members,
                                 EtcdRevision damaged_revision) {
  const auto read_digest = [&](const StoreMemberState& member, EtcdRevision revision) {
    std::optional<EtcdDigest> digest;
    if (revision <= member.revision && revision + 10 > member.revision) {
      digest = revision + (member.name == "x" && revision >= damaged_revision ? 1000 : 0);
    }
    return digest;
  };
  return CompareDatabases(members[0], std::span(members).subspan(1), read_digest).value();
}

TEST(DatabaseComparisonTest, OnlyTheDamagedMemberIsOutvoted) {
  for (const EtcdRevision revision : {18, 20, 22, 25}) {
    const StoreMemberState damaged{.name = "x", .revision = revision};
    const StoreMemberState first{.name = "a", .revision = 21};
    const StoreMemberState second{.name = "b", .revision = 23};
    EXPECT_EQ(JudgeFirstMember({damaged, first, second}, 5), DatabaseVerdict::kDamaged);
    EXPECT_EQ(JudgeFirstMember({first, damaged, second}, 5), DatabaseVerdict::kConflicting);
    EXPECT_EQ(JudgeFirstMember({damaged, first, second}, 99), DatabaseVerdict::kConsistent);
    StoreMemberState failing = damaged;
    failing.is_failing = true;
    EXPECT_EQ(JudgeFirstMember({first, failing, second}, 5), DatabaseVerdict::kConsistent);
  }
}

TEST(DatabaseComparisonTest, WitnessWithoutTheDamagedRevisionDecidesNothing) {
  const StoreMemberState damaged{.name = "x", .revision = 25};
  const StoreMemberState intact{.name = "a", .revision = 25};
  for (const EtcdRevision revision : {0, 3, 20}) {
    const StoreMemberState witness{.name = "b", .revision = revision};
    EXPECT_EQ(JudgeFirstMember({damaged, intact, witness}, 22), DatabaseVerdict::kConflicting);
    EXPECT_EQ(JudgeFirstMember({intact, damaged, witness}, 22), DatabaseVerdict::kConflicting);
  }
}

TEST(StartPolicyTest, MemberWithoutDataYieldsToAnIntactOne) {
  const StoreMemberState empty{"a", {}, true};
  const StoreMemberState leader{"b", {2, 9}, true};
  StoreMemberState stopped{"c", {2, 8}};
  EXPECT_TRUE(MustYieldToStoppedMember(empty, std::array{leader, stopped}));
  EXPECT_FALSE(MustYieldToStoppedMember(leader, std::array{empty, stopped}));
  stopped.is_failing = true;
  EXPECT_FALSE(MustYieldToStoppedMember(empty, std::array{leader, stopped}));
}

}  // namespace
}  // namespace wavelength
