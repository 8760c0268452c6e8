#include "admission/replanning/stream_scan.h"

#include <gtest/gtest.h>

#include "tests/admission/test_network.h"

namespace wavelength {
namespace {

constexpr size_t kStreamCount = 100;
constexpr size_t kMaxUnflaggedCount = 10;

class StreamScanTest : public testing::Test {
 protected:
  StreamScanTest() {
    const auto title = std::make_shared<PlacedTitle>(PlacedTitle{GetTestTitles().front()});
    for (StreamId id = 1; id <= kStreamCount; ++id) {
      table_.Insert({.id = id, .title = title, .ladder = title->title->renditions()});
      table_.GetEntry(id).has_path = true;
    }
  }

  // Clears the flags of the visited streams, except that of `flagged_id`.
  std::set<StreamId> RunPass(StreamId flagged_id = 0) {
    std::set<StreamId> ids;
    const auto visit = [&](StreamTableEntry& entry, uint8_t& flag) {
      ids.insert(entry.stream->id);
      flag = entry.stream->id == flagged_id ? 1 : 0;
      return true;
    };
    scan_.VisitFlaggedEntries(table_, now_ += 500ms, visit, kMaxUnflaggedCount);
    return ids;
  }

  Ledger ledger_{AdmissionConfig()};
  StreamTable table_{ledger_, [](const PlannedStream&, int) {}};
  StreamScan scan_;
  LedgerTime now_{};
};

TEST_F(StreamScanTest, VisitsFlaggedStreamsInEachPassAndTheOthersInTurn) {
  ASSERT_EQ(RunPass(/*flagged_id=*/57).size(), kStreamCount);
  std::set<StreamId> visited_ids;
  for (size_t pass = 0; pass < kStreamCount / kMaxUnflaggedCount; ++pass) {
    std::set<StreamId> ids = RunPass(/*flagged_id=*/57);
    EXPECT_TRUE(ids.contains(57));
    EXPECT_LE(ids.size(), kMaxUnflaggedCount + 2);
    visited_ids.merge(ids);
  }
  EXPECT_EQ(visited_ids.size(), kStreamCount);
}

TEST_F(StreamScanTest, FlagFollowsAStreamThatAnEraseMoves) {
  RunPass(/*flagged_id=*/kStreamCount);
  table_.Erase(50);
  EXPECT_TRUE(RunPass().contains(kStreamCount));
  EXPECT_FALSE(RunPass().contains(kStreamCount));
}

TEST_F(StreamScanTest, NewReservationSetsTheFlag) {
  RunPass();
  table_.RestoreReservation(90, {});
  table_.GetEntry(90).has_path = true;
  EXPECT_TRUE(RunPass().contains(90));
}

}  // namespace
}  // namespace wavelength
