#include <gtest/gtest.h>

#include "replication/title_record.h"

namespace wavelength {
namespace {

pb::TitleRecord MakeRecord(uint64_t revision, bool is_taken_down) {
  pb::TitleRecord record;
  record.set_title_id("film");
  record.set_current_version(7);
  record.set_revision(revision);
  record.set_is_taken_down(is_taken_down);
  return record;
}

pb::TitleRecord MakeRestoredRecord(uint64_t revision, bool is_taken_down) {
  pb::TitleRecord record;
  AdoptRecoveredRecord(record, MakeRecord(revision, is_taken_down));
  return record;
}

std::optional<bool> FindState(const pb::TitleRecord& record, const pb::TitleRecord& recovered) {
  RecoveredTakedowns takedowns;
  AddRecoveredTakedown(record, recovered, takedowns);
  if (takedowns.empty()) return std::nullopt;
  return takedowns.at("film").is_taken_down;
}

TEST(RecoveredTakedownTest, ARestoredTitleIsRemovedAndKeepsItsMark) {
  const pb::TitleRecord record = MakeRestoredRecord(100, true);
  EXPECT_EQ(record.current_version(), 0);
  EXPECT_TRUE(record.is_taken_down());
}

TEST(RecoveredTakedownTest, AMarkCountsUnlessALaterRecordWasRestored) {
  EXPECT_EQ(FindState({}, MakeRecord(100, true)), true);
  EXPECT_EQ(FindState(MakeRestoredRecord(50, false), MakeRecord(100, true)), true);
  EXPECT_EQ(FindState(MakeRestoredRecord(200, false), MakeRecord(100, true)), std::nullopt);
}

TEST(RecoveredTakedownTest, AnUndoCountsOnlyIfItsRecordReplacesTheRestoredOne) {
  pb::TitleRecord record = MakeRestoredRecord(100, true);
  EXPECT_EQ(FindState(record, MakeRecord(200, false)), false);
  EXPECT_EQ(FindState(record, MakeRecord(100, false)), std::nullopt);
  record.set_revision(150);
  EXPECT_EQ(FindState(record, MakeRecord(200, false)), std::nullopt);
}

TEST(RecoveredTakedownTest, AChangedMarkOfARemovedTitleDoesNotHideALateOriginsRecord) {
  pb::TitleRecord record = MakeRestoredRecord(100, true);
  SetTakedownMark(record, false);
  EXPECT_TRUE(IsNewerRecord(record, MakeRecord(100, true)));
  EXPECT_TRUE(AdoptRecoveredRecord(record, MakeRecord(200, false)));
  SetTakedownMark(record, true);
  EXPECT_TRUE(IsRestoredRecord(record));
  EXPECT_TRUE(IsNewerRecord(record, MakeRecord(200, false)));
  SetTakedownMark(record, false);
  EXPECT_FALSE(IsRestoredRecord(record));
}

}  // namespace
}  // namespace wavelength
