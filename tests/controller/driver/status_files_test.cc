#include "controller/driver/status/status_files.h"

#include <gmock/gmock.h>

#include "base/file.h"
#include "controller/driver/status/log_statistics.h"
#include "controller/driver/status/resource_history.h"

namespace wavelength {
namespace {

class StatusFilesTest : public testing::Test {
 protected:
  // Each batch has a refusal and a stall. Its time is its sequence number plus `time_offset`.
  static void AddBatches(LogStatistics& statistics, int first, int last, int time_offset = 0) {
    for (int sequence = first; sequence <= last; ++sequence) {
      pb::LogBatch batch;
      batch.set_sequence(sequence);
      batch.set_unix_time_us(sequence + time_offset);
      batch.add_records()->mutable_refusal()->set_reason("no_capacity");
      pb::PlaybackRecord& playback = *batch.add_records()->mutable_playback();
      playback.set_stream_id(sequence);
      playback.set_stall_count(1);
      statistics.HandleBatch(batch);
    }
  }

  static int64_t CountRefusals(const LogStatistics& statistics) {
    const pb::LogSummary summary = statistics.TakeSnapshot(0).summary;
    return summary.refusals_by_reason().at("no_capacity").counts_by_resource().at("");
  }

  void SetUp() override {
    AddBatches(peer_, 1, 10);
    files_.SaveSummary(peer_.TakeSnapshot(0).summary);
  }

  const TemporaryDirectory directory_ = TemporaryDirectory::Create().value();
  const StatusFiles files_{directory_.path()};
  MetricRegistry metrics_;
  LogStatistics peer_{metrics_};
};

TEST_F(StatusFilesTest, ARestartCountsEachRefusalOnceAndReplaysTheViewers) {
  LogStatistics restarted(metrics_, files_.LoadSummary());
  AddBatches(restarted, 8, 12);
  EXPECT_EQ(CountRefusals(restarted), 12);
  EXPECT_EQ(restarted.TakeSnapshot(0).stalled_viewer_count, 5);
}

TEST_F(StatusFilesTest, ASummaryThatHasMissedBatchesYieldsToACompleteOne) {
  LogStatistics restarted(metrics_, files_.LoadSummary());
  LogStatistics restarted_peer(metrics_, files_.LoadSummary());
  AddBatches(restarted, 20, 21);
  AddBatches(restarted_peer, 11, 21);
  restarted_peer.AdoptSummary(restarted.TakeSnapshot(SIZE_MAX).summary);
  restarted.AdoptSummary(restarted_peer.TakeSnapshot(SIZE_MAX).summary);
  EXPECT_EQ(CountRefusals(restarted), 21);
  EXPECT_EQ(CountRefusals(restarted_peer), 21);
}

TEST_F(StatusFilesTest, ARunningPeerSuppliesTheViewers) {
  LogStatistics restarted(metrics_, files_.LoadSummary());
  restarted.AdoptSummary(peer_.TakeSnapshot(SIZE_MAX).summary);
  EXPECT_EQ(restarted.TakeSnapshot(0).stalled_viewer_count, 10);
}

TEST_F(StatusFilesTest, TheLogOfANewStoreStartsNewCounts) {
  LogStatistics restarted(metrics_, files_.LoadSummary());
  AddBatches(restarted, 1, 3, /*time_offset=*/100);
  EXPECT_EQ(CountRefusals(restarted), 3);
}

TEST_F(StatusFilesTest, ADamagedFileIsIgnored) {
  const std::filesystem::path path = directory_.path() / "status/refusals";
  std::string contents = ReadFile(path).value();
  contents.back() ^= 1;
  WriteFileAtomically(path, contents).value();
  EXPECT_FALSE(files_.LoadSummary());
}

TEST_F(StatusFilesTest, KeepsOnlyTheRecentPages) {
  constexpr size_t kPageCount = kHistoryDuration / kSampleInterval;
  for (auto time = kSampleInterval; time <= 30min; time += kSampleInterval) {
    pb::HistoryPage page;
    page.set_end_time_s(time.count());
    page.add_series()->set_resource("backbone");
    files_.SavePage(page);
  }
  EXPECT_EQ(ListDirectory(directory_.path() / "status")->size(), kPageCount + 1);
  EXPECT_EQ(files_.LoadPages(30min).size(), kPageCount);
  EXPECT_EQ(files_.LoadPages(35min).size(), kPageCount / 2);
  EXPECT_THAT(files_.LoadPages(10min), testing::IsEmpty());
}

}  // namespace
}  // namespace wavelength
