#include "store/start_policy.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "store/etcd_json.h"
#include "tests/store/test_store.h"

namespace wavelength {
namespace {

bool MayStart(std::vector<StoreMemberState> members, size_t index) {
  std::swap(members[0], members[index]);
  return MayStartWithoutQuorum(members[0], std::span(members).subspan(1));
}

TEST(StartPolicyTest, AllMembersOfANewClusterStart) {
  EXPECT_TRUE(MayStart({{"a"}, {"b"}, {"c"}}, 0));
  EXPECT_TRUE(MayStart({{"a"}, {"b", {1, 3}, true}, {"c", {1, 3}, true}}, 0));
}

TEST(StartPolicyTest, EmptyDisksDoNotStartASecondCluster) {
  EXPECT_FALSE(MayStart({{"a"}, {"b"}, {"c", {2, 9}}}, 1));
}

TEST(StartPolicyTest, AnotherMemberReplacesOneThatCannotStart) {
  EXPECT_FALSE(MayStart({{"a", {2, 7}}, {"b", {2, 8}, true}, {"c", {2, 9}}}, 0));
  EXPECT_TRUE(MayStart({{"a", {2, 7}}, {"b", {2, 8}, true}, {"c", {2, 9}, false, true}}, 0));
}

RC_GTEST_PROP(StartPolicyTest, StartsABareQuorumWithTheMostAdvancedLog, ()) {
  std::vector<StoreMemberState> members(*rc::gen::element(1, 3, 5));
  const size_t running_count = *rc::gen::inRange<size_t>(0, members.size() / 2 + 1);
  for (size_t index = 0; index < members.size(); ++index) {
    members[index] = {std::to_string(index),
                      {*rc::gen::inRange<uint64_t>(2, 5), *rc::gen::inRange<uint64_t>(4, 9)},
                      index < running_count};
  }
  for (size_t index = 0; index < members.size(); ++index) {
    members[index].is_running |= MayStart(members, index);
  }
  const RaftPosition most_advanced =
      std::ranges::max(members, {}, &StoreMemberState::position).position;
  const size_t quorum_size = members.size() / 2 + 1;
  std::erase_if(members, [](const StoreMemberState& member) { return !member.is_running; });
  RC_ASSERT(members.size() == quorum_size);
  RC_ASSERT(std::ranges::count(members, most_advanced, &StoreMemberState::position) > 0);
}

TEST(EtcdWalTest, ReadsThePositionThatEtcdReported) {
  TestStore store;
  const EtcdClient etcd(store.GetEndpoints());
  for (size_t size = 0; size < 9; ++size) {  // Covers each amount of padding.
    ASSERT_TRUE(RunBlocking(etcd.CommitTransaction({.puts = {{"key", std::string(size, 'x')}}})));
  }
  const auto status =
      RunBlocking(EtcdGateway(store.GetEndpoints()).CallMethod("maintenance/status", {})).value();
  store.Stop();
  const RaftPosition position = ReadLastRaftPosition(GetEtcdDirectory(store.config.stores[0]));
  EXPECT_EQ(position.term, etcd_json::GetInteger(status, "raftTerm"));
  EXPECT_EQ(position.index, etcd_json::GetInteger(status, "raftIndex"));
  EXPECT_EQ(ReadLastRaftPosition(store.directory.path() / "absent"), RaftPosition());
}

}  // namespace
}  // namespace wavelength
