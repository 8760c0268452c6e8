#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "replication/title_record.h"

namespace wavelength {
namespace {

constexpr uint64_t kFormerVersion = 7;
constexpr uint64_t kNewVersion = 8;

pb::TitleRecord MakeRecord(uint64_t revision, uint64_t version, bool is_taken_down) {
  pb::TitleRecord record;
  record.set_title_id("film");
  record.set_current_version(version);
  record.set_revision(revision);
  record.set_is_taken_down(is_taken_down);
  return record;
}

pb::TitleRecord RestoreRecord(const pb::TitleRecord& recovered) {
  pb::TitleRecord record;
  AdoptRecoveredRecord(record, recovered);
  return record;
}

// Restored at revision 100, and then taken down.
pb::TitleRecord MakeMarkedRecord() {
  pb::TitleRecord record = RestoreRecord(MakeRecord(100, kFormerVersion, false));
  SetTakedownMark(record, true);
  return record;
}

uint64_t GetSettingRevision(const pb::TitleRecord& record, const pb::TitleRecord& recovered) {
  RecoveredTakedowns takedowns;
  AddRecoveredTakedown(record, recovered, takedowns);
  return takedowns.at("film").setting_revision;
}

TEST(RepeatedTakedownTest, ALateReplacementOrRemovalIsAdoptedAndKeepsTheMark) {
  for (const uint64_t version : {kNewVersion, uint64_t{0}}) {
    for (const bool is_taken_down : {false, true}) {
      pb::TitleRecord record = MakeMarkedRecord();
      const pb::TitleRecord recovered = MakeRecord(200, version, is_taken_down);
      ASSERT_TRUE(AdoptRecoveredRecord(record, recovered));
      EXPECT_TRUE(record.is_taken_down());
      EXPECT_TRUE(IsNewerRecord(record, recovered));
      EXPECT_TRUE(IsRestoredRecord(record));
      SetTakedownMark(record, false);
      EXPECT_EQ(record.current_version(), version);
    }
  }
}

TEST(RepeatedTakedownTest, TheMarkOverridesAnEarlierBackupOfTheRestoredStore) {
  pb::TitleRecord record = MakeMarkedRecord();
  const pb::TitleRecord backup = MakeRecord(101, kFormerVersion, false);
  EXPECT_TRUE(IsNewerRecord(record, backup));
  EXPECT_FALSE(AdoptRecoveredRecord(record, backup));
  // That backup can publish the title again after a removal.
  EXPECT_LT(record.restored_revision(), backup.revision());
}

TEST(RepeatedTakedownTest, APublicationEndsTheRestoredStateWhileTheClockIsBehind) {
  pb::TitleRecord record = RestoreRecord(MakeRecord(INT64_MAX / 2, kFormerVersion, true));
  record.set_current_version(kNewVersion);
  AdvanceRevision(record);
  EXPECT_FALSE(IsRestoredRecord(record));
}

TEST(RepeatedTakedownTest, AfterASecondLossOnlyAnUndoOfTheSecondStoreOverridesTheTakedown) {
  const pb::TitleRecord marked = MakeMarkedRecord();
  pb::TitleRecord undone = marked;
  SetTakedownMark(undone, false);
  pb::TitleRecord marked_again = undone;
  SetTakedownMark(marked_again, true);
  const pb::TitleRecord record = RestoreRecord(marked);
  const uint64_t takedown_revision = GetSettingRevision({}, marked);
  EXPECT_LT(GetSettingRevision(record, MakeRecord(200, kNewVersion, false)), takedown_revision);
  EXPECT_GT(GetSettingRevision(record, undone), takedown_revision);
  EXPECT_GT(GetSettingRevision(record, marked_again), GetSettingRevision(record, undone));
}

// An expected failure: the undo advances the revision past that of the late record.
TEST(RepeatedTakedownTest, ALateRemovalIsAdoptedAfterTheUndo) {
  pb::TitleRecord record = MakeMarkedRecord();
  SetTakedownMark(record, false);
  const bool is_adopted = AdoptRecoveredRecord(record, MakeRecord(200, 0, false));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_adopted), "is_adopted");
}

}  // namespace
}  // namespace wavelength
