#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <sys/syscall.h>

#include <fstream>
#include <numeric>
#include <thread>

#include "base/file.h"
#include "controller/driver/audit/audit_archive.h"
#include "controller/driver/audit/event_query.h"
#include "controller/driver/audit/token_refusal_spool.h"

namespace {
thread_local bool fails_next_sync = false;
thread_local int sync_count = 0;
}  // namespace

// Replaces the C library's function.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int fdatasync(int descriptor) {
  ++sync_count;
  if (!std::exchange(fails_next_sync, false))
    return static_cast<int>(syscall(SYS_fdatasync, descriptor));
  errno = EIO;
  return -1;
}

namespace wavelength {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

const Duration kLogStartTime = ReadUnixTime();

// A known bug: the 401 follows this call, and a power loss drops what is not synced.
TEST(TokenRefusalSpoolTest, RefusalIsSyncedBeforeItsReply) {
  const TemporaryDirectory directory = TemporaryDirectory::Create().value();
  TokenRefusalSpool spool(directory.path());
  pb::TokenRefusalRecord refusal;
  refusal.set_count(1);
  spool.AppendRefusal(refusal);  // It creates the file.
  sync_count = 0;
  spool.AppendRefusal(refusal);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(sync_count, 0), "sync_count");
}

// Batch n is written n seconds after kLogStartTime. It has a seek of stream n % 10 + 1.
pb::LogBatch MakeAuditBatch(uint64_t sequence) {
  pb::LogBatch batch;
  batch.set_sequence(sequence);
  batch.set_unix_time_us((kLogStartTime + 1s * static_cast<int>(sequence)).count());
  batch.set_ledger_time_us(Duration(1s * static_cast<int>(sequence)).count());
  pb::StreamRecord& record = *batch.add_records()->mutable_stream();
  record.set_stream_id(sequence % 10 + 1);
  record.set_viewer(fmt::format("viewer-{}", sequence % 50));
  record.set_cause(pb::CAUSE_SEEK);
  record.mutable_reservation()->add_splices()->set_frame_index(sequence);
  return batch;
}

std::vector<uint64_t> ListSequences(const AuditArchive& archive, const BatchQuery& query = {}) {
  std::vector<uint64_t> sequences;
  const Status status = archive.VisitBatches(query, [&](const pb::LogBatch& batch) {
    sequences.push_back(batch.sequence());
    return true;
  });
  EXPECT_TRUE(status) << status.error().message;
  return sequences;
}

std::vector<uint64_t> ExpandRange(SequenceRange range) {
  std::vector<uint64_t> sequences(range.end - range.begin);
  std::iota(sequences.begin(), sequences.end(), range.begin);
  return sequences;
}

void AppendBatches(AuditArchive& archive, SequenceRange range) {
  for (const uint64_t sequence : ExpandRange(range))
    archive.Append(MakeAuditBatch(sequence)).value();
}

class AuditArchiveTest : public testing::Test {
 protected:
  // Each segment holds about 40 batches.
  AuditArchive OpenArchive() const { return {directory, {.max_size = 48_KiB}}; }

  const TemporaryDirectory parent = TemporaryDirectory::Create().value();
  const std::filesystem::path directory = parent.path() / "audit";
  const std::filesystem::path first_file = directory / "00000000000000000001.log";
};

TEST_F(AuditArchiveTest, FindsBatchesByKeyTimeAndSequenceAfterReopening) {
  AuditArchive writer = OpenArchive();
  AppendBatches(writer, {1, 151});
  AuditArchive reader = OpenArchive();
  for (const AuditArchive* archive : {&writer, &reader}) {
    EXPECT_THAT(
        ListSequences(*archive, {.key = MakeViewerKey("viewer-7"), .is_newest_first = true}),
        ElementsAre(107, 57, 7));
    EXPECT_EQ(ListSequences(*archive, {.sequences = {30, 130}}), ExpandRange({30, 130}));
    EXPECT_EQ(ListSequences(*archive, {.since = kLogStartTime + 9s, .until = kLogStartTime + 99s}),
              ExpandRange({9, 100}));
  }
}

TEST_F(AuditArchiveTest, ReportsAndFillsGaps) {
  AuditArchive archive = OpenArchive();
  AppendBatches(archive, {60, 70});
  AppendBatches(archive, {10, 20});
  EXPECT_THAT(archive.ListGaps({0, 80}),
              ElementsAre(SequenceRange{1, 10}, SequenceRange{20, 60}, SequenceRange{70, 80}));
  AppendBatches(archive, {1, 80});
  EXPECT_EQ(ListSequences(OpenArchive()), ExpandRange({1, 80}));
}

TEST_F(AuditArchiveTest, ContinuesAfterATornWrite) {
  AuditArchive archive = OpenArchive();
  AppendBatches(archive, {1, 11});
  std::filesystem::resize_file(first_file, std::filesystem::file_size(first_file) - 5);
  AuditArchive reopened = OpenArchive();
  EXPECT_EQ(ListSequences(reopened), ExpandRange({1, 10}));
  AppendBatches(reopened, {1, 20});
  EXPECT_EQ(ListSequences(OpenArchive()), ExpandRange({1, 20}));
}

TEST_F(AuditArchiveTest, NamesADamagedFile) {
  AuditArchive archive = OpenArchive();
  AppendBatches(archive, {1, 100});
  std::fstream(first_file).seekp(30).write("damage", 6);
  const Status status = archive.VisitBatches({}, [](const pb::LogBatch&) { return true; });
  EXPECT_EQ(status.error().code, ErrorCode::kDataLoss);
  EXPECT_THAT(status.error().message, testing::HasSubstr(first_file.filename().string()));
}

TEST_F(AuditArchiveTest, RebuildsAnIndexWithADamagedSummary) {
  AuditArchive archive = OpenArchive();
  AppendBatches(archive, {1, 100});
  const auto index_file = std::filesystem::path(first_file).replace_extension(".index");
  // The high bytes of both sequences, the least time, the data size and the entry count.
  for (const int offset : {15, 23, 31, 47, 55}) {
    std::fstream(index_file).seekp(offset).put(0x40);
    AuditArchive reopened = OpenArchive();
    reopened.EnforceRetention(kLogStartTime, 0s);
    EXPECT_EQ(ListSequences(reopened), ExpandRange({1, 100})) << offset;
  }
}

TEST_F(AuditArchiveTest, RebuildsAnIndexThatIsDamagedOrDeletedWhileItIsOpen) {
  AuditArchive archive = OpenArchive();
  AppendBatches(archive, {1, 100});
  const auto index_file = std::filesystem::path(first_file).replace_extension(".index");
  const auto expect_complete_answers = [&] {
    for (uint64_t viewer = 1; viewer < 50; ++viewer) {
      EXPECT_THAT(ListSequences(archive, {.key = MakeViewerKey(fmt::format("viewer-{}", viewer))}),
                  ElementsAre(viewer, viewer + 50));
    }
    EXPECT_EQ(ListSequences(archive), ExpandRange({1, 100}));
  };
  const auto size = static_cast<std::streamoff>(std::filesystem::file_size(index_file));
  for (std::streamoff offset = 0; offset + 256 <= size; offset += 256) {
    std::fstream(index_file).seekp(offset) << std::string(256, '\0');
    expect_complete_answers();
  }
  std::filesystem::remove(index_file);
  expect_complete_answers();
}

TEST_F(AuditArchiveTest, NamesADeletedFile) {
  AuditArchive archive = OpenArchive();
  AppendBatches(archive, {1, 100});
  std::filesystem::remove(first_file);
  const Status status = archive.VisitBatches({}, [](const pb::LogBatch&) { return true; });
  ASSERT_FALSE(status);
  EXPECT_THAT(status.error().message, testing::HasSubstr(first_file.filename().string()));
}

TEST_F(AuditArchiveTest, UpgradesAnIndexOfVersion1) {
  AuditArchive writer = OpenArchive();
  AppendBatches(writer, {1, 100});
  const auto index_file = std::filesystem::path(first_file).replace_extension(".index");
  const std::string current = ReadFile(index_file).value();
  std::string former = "WLINDEX1" + current.substr(8, 48);
  for (size_t offset = 72; offset < current.size(); offset += 20)
    former += current.substr(offset, 16);

  WriteFileAtomically(index_file, former).value();
  EXPECT_EQ(ListSequences(OpenArchive()), ExpandRange({1, 100}));
  WriteFileAtomically(index_file, former).value();
  EXPECT_TRUE(OpenArchive().UpgradeNextIndex());
  EXPECT_TRUE(ReadFile(index_file).value() == current);
}

TEST_F(AuditArchiveTest, BatchesThatAFailedSyncLostBecomeAGap) {
  AuditArchive archive = OpenArchive();
  AppendBatches(archive, {1, 6});
  const auto durable_size = std::filesystem::file_size(first_file);
  AppendBatches(archive, {6, 11});
  fails_next_sync = true;
  EXPECT_FALSE(archive.Sync());
  const auto size = std::filesystem::file_size(first_file);
  std::filesystem::resize_file(first_file, durable_size);
  std::filesystem::resize_file(first_file, size);

  EXPECT_FALSE(archive.Sync());
  EXPECT_THAT(archive.ListGaps({0, 11}), ElementsAre(SequenceRange{6, 11}));
  AppendBatches(archive, {6, 11});
  EXPECT_TRUE(archive.Sync());
  EXPECT_EQ(ListSequences(OpenArchive()), ExpandRange({1, 11}));
}

TEST_F(AuditArchiveTest, JumpOfOneClockDeletesNothing) {
  AuditArchive archive = OpenArchive();
  AppendBatches(archive, {1, 100});
  const Duration jump = 2 * AuditConfig().retention;
  archive.EnforceRetention(kLogStartTime + jump, 100s);
  archive.EnforceRetention(kLogStartTime + 100s, jump);
  EXPECT_EQ(ListSequences(archive), ExpandRange({1, 100}));
}

TEST_F(AuditArchiveTest, KeepsTheArchiveOfALogWithAnotherId) {
  AuditArchive writer = OpenArchive();
  AppendBatches(writer, {50, 60});
  ASSERT_TRUE(writer.SetLogId("000000000000000a"));
  AuditArchive archive = OpenArchive();
  ASSERT_TRUE(archive.SetLogId("000000000000000a"));
  EXPECT_EQ(ListSequences(archive), ExpandRange({50, 60}));
  ASSERT_TRUE(archive.SetLogId("000000000000000b"));
  AppendBatches(archive, {60, 61});
  EXPECT_THAT(ListSequences(OpenArchive()), ElementsAre(60));
  EXPECT_EQ(ListDirectory(parent.path()).value().size(), 2);
}

TEST_F(AuditArchiveTest, DetectsAReplacedLogWhoseClockIsEarlier) {
  AuditArchive archive = OpenArchive();
  AppendBatches(archive, {1, 100});
  pb::LogBatch batch = MakeAuditBatch(5);
  batch.set_unix_time_us(1);
  archive.Append(batch).value();
  EXPECT_THAT(ListSequences(archive), ElementsAre(5));
}

TEST_F(AuditArchiveTest, RetentionDeletesTheOldestBatches) {
  AuditArchive archive = OpenArchive();
  AppendBatches(archive, {1, 1000});
  archive.EnforceRetention(kLogStartTime, 0s);
  uintmax_t size = 0;
  for (const auto& file : std::filesystem::directory_iterator(directory)) size += file.file_size();
  EXPECT_THAT(size, testing::AllOf(testing::Gt(40 * 1024), testing::Le(48 * 1024)));
  EXPECT_EQ(ListSequences(archive).back(), 999);
  EXPECT_THAT(archive.ListGaps({0, 1000}), IsEmpty());

  const Duration age = AuditConfig().retention + 900s;
  archive.EnforceRetention(kLogStartTime + age, age);
  EXPECT_THAT(ListSequences(archive).front(), testing::AllOf(testing::Gt(850), testing::Le(900)));
}

TEST_F(AuditArchiveTest, ReportsARetentionThatTheSizeLimitHasShortened) {
  AuditArchive archive = OpenArchive();
  const Duration now = kLogStartTime + 1000s;
  AppendBatches(archive, {1, 1000});
  EXPECT_EQ(archive.FindShortenedRetention(now), std::nullopt);

  archive.EnforceRetention(now, 1000s);
  const Duration oldest_age = 1000s - static_cast<int64_t>(ListSequences(archive).front()) * 1s;
  EXPECT_EQ(archive.FindShortenedRetention(now), oldest_age);
  EXPECT_EQ(OpenArchive().FindShortenedRetention(now), oldest_age);

  const Duration age = AuditConfig().retention + 900s;
  archive.EnforceRetention(kLogStartTime + age, age);
  EXPECT_EQ(archive.FindShortenedRetention(kLogStartTime + age), std::nullopt);
}

TEST_F(AuditArchiveTest, KeepsTheArchiveOfAReplacedLog) {
  AuditArchive archive = OpenArchive();
  AppendBatches(archive, {1, 20});
  pb::LogBatch batch = MakeAuditBatch(1000);
  batch.set_sequence(1);
  archive.Append(batch).value();
  EXPECT_THAT(ListSequences(archive), ElementsAre(1));
  const AuditArchive old(fmt::format("{}.before-{}", directory.string(), batch.unix_time_us()), {});
  EXPECT_EQ(ListSequences(old), ExpandRange({1, 20}));
}

class CompactArchiveTest : public AuditArchiveTest {
 protected:
  // Returns the number of segments.
  static int CompactSegments(AuditArchive& archive) {
    int count = 0;
    for (; const auto segment = archive.SelectSegmentToCompact({}); ++count) {
      archive.FinishCompaction(*segment, segment->BuildCompactFile()).value();
    }
    return count;
  }

  // Writes batches 1 to 99 into plain files, and the first segment into a compact file as well.
  void WriteBothFiles() const {
    AuditArchive archive = OpenArchive();
    AppendBatches(archive, {1, 100});
    const std::string contents = archive.SelectSegmentToCompact({})->BuildCompactFile().value();
    WriteFileAtomically(compact_file, contents).value();
  }

  const std::filesystem::path compact_file = directory / "00000000000000000001.compact";
};

TEST_F(CompactArchiveTest, AnswersQueriesAsThePlainFilesDid) {
  AuditArchive archive(directory, {.max_size = 256_KiB});
  AppendBatches(archive, {1, 800});
  const auto run_queries = [](const AuditArchive& queried) {
    std::vector<std::vector<uint64_t>> results;
    for (const AuditKey key : {kEveryBatchKey, kAnyEventKey, MakeViewerKey("viewer-7"),
                               MakeStreamKey(3), MakeStreamKey(99), MakeTypeKey("stream")}) {
      for (const bool is_newest_first : {false, true}) {
        results.push_back(ListSequences(queried, {key, {}, 0s, Duration::max(), is_newest_first}));
        results.push_back(ListSequences(
            queried, {key, {33, 700}, kLogStartTime + 9s, kLogStartTime + 555s, is_newest_first}));
      }
    }
    return results;
  };
  const auto expected = run_queries(archive);
  EXPECT_GT(CompactSegments(archive), 2);
  EXPECT_FALSE(std::filesystem::exists(first_file));
  EXPECT_EQ(run_queries(archive), expected);
  AuditArchive reopened(directory, {.max_size = 256_KiB});
  EXPECT_EQ(CompactSegments(reopened), 0);
  AppendBatches(reopened, {1, 800});  // As a replay does.
  EXPECT_EQ(run_queries(reopened), expected);
}

TEST_F(CompactArchiveTest, QueryContinuesAcrossACompaction) {
  AuditArchive archive = OpenArchive();
  AppendBatches(archive, {1, 200});
  std::vector<uint64_t> sequences;
  const auto visit = [&](const pb::LogBatch& batch) {
    CompactSegments(archive);
    sequences.push_back(batch.sequence());
    return true;
  };
  archive.VisitBatches({}, visit).value();
  EXPECT_EQ(sequences, ExpandRange({1, 200}));
}

TEST_F(CompactArchiveTest, QueriesOfOtherThreadsMissNoBatchDuringCompactions) {
  AuditArchive archive(directory, {.max_size = 64_KiB});
  AppendBatches(archive, {1, 200});
  const auto run_queries = [&](const std::stop_token& stop, bool is_newest_first) {
    std::vector<uint64_t> expected{7, 57, 107, 157};
    if (is_newest_first) std::ranges::reverse(expected);
    const BatchQuery query{
        MakeViewerKey("viewer-7"), {1, 200}, 0s, Duration::max(), is_newest_first};
    do {
      ASSERT_EQ(ListSequences(archive, query), expected);
    } while (!stop.stop_requested());
  };
  const std::array threads{std::jthread(run_queries, false), std::jthread(run_queries, true)};
  EXPECT_GT(CompactSegments(archive), 2);
  AppendBatches(archive, {200, 400});
  EXPECT_GT(CompactSegments(archive), 2);
}

TEST_F(CompactArchiveTest, RestartFinishesAnInterruptedCompaction) {
  WriteBothFiles();
  const std::filesystem::path temporary_file = compact_file.string() + ".tmp-abcdef";
  WriteFileAtomically(temporary_file, "WLAUDIT2").value();
  std::filesystem::remove(std::filesystem::path(first_file).replace_extension(".index"));
  EXPECT_EQ(ListSequences(OpenArchive()), ExpandRange({1, 100}));
  EXPECT_FALSE(std::filesystem::exists(first_file));
  EXPECT_FALSE(std::filesystem::exists(temporary_file));
}

TEST_F(CompactArchiveTest, RestartKeepsThePlainFileBesideADamagedCompactOne) {
  WriteBothFiles();
  std::fstream(compact_file).seekp(300).write("damage", 6);
  AuditArchive archive = OpenArchive();
  EXPECT_TRUE(std::filesystem::exists(first_file));
  CompactSegments(archive);
  EXPECT_EQ(ListSequences(OpenArchive()), ExpandRange({1, 100}));
}

TEST_F(CompactArchiveTest, DamagedPlainFileIsReportedAndKept) {
  AuditArchive archive = OpenArchive();
  AppendBatches(archive, {1, 100});
  std::fstream(first_file).seekp(300).write("damage", 6);
  const auto segment = archive.SelectSegmentToCompact({});
  EXPECT_THAT(archive.FinishCompaction(*segment, segment->BuildCompactFile()).error().message,
              testing::HasSubstr(first_file.filename().string()));
  EXPECT_TRUE(std::filesystem::exists(first_file));
  EXPECT_NE(archive.SelectSegmentToCompact({}), segment);
  EXPECT_EQ(archive.SelectSegmentToCompact(Instant() + 1h), segment);
}

TEST_F(CompactArchiveTest, DamageOfAnyByteIsAGapOrAnErrorOrHarmless) {
  AuditArchive writer = OpenArchive();
  AppendBatches(writer, {1, 60});
  ASSERT_EQ(CompactSegments(writer), 1);
  const std::string contents = ReadFile(compact_file).value();
  for (size_t offset = 0; offset < contents.size(); ++offset) {
    std::string damaged = contents;
    damaged[offset] ^= 1;
    WriteFileAtomically(compact_file, damaged, {.sync = false}).value();
    const AuditArchive archive = OpenArchive();
    if (!archive.ListGaps({1, 60}).empty()) continue;
    std::string visited;
    const Status status = archive.VisitBatches({MakeViewerKey("viewer-7")}, [&](const auto& batch) {
      visited += batch.SerializeAsString();
      return true;
    });
    if (status) {
      ASSERT_EQ(visited,
                MakeAuditBatch(7).SerializeAsString() + MakeAuditBatch(57).SerializeAsString());
    } else {
      ASSERT_THAT(status.error().message, testing::HasSubstr(compact_file.filename().string()));
    }
  }
}

TEST_F(CompactArchiveTest, CompactionOfAReplacedLogIsDiscarded) {
  AuditArchive archive = OpenArchive();
  archive.SetLogId("0000000000000001").value();
  AppendBatches(archive, {1, 100});
  const auto segment = archive.SelectSegmentToCompact({});
  const Result<std::string> contents = segment->BuildCompactFile();
  archive.SetLogId("0000000000000002").value();
  AppendBatches(archive, {1, 5});
  archive.FinishCompaction(*segment, contents).value();
  EXPECT_EQ(ListSequences(OpenArchive()), ExpandRange({1, 5}));
}

TEST_F(CompactArchiveTest, RetentionToleratesThePlainSegmentsOfAFetch) {
  AuditArchive archive = OpenArchive();
  for (uint64_t sequence = 1; !archive.ExceedsMaxSize(); ++sequence) {
    AppendBatches(archive, {sequence, sequence + 1});
  }
  archive.EnforceRetention(kLogStartTime, 0s, /*awaits_compaction=*/true).value();
  EXPECT_EQ(archive.GetFirstRetainedSequence(), 1);
  archive.EnforceRetention(kLogStartTime, 0s).value();
  EXPECT_GT(archive.GetFirstRetainedSequence(), 1);
}

TEST_F(CompactArchiveTest, RetentionCountsAndDeletesCompactFiles) {
  AuditArchive archive = OpenArchive();
  AppendBatches(archive, {1, 500});
  CompactSegments(archive);
  archive.EnforceRetention(kLogStartTime, 0s).value();
  EXPECT_EQ(archive.GetFirstRetainedSequence(), 1);
  archive.EnforceRetention(kLogStartTime + 1000 * 24h, 1000 * 24h).value();
  EXPECT_FALSE(std::filesystem::exists(compact_file));
}

TEST_F(AuditArchiveTest, EventsHaveThePreviousReservation) {
  AuditArchive archive = OpenArchive();
  AppendBatches(archive, {1, 100});
  const TitleRegistry titles;
  const EventQuery query{.stream_id = 4, .after = EventPosition{53, 0}, .limit = 1};
  const boost::json::value events = FindEvents(archive, EventFormatter(titles), query).value();
  EXPECT_EQ(events.at_pointer("/0/reservation/first_frame_index"), 43);
  EXPECT_EQ(events.at_pointer("/0/previous_reservation/first_frame_index"), 33);
}

}  // namespace
}  // namespace wavelength
