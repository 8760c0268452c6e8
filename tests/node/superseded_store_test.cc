#include <gtest/gtest.h>

#include "node/core/controller_session.h"

namespace wavelength {
namespace {

constexpr int64_t kUnknownTime = 0;
constexpr int64_t kOldTime = 100;
constexpr int64_t kNewTime = 200;

class SupersededStoreTest : public testing::Test {
 protected:
  // Each store has a connection of its own.
  bool AcceptCommand(int64_t creation_time_us, bool is_restored, uint64_t epoch, uint32_t shard = 0,
                     int64_t replaced_time_us = 0) {
    pb::NodeCommand command;
    command.set_shard(shard);
    command.set_epoch(epoch);
    command.mutable_store()->set_creation_time_us(creation_time_us);
    command.mutable_store()->set_is_restored(is_restored);
    if (replaced_time_us != 0) command.mutable_store()->add_replaced_times_us(replaced_time_us);
    return session_.AcceptCommand(creation_time_us + 1, command, Instant(1s));
  }

  ControllerSession session_{{}, {}, [](auto, const auto&) {}};
};

TEST_F(SupersededStoreTest, RestoredStoreFencesAnOlderOneInEveryShard) {
  EXPECT_TRUE(AcceptCommand(kNewTime, true, 1));
  EXPECT_FALSE(AcceptCommand(kOldTime, true, 9));
  EXPECT_FALSE(AcceptCommand(kOldTime, false, 9, /*shard=*/1));
  EXPECT_TRUE(AcceptCommand(kNewTime, true, 1));
}

TEST_F(SupersededStoreTest, NodeThatMetTheOlderStoreFirstForgetsItsEpochs) {
  for (const uint32_t shard : {0, 1}) EXPECT_TRUE(AcceptCommand(kOldTime, true, 9, shard));
  for (const uint32_t shard : {0, 1}) EXPECT_TRUE(AcceptCommand(kNewTime, true, 1, shard));
  EXPECT_FALSE(AcceptCommand(kOldTime, true, 9));
}

TEST_F(SupersededStoreTest, StoreThatHasReplacedALaterOneFencesItAndForgetsItsEpochs) {
  EXPECT_TRUE(AcceptCommand(kNewTime, true, 9));
  EXPECT_TRUE(AcceptCommand(kOldTime, true, 1, /*shard=*/0, /*replaced_time_us=*/kNewTime));
  EXPECT_FALSE(AcceptCommand(kNewTime, true, 9));
}

TEST_F(SupersededStoreTest, SecondRestoreAddsAReplacedStoreThatALaggingControllerDoesNotErase) {
  EXPECT_TRUE(AcceptCommand(kOldTime, true, 5));
  EXPECT_FALSE(AcceptCommand(kOldTime, true, 4, /*shard=*/0, /*replaced_time_us=*/kNewTime));
  EXPECT_TRUE(AcceptCommand(kOldTime, true, 1, /*shard=*/1));
  EXPECT_FALSE(AcceptCommand(kNewTime, true, 9));
}

TEST_F(SupersededStoreTest, EmptyStoreWithoutARestoreFencesNothing) {
  EXPECT_TRUE(AcceptCommand(kNewTime, false, 1));
  EXPECT_TRUE(AcceptCommand(kOldTime, true, 9));
  EXPECT_FALSE(AcceptCommand(kNewTime, false, 1));
}

TEST_F(SupersededStoreTest, RestoreOfALiveStoreKeepsItsEpochs) {
  EXPECT_TRUE(AcceptCommand(kNewTime, false, 5));
  EXPECT_FALSE(AcceptCommand(kNewTime, true, 4));
  EXPECT_TRUE(AcceptCommand(kNewTime, false, 6));  // This controller has not read the mark yet.
}

TEST_F(SupersededStoreTest, StoreOfUnknownCreationTimeIsFencedOnlyByEpochs) {
  EXPECT_TRUE(AcceptCommand(kUnknownTime, false, 5));
  EXPECT_FALSE(AcceptCommand(kNewTime, true, 4));
  EXPECT_TRUE(AcceptCommand(kUnknownTime, false, 6));
}

}  // namespace
}  // namespace wavelength
