#include <latch>

#include "admission/ledger/stream_load.h"
#include "admission/ledger/worker_queue.h"
#include "admission/reservation_codec.h"
#include "tests/admission/reference_ledger.h"

namespace wavelength {
namespace {

using LedgerWorkerTest = PolicyTest;
INSTANTIATE_TEST_SUITE_P(Policies, LedgerWorkerTest, ListPolicies());

TEST(WorkerQueueTest, ExecutesAndCollectsEveryJobInOrder) {
  struct Job {
    int input = 0;
    int execution_index = 0;
  };
  int executed_count = 0;
  int collected_count = 0;
  WorkerQueue<Job> queue(
      "test", [&](Job& job) { job.execution_index = executed_count++; },
      [&](const Job& job) {
        EXPECT_EQ(job.input, job.execution_index);
        EXPECT_EQ(job.input, collected_count++);
      });
  constexpr int kJobCount = 20'001;
  for (int i = 0; i < kJobCount; ++i) queue.PushJob([i](Job& job) { job.input = i; });
  queue.FinishJobs();
  EXPECT_EQ(collected_count, kJobCount);
}

TEST(WorkerQueueTest, CollectsNoJobEarlyBecauseTheWorkerIsFast) {
  std::latch executed(1);
  int collected_count = 0;
  WorkerQueue<int> queue(
      "test",
      [&](int job) {
        if (job == 10) executed.count_down();
      },
      [&](int /*job*/) { ++collected_count; });
  for (int i = 0; i < 100; ++i) queue.PushJob([i](int& job) { job = i; });
  executed.wait();
  queue.AdvanceJobs();
  EXPECT_EQ(collected_count, 0);
  queue.AdvanceJobs();
  EXPECT_EQ(collected_count, 100);
}

TEST_P(LedgerWorkerTest, BoundsCoverTheExactLoadOfEveryReservation) {
  TestNetwork network({.admission = MakeConfig(), .origin_egress = 500_Mbps});
  network.SaturateLinks();
  ASSERT_GT(network.log.size(), 100);
  const LoadScale scale(1);
  for (const auto& [id, message] : network.log) {
    const RenditionLadder ladder = network.planner.SummarizeStream(id).title->title->renditions();
    const Reservation reservation = DecodeReservation(ladder, message);
    StreamLoad load;
    load.Compute(reservation, scale, network.now);
    const PeakBounds bounds(reservation, scale);
    using enum LoadKind;
    for (const LoadKind kind : {kSend, kFetch, kBuffer}) {
      EXPECT_GE(bounds[kind], load.GetPrimary(kind).peaks.FindPeak());
    }
    for (const LoadKind kind : {kBackupSend, kBackupFloor, kBackupFetch, kBackupBuffer, kRefetch}) {
      EXPECT_GE(bounds[kind], load.GetBackup(kind).FindPeak());
    }
  }
}

TEST_P(LedgerWorkerTest, ABurstFillsTheLinksAsFarAsWithoutAWorkerAndOverbooksNone) {
  const TestNetworkOptions options{.admission = MakeConfig(), .relay_egress = 1_Gbps};
  TestNetwork expected(options);
  expected.SaturateLinks();
  TestNetwork network(options);
  network.planner.StartLedgerWorker();
  network.SaturateLinks();

  EXPECT_GE(network.log.size(), expected.log.size() * 95 / 100);
  const ReferenceLedger reference(network);
  EXPECT_TRUE(reference.FitsCapacity());
  EXPECT_TRUE(reference.SurvivesAnyFailure());
}

}  // namespace
}  // namespace wavelength
