#include "controller/driver/audit/audit_recorder.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "base/file.h"
#include "protocol/timing.h"
#include "tests/base/wait_until.h"

namespace wavelength {
namespace {

// The recorders of two controllers, and a log in memory whose last batch completes a snapshot.
class AuditRecorderTest : public testing::Test {
 protected:
  static constexpr uint64_t kSnapshotSequence = 20;

  ~AuditRecorderTest() override {
    StopRecorder(0);
    StopRecorder(1);
  }

  std::filesystem::path GetDirectory(size_t index) const {
    return parent_.path() / std::to_string(index);
  }

  // Replays the log from `first_sequence` to before `end_sequence`.
  AuditRecorder& StartRecorder(size_t index, uint64_t first_sequence = 1,
                               uint64_t end_sequence = kSnapshotSequence + 1) {
    AuditRecorderOptions options{.directory = GetDirectory(index),
                                 .log = MakeLog(),
                                 .trim_delay = 0s,
                                 .max_query_delay = 10ms};
    if (has_two_controllers_) options.peers = {MakePeer(1 - index)};
    auto recorder = std::make_unique<AuditRecorder>(options, metrics_[index]);
    for (uint64_t sequence = first_sequence; sequence < end_sequence; ++sequence) {
      recorder->AddBatch(MakeBatch(sequence));
    }
    const std::lock_guard lock(mutex_);
    return *(recorders_[index] = std::move(recorder));
  }

  void StopRecorder(size_t index) {
    std::unique_lock lock(mutex_);
    const std::unique_ptr<AuditRecorder> recorder = std::move(recorders_[index]);
    lock.unlock();
  }

  // Returns once two further trims have found that they must wait.
  bool WaitForRefusedTrims() {
    return WaitUntil([&, count = size_check_count_ + 2] { return size_check_count_ >= count; });
  }

  bool WaitForTrim() {
    return WaitUntil([&] { return log_start_ == kSnapshotSequence; });
  }

  static bool WaitUntilComplete(AuditRecorder& recorder) {
    return WaitUntil([&] { return recorder.WaitUntilComplete(0).has_value(); });
  }

  static LogPage ReadArchive(AuditRecorder& recorder, SequenceRange range = {}) {
    LogPage page;
    const auto add_batch = [&](const pb::LogBatch& batch) {
      page.batches.push_back(std::make_shared<pb::LogBatch>(batch));
      return true;
    };
    recorder.WaitForArchive().VisitBatches({.sequences = range}, add_batch).value();
    return page;
  }

  bool has_two_controllers_ = true;
  std::atomic<bool> is_store_reachable_ = true;
  std::atomic<bool> is_store_nearly_full_ = false;
  std::atomic<uint64_t> log_start_ = 1;
  std::atomic<uint64_t> replay_start_ = 1;
  std::array<MetricRegistry, 2> metrics_;

  std::shared_ptr<pb::LogBatch> MakeBatch(uint64_t sequence) const {
    auto batch = std::make_shared<pb::LogBatch>();
    batch->set_sequence(sequence);
    batch->set_unix_time_us(start_time_.count());
    if (sequence == kSnapshotSequence) batch->set_snapshot_start_sequence(sequence);
    return batch;
  }

  AuditLog MakeLog() {
    const auto make_setter = [](std::atomic<uint64_t>& target) {
      return [&target](uint64_t sequence) {
        target = sequence;
        return Status();
      };
    };
    return {.read_id = [] { return std::string(); },
            .read_batches = [this](SequenceRange range) -> Result<LogPage> {
              if (!is_store_reachable_) return Error{ErrorCode::kTimeout};
              LogPage page;
              for (uint64_t sequence = std::max<uint64_t>(range.begin, log_start_);
                   sequence < std::min(range.end, kSnapshotSequence + 1); ++sequence) {
                page.batches.push_back(MakeBatch(sequence));
              }
              return page;
            },
            .set_replay_start = make_setter(replay_start_),
            .trim_before = make_setter(log_start_),
            .is_store_nearly_full = [this]() -> Result<bool> {
              ++size_check_count_;
              return is_store_nearly_full_.load();
            }};
  }

 private:
  AuditPeer MakePeer(size_t index) {
    return {.read_archive = [this, index](SequenceRange range) -> Result<LogPage> {
              const std::lock_guard lock(mutex_);
              if (!recorders_[index]) return Error{ErrorCode::kUnavailable};
              return ReadArchive(*recorders_[index], range);
            },
            .fetch_state = [this, index]() -> Result<ArchiveState> {
              const std::lock_guard lock(mutex_);
              if (!recorders_[index]) return Error{ErrorCode::kUnavailable};
              return recorders_[index]->GetState();
            }};
  }

  const TemporaryDirectory parent_ = TemporaryDirectory::Create().value();
  const Duration start_time_ = ReadUnixTime();
  std::atomic<int> size_check_count_ = 0;
  std::mutex mutex_;
  std::array<std::unique_ptr<AuditRecorder>, 2> recorders_;
};

TEST_F(AuditRecorderTest, StandbyIsIncompleteUntilItHasFetchedThePeersBatches) {
  ASSERT_TRUE(WaitUntilComplete(StartRecorder(0)));
  StopRecorder(0);
  log_start_ = kSnapshotSequence;
  const AuditRecorder& recorder = StartRecorder(1, kSnapshotSequence);
  ASSERT_TRUE(WaitUntil([&] {
    const Status status = recorder.CheckComplete(/*is_leader=*/false);
    EXPECT_FALSE(status);
    return status || status.error().message.find("fetch 19 batches") != std::string::npos;
  }));
  EXPECT_TRUE(recorder.CheckComplete(/*is_leader=*/true));

  StartRecorder(0, kSnapshotSequence);
  EXPECT_TRUE(WaitUntil([&] { return recorder.CheckComplete(/*is_leader=*/false).has_value(); }));
}

TEST_F(AuditRecorderTest, FetchKeepsBatchesThatFitTheSizeLimitOnlyWhenCompact) {
  constexpr uint64_t kLastSequence = 150;  // Three times the limit while they are plain.
  const auto make_batch = [this](uint64_t sequence) {
    const std::shared_ptr<pb::LogBatch> batch = MakeBatch(sequence);
    batch->clear_snapshot_start_sequence();
    batch->set_leader(std::string(5000, 'a'));
    return batch;
  };
  AuditLog log = MakeLog();
  log.read_batches = [&](SequenceRange range) -> Result<LogPage> {
    if (range.begin > kLastSequence) return LogPage();
    return LogPage{.batches = {make_batch(range.begin)}, .has_more = true};
  };
  AuditRecorder recorder(
      {.directory = GetDirectory(0), .config = {.max_size = 256_KiB}, .log = log}, metrics_[0]);
  recorder.AddBatch(make_batch(kLastSequence));
  ASSERT_TRUE(WaitUntil([&] { return recorder.CheckComplete(/*is_leader=*/false).has_value(); }));
  EXPECT_EQ(recorder.GetState().first_retained_sequence, 1);
  EXPECT_EQ(ReadArchive(recorder).batches.size(), kLastSequence);
}

// A snapshot omits the stop, which must refuse delayed plays for kVanishTimeout.
TEST_F(AuditRecorderTest, ReplayStartsAtASnapshotOnlyAfterEarlierNumberedStopsExpire) {
  constexpr Duration kRemainingTime = 2s;
  has_two_controllers_ = false;
  AuditRecorder& recorder = StartRecorder(0, 1, kSnapshotSequence - 1);
  const auto stop_batch = MakeBatch(kSnapshotSequence - 1);
  pb::StreamRecord& stop = *stop_batch->add_records()->mutable_stream();
  stop.set_cause(pb::CAUSE_STOP);
  stop.set_call_sequence(2);
  stop.mutable_reservation()->set_state(pb::STREAM_ENDED);
  const auto snapshot_batch = MakeBatch(kSnapshotSequence);
  snapshot_batch->set_ledger_time_us((kVanishTimeout - kRemainingTime).count());

  const Instant start_time = ReadClock();
  recorder.AddBatch(stop_batch);
  recorder.AddBatch(snapshot_batch);
  ASSERT_TRUE(WaitUntil([&] { return replay_start_ == kSnapshotSequence; }));
  EXPECT_GE(ReadClock() - start_time, kRemainingTime);
}

TEST_F(AuditRecorderTest, LeaderIsIncompleteWhileBatchesArrive) {
  log_start_ = kSnapshotSequence;
  std::promise<void> release;
  const auto read_peer = [&, released = release.get_future().share()](SequenceRange range) {
    if (range.begin > 1) released.wait();
    return LogPage{.batches = {MakeBatch(range.begin)}};
  };
  const AuditPeer peer{.read_archive = read_peer,
                       .fetch_state = [] { return ArchiveState{.end_sequence = 1}; }};
  AuditRecorder recorder({.directory = GetDirectory(1), .peers = {peer}, .log = MakeLog()},
                         metrics_[1]);
  recorder.AddBatch(MakeBatch(kSnapshotSequence));
  EXPECT_TRUE(WaitUntil([&] { return !recorder.CheckComplete(/*is_leader=*/true); }));
  release.set_value();
  EXPECT_TRUE(WaitUntil([&] { return recorder.CheckComplete(/*is_leader=*/true).has_value(); }));
}

TEST_F(AuditRecorderTest, LeaderWhosePeerIsSilentIsCompleteWhileItFetchesFromTheStore) {
  std::promise<void> release;
  std::atomic<bool> is_blocked = false;
  AuditLog log = MakeLog();
  log.read_batches = [&, released = release.get_future().share()](SequenceRange range) {
    // The recorder has then published its state after the first page.
    if (range.begin > 2) {
      is_blocked = true;
      released.wait();
    }
    return LogPage{.batches = {MakeBatch(range.begin)}};
  };
  const AuditPeer peer{.read_archive = [](SequenceRange) { return Error{ErrorCode::kTimeout}; },
                       .fetch_state = [] { return Error{ErrorCode::kTimeout}; }};
  AuditRecorder recorder({.directory = GetDirectory(1), .peers = {peer}, .log = log}, metrics_[1]);
  recorder.AddBatch(MakeBatch(kSnapshotSequence));
  EXPECT_TRUE(WaitUntil([&] { return is_blocked.load(); }));
  EXPECT_TRUE(recorder.CheckComplete(/*is_leader=*/true));
  EXPECT_FALSE(recorder.CheckComplete(/*is_leader=*/false));
  release.set_value();
}

TEST_F(AuditRecorderTest, BatchesThatEveryDiskHasLostLeaveNoStandbyIncomplete) {
  log_start_ = kSnapshotSequence;
  StartRecorder(0, kSnapshotSequence);
  const AuditRecorder& recorder = StartRecorder(1, kSnapshotSequence);
  EXPECT_TRUE(WaitUntil([&] { return recorder.CheckComplete(/*is_leader=*/false).has_value(); }));
}

TEST_F(AuditRecorderTest, TrimsOnlyOnceAPeerHasTheBatchesToo) {
  StartRecorder(0);
  ASSERT_TRUE(WaitForRefusedTrims());
  EXPECT_EQ(log_start_, 1);
  EXPECT_EQ(replay_start_, kSnapshotSequence);

  AuditRecorder& peer = StartRecorder(1, kSnapshotSequence);
  ASSERT_TRUE(WaitForTrim());
  EXPECT_EQ(ReadArchive(peer).batches.size(), kSnapshotSequence);
}

TEST_F(AuditRecorderTest, FullDiskPreventsTrimsAndAnswersUntilItHasRoom) {
  WriteFileAtomically(GetDirectory(0), "a file blocks the directory").value();
  AuditRecorder& recorder = StartRecorder(0);
  StartRecorder(1);
  ASSERT_TRUE(WaitForRefusedTrims());
  const auto& missing_gauge = metrics_[0].GetGauge("audit_missing_batches", "");
  EXPECT_TRUE(WaitUntil([&] { return missing_gauge.Value() == kSnapshotSequence; }));
  EXPECT_EQ(log_start_, 1);
  EXPECT_FALSE(recorder.WaitUntilComplete(0));

  std::filesystem::remove(GetDirectory(0));
  ASSERT_TRUE(WaitForTrim());
  ASSERT_TRUE(WaitUntilComplete(recorder));
  EXPECT_EQ(ReadArchive(recorder).batches.size(), kSnapshotSequence);
}

TEST_F(AuditRecorderTest, OnlyControllerRegainsItsArchiveFromTheStore) {
  has_two_controllers_ = false;
  StartRecorder(0);
  ASSERT_TRUE(WaitForRefusedTrims());
  StopRecorder(0);
  std::filesystem::remove_all(GetDirectory(0));

  AuditRecorder& recorder = StartRecorder(0, kSnapshotSequence);
  ASSERT_TRUE(WaitUntilComplete(recorder));
  EXPECT_EQ(ReadArchive(recorder).batches.size(), kSnapshotSequence);
}

TEST_F(AuditRecorderTest, TrimsUnreplicatedBatchesBeforeTheStoreFills) {
  is_store_nearly_full_ = true;
  StartRecorder(0);
  EXPECT_TRUE(WaitForTrim());
  EXPECT_TRUE(WaitUntil(
      [&] { return metrics_[0].GetCounter("audit_forced_trims_total", "").Value() == 1; }));
}

// A known bug: the forced trim leaves one copy.
TEST_F(AuditRecorderTest, BatchesOfAForcedTrimSurviveTheLossOfOneDisk) {
  is_store_nearly_full_ = true;
  StartRecorder(0);
  ASSERT_TRUE(WaitForTrim());
  StopRecorder(0);
  std::filesystem::remove_all(GetDirectory(0));

  AuditRecorder& recorder = StartRecorder(0, kSnapshotSequence);
  StartRecorder(1, kSnapshotSequence);
  ASSERT_TRUE(WaitUntilComplete(recorder));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(ReadArchive(recorder).batches.size(), kSnapshotSequence),
                          "kSnapshotSequence");
}

TEST_F(AuditRecorderTest, NearlyFullStoreKeepsBatchesThatNoDiskHas) {
  is_store_nearly_full_ = true;
  WriteFileAtomically(GetDirectory(0), "a file blocks the directory").value();
  StartRecorder(0);
  ASSERT_TRUE(WaitForRefusedTrims());
  EXPECT_EQ(log_start_, 1);
  std::filesystem::remove(GetDirectory(0));
  EXPECT_TRUE(WaitForTrim());
}

TEST_F(AuditRecorderTest, EmptyDiskIsIncompleteWhileThePeerWithTheTrimmedBatchesIsDown) {
  StartRecorder(0);
  StartRecorder(1);
  ASSERT_TRUE(WaitForTrim());
  StopRecorder(0);
  StopRecorder(1);
  std::filesystem::remove_all(GetDirectory(0));

  AuditRecorder& recorder = StartRecorder(0, kSnapshotSequence);
  ASSERT_TRUE(WaitUntil([&] { return recorder.WaitUntilComplete(kSnapshotSequence).has_value(); }));
  EXPECT_EQ(recorder.WaitUntilComplete(0).error().code, ErrorCode::kUnavailable);
  EXPECT_EQ(recorder.FindCompleteEnd(1), 1);

  StartRecorder(1, kSnapshotSequence);
  ASSERT_TRUE(WaitUntilComplete(recorder));
  EXPECT_EQ(ReadArchive(recorder).batches.size(), kSnapshotSequence);
}

TEST_F(AuditRecorderTest, BatchesThatNobodyHasDoNotBlockAnswers) {
  log_start_ = 10;
  AuditRecorder& recorder = StartRecorder(0, 10);
  StartRecorder(1, 10);
  EXPECT_TRUE(WaitUntilComplete(recorder));
  EXPECT_TRUE(WaitForTrim());
}

TEST_F(AuditRecorderTest, BatchesThatAPeersRetentionDeletedAreNotLost) {
  log_start_ = 10;
  CreateDirectories(GetDirectory(1)).value();
  WriteFileAtomically(GetDirectory(1) / "first-sequence", "7").value();
  StartRecorder(1, 10);
  AuditRecorder& recorder = StartRecorder(0, 10);
  ASSERT_TRUE(WaitUntilComplete(recorder));
  EXPECT_EQ(recorder.WaitForArchive().ListGaps({0, 10}), (std::vector<SequenceRange>{{7, 10}}));
}

TEST_F(AuditRecorderTest, ControllerThatIsBehindTheLogIsIncomplete) {
  AuditRecorder& behind = StartRecorder(0, 1, 10);
  EXPECT_FALSE(behind.WaitUntilComplete(0));

  is_store_reachable_ = false;
  AuditRecorder& current = StartRecorder(1);
  EXPECT_TRUE(WaitUntilComplete(current));
  EXPECT_FALSE(behind.WaitUntilComplete(0));
  StopRecorder(1);
  EXPECT_FALSE(behind.WaitUntilComplete(0));
}

}  // namespace
}  // namespace wavelength
