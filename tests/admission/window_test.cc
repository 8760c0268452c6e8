// Relays cache windows of a title that exceeds their buffers.
#include <gmock/gmock.h>

#include <ranges>

#include "protocol/window_size.h"
#include "smoothing/polyline.h"
#include "tests/admission/reference_ledger.h"

namespace wavelength {
namespace {

const TitleList& GetLongTitles() {
  static const TitleList titles =
      GenerateTitles({.title_count = 2, .min_duration = 40min, .max_duration = 40min}).value();
  return titles;
}

Polyline DecodePolyline(const pb::Polyline& message) {
  Polyline polyline;
  for (int index = 0; index < message.offset_size(); ++index) {
    polyline.push_back({Duration(message.time_us(index)), Bytes(message.offset(index))});
  }
  return polyline;
}

class WindowTest : public testing::Test {
 protected:
  explicit WindowTest(Bytes relay_buffer = 1_GiB)
      : network({.relay_count = 6,
                 .origin_egress = 150_Mbps,
                 .relay_egress = 1_Gbps,
                 .relay_buffer = relay_buffer},
                GetLongTitles()) {}

  // Returns the number of refusals.
  int PlayRelease(int play_count, Duration interval) {
    int refusal_count = 0;
    for (int index = 0; index < play_count; ++index) {
      const Bytes buffer_size = index % 2 == 0 ? 4_MiB : 16_MiB;
      const PlanOutcome outcome = network.PlayTitle(0, network.MakeRequest(0s, buffer_size), 30s);
      refusal_count += GetRefusalReason(outcome).has_value();
      if (index % 4 == 3) network.RunFor(4 * interval);
    }
    network.RunFor(10s);
    return refusal_count;
  }

  std::vector<StreamId> FindViewers() const {
    return network.FindStreams([](const StreamSummary& summary) {
      return !summary.is_cache_fill && summary.state == pb::STREAM_ADMITTED;
    });
  }

  size_t CountCachedViewers() const {
    return std::ranges::count_if(
        FindViewers(), [&](StreamId id) { return network.log.at(id).cache_fill_id() != 0; });
  }

  pb::StreamPlan GetPlan(StreamId id) const {
    pb::StreamPlan plan;
    network.planner.WritePlan({id, pb::CAUSE_PLAY, pb::CLOCK_UNCHANGED}, plan);
    return plan;
  }

  // Compares the plans that a relay would get: the window must hold each byte when it is sent.
  testing::AssertionResult HoldsEveryByte(StreamId window_id, StreamId id) const {
    const pb::StreamPlan window = GetPlan(window_id);
    const pb::StreamPlan plan = GetPlan(id);
    const pb::Splice& splice = *plan.splices().rbegin();
    const Bytes shift(splice.source_offset() - splice.stream_offset() -
                      window.splices(0).source_offset());
    const Polyline head = DecodePolyline(window.fetch_schedule());
    for (const auto [clock, offset] : DecodePolyline(plan.send_schedule())) {
      const LedgerTime time = LedgerTime(network.log.at(id).clock_origin_us()) + clock;
      if (time < network.now || offset.count() < splice.stream_offset()) continue;
      const Duration window_clock = time - LedgerTime(network.log.at(window_id).clock_origin_us());
      const Bytes head_offset = EvaluatePolyline(head, window_clock);
      // A byte that the relay has discarded does not return when the window grows.
      Bytes tail_offset;
      const Duration clock_shift(window.cohort_clock_shift_us());
      for (Duration earlier = std::max(window_clock - 64s, 0us); earlier <= window_clock;
           earlier += 4s) {
        const Bytes size = GetWindowSize(Bytes(window.relay_buffer_bytes()),
                                         window.window_size_fractions(), earlier + clock_shift);
        tail_offset = std::max(tail_offset, EvaluatePolyline(head, earlier) - size);
      }
      if (offset + shift > head_offset || offset + shift < tail_offset) {
        return testing::AssertionFailure()
               << "stream " << id << " needs offset " << (offset + shift).count() << " at clock "
               << ToSeconds(clock) << ", and its window holds " << tail_offset.count() << " to "
               << head_offset.count();
      }
    }
    return testing::AssertionSuccess();
  }

  // On the relay and on the backup relay of every cached viewer.
  void CheckWindows() {
    const std::vector<StreamId> fill_ids =
        network.FindStreams([](const StreamSummary& summary) { return summary.is_cache_fill; });
    for (const StreamId id : FindViewers()) {
      const pb::Reservation& reservation = network.log.at(id);
      if (reservation.cache_fill_id() == 0) continue;
      ASSERT_TRUE(HoldsEveryByte(reservation.cache_fill_id(), id));
      if (!reservation.path().has_backup_relay() || reservation.has_uncached_backup()) continue;
      const auto backup_id = std::ranges::find_if(fill_ids, [&](StreamId fill_id) {
        const pb::Reservation& fill = network.log.at(fill_id);
        return fill.path().relay() == reservation.path().backup_relay() &&
               fill.cohort_start_us() == reservation.cohort_start_us() &&
               fill.splices(0).rendition() == reservation.splices().rbegin()->rendition();
      });
      ASSERT_NE(backup_id, fill_ids.end());
      ASSERT_TRUE(HoldsEveryByte(*backup_id, id));
    }
    for (const StreamId id : fill_ids) {
      Polyline head = DecodePolyline(GetPlan(id).fetch_schedule());
      const pb::Reservation& fill = network.log.at(id);
      head = ClipPolyline(std::move(head), network.now - LedgerTime(fill.clock_origin_us()));
      // Offsets are whole bytes.
      ASSERT_LE(ComputePeakRate(head), Rate(fill.fetch_floor_bps()).ScaleBy(1.01));
    }
    EXPECT_TRUE(ReferenceLedger(network).FitsCapacity());
  }

  TestNetwork network;
};

// The caches cannot hold the lowest rendition of every position.
class SmallWindowTest : public WindowTest {
 protected:
  SmallWindowTest() : WindowTest(256_MiB) {}
};

TEST_F(WindowTest, AdmitsAReleaseThatExceedsTheOriginsAndTheCache) {
  EXPECT_EQ(PlayRelease(600, 25ms), 0);
  EXPECT_EQ(FindViewers().size(), 600);
  EXPECT_GT(CountCachedViewers(), 500);
  CheckWindows();
  EXPECT_TRUE(ReferenceLedger(network).SurvivesAnyFailure());
}

TEST_F(WindowTest, SuppliesSuccessiveCohortsThroughPausesAndSeeks) {
  EXPECT_EQ(PlayRelease(300, 1s), 0);
  for (int round = 0; round < 4; ++round) {
    const std::vector<StreamId> ids = FindViewers();
    for (size_t index = 0; index < 20; ++index) {
      const StreamId id = ids[(round * 20 + index) % ids.size()];
      const Duration position = FromSeconds(network.random.DrawUniform(0, 600));
      network.ConfirmOutcome(
          index % 2 == 0 ? network.planner.SeekStream(id, position, network.now)
                         : network.planner.PauseStream(network.ReportProgress(id), network.now));
    }
    network.RunFor(45s);
    for (const StreamId id : network.FindStreamsInState(pb::STREAM_PAUSED)) {
      EXPECT_FALSE(GetRefusalReason(network.ConfirmOutcome(
          network.planner.ContinueStream(network.ReportProgress(id), {}, network.now))));
    }
    CheckWindows();
  }
  EXPECT_EQ(FindViewers().size(), 300);
}

TEST_F(WindowTest, EverySeekAndLateResumeStartsAtOnceOnFullOrigins) {
  PlayRelease(600, 25ms);
  while (!GetRefusalReason(network.PlayTitle(1, network.MakeRequest(1000s)))) {
  }
  std::vector<StreamId> ids = FindViewers();
  std::erase_if(ids, [&](StreamId id) { return network.log.at(id).cohort_span_us() == 0; });
  ASSERT_GE(ids.size(), 450);
  const std::span paused_ids = std::span(ids).subspan(400, 50);
  for (const StreamId id : paused_ids) {
    network.ConfirmOutcome(network.planner.PauseStream(network.ReportProgress(id), network.now));
  }
  const auto expect_start = [&](StreamId id, const PlanOutcome& outcome) {
    ASSERT_EQ(GetRefusalReason(network.ConfirmOutcome(outcome)), std::nullopt);
    EXPECT_EQ(network.planner.SummarizeStream(id).state, pb::STREAM_ADMITTED);
    EXPECT_LT(network.planner.SummarizeStream(id).startup_delay, 3s);
  };
  for (const StreamId id : std::span(ids).first(400)) {
    const Duration position = FromSeconds(network.random.DrawUniform(0, 2200));
    expect_start(id, network.planner.SeekStream(id, position, network.now));
    network.RunFor(700ms);
  }
  for (const StreamId id : paused_ids) {
    expect_start(id, network.planner.ContinueStream(network.ReportProgress(id), {}, network.now));
    network.RunFor(700ms);
  }
  network.RunFor(2s);
  EXPECT_THAT(network.FindStreamsInState(pb::STREAM_SUSPENDED), testing::IsEmpty());
  CheckWindows();
}

TEST_F(SmallWindowTest, ASeekThatNoLinkCanCarryIsRefusedAndLeavesTheStreamPlaying) {
  PlayRelease(1000, 10ms);
  ASSERT_GT(CountCachedViewers(), 700);
  std::optional<StreamId> refused_id;
  for (const StreamId id : FindViewers()) {
    const std::string former = network.log.at(id).SerializeAsString();
    const Duration position = FromSeconds(network.random.DrawUniform(100, 2200));
    const PlanOutcome outcome = network.planner.SeekStream(id, position, network.now);
    if (!GetRefusalReason(network.ConfirmOutcome(outcome))) {
      ASSERT_EQ(network.planner.SummarizeStream(id).state, pb::STREAM_ADMITTED);
      continue;
    }
    refused_id = id;
    pb::Reservation reservation;
    network.planner.WriteReservation(id, reservation);
    ASSERT_EQ(reservation.SerializeAsString(), former);
  }
  ASSERT_TRUE(refused_id);
  for (NodeIndex origin = 0; origin < 3; ++origin) network.SetLimit({origin}, 90_Mbps);
  network.RunFor(20s);
  EXPECT_THAT(network.FindStreamsInState(pb::STREAM_SUSPENDED), testing::IsEmpty());
}

TEST_F(SmallWindowTest, ARepeatedSeekExceedsTheFloorLimitRatherThanWaitForMinutes) {
  PlayRelease(1000, 10ms);
  const auto try_seek = [&](StreamId id) {
    const Duration position = 100s + id % 100 * 20s;
    return !GetRefusalReason(
        network.ConfirmOutcome(network.planner.SeekStream(id, position, network.now)));
  };
  std::vector<StreamId> waiting_ids;
  for (const StreamId id : FindViewers()) {
    if (waiting_ids.size() < 50 && !try_seek(id)) waiting_ids.push_back(id);
  }
  ASSERT_EQ(waiting_ids.size(), 50);
  for (int poll_index = 0; poll_index < 40; ++poll_index) {
    network.RunFor(500ms);
    std::erase_if(waiting_ids, try_seek);
  }
  EXPECT_THAT(waiting_ids, testing::IsEmpty());
  network.RunFor(2s);
  EXPECT_THAT(network.FindStreamsInState(pb::STREAM_SUSPENDED), testing::IsEmpty());
  CheckWindows();
}

TEST_F(WindowTest, ViewersOfAFailedRelayContinueFromTheWindowsOfTheirBackups) {
  PlayRelease(400, 25ms);
  const NodeIndex relay = network.GetRelay(0);
  network.SetAvailability(relay, NodeAvailability::kDown);
  const std::vector<StreamId> ids = FindViewers();
  for (const StreamId id : ids) {
    if (network.planner.SummarizeStream(id).path->relay != relay) continue;
    ASSERT_FALSE(GetRefusalReason(network.ConfirmOutcome(network.planner.ContinueStream(
        network.planner.EstimateProgress(id, network.now), relay, network.now))));
  }
  network.RunFor(5s);
  EXPECT_EQ(FindViewers(), ids);
  EXPECT_THAT(network.FindDowngradedStreams(), testing::IsEmpty());
  CheckWindows();
}

TEST_F(WindowTest, ARestoredPlannerHasTheSameWindows) {
  PlayRelease(200, 25ms);
  TestNetwork restored(network.options, GetLongTitles());
  restored.now = network.now;
  restored.log = network.log;
  for (const auto& [id, reservation] : network.log) {
    restored.planner.RestoreStream(id, restored.titles[0], reservation, restored.now);
  }
  for (const auto& [id, reservation] : network.log) {
    pb::StreamPlan plan;
    restored.planner.WritePlan({id, pb::CAUSE_PLAY, pb::CLOCK_UNCHANGED}, plan);
    ASSERT_EQ(plan.SerializeAsString(), GetPlan(id).SerializeAsString());
  }
  restored.RunFor(2s);
  EXPECT_EQ(std::ranges::count(restored.history, pb::CAUSE_CACHE_EVICTION, &StreamChange::cause),
            0);
}

TEST_F(WindowTest, WindowsAreEvictedAfterTheirViewers) {
  PlayRelease(200, 25ms);
  for (const StreamId id : FindViewers()) {
    network.ConfirmOutcome(network.planner.EndStream(id, pb::CAUSE_STOP, network.now));
  }
  network.RunFor(130s);
  EXPECT_THAT(network.log, testing::IsEmpty());
}

TEST_F(WindowTest, CachesTheRenditionsThatSmallBuffersCanPlay) {
  for (int index = 0; index < 1200; ++index) {
    const Bytes buffer_size = index % 2 == 0 ? 512_KiB : 768_KiB;
    ASSERT_EQ(GetRefusalReason(network.PlayTitle(0, network.MakeRequest(0s, buffer_size), 30s)),
              std::nullopt);
    if (index % 4 == 3) network.RunFor(50ms);
  }
  network.RunFor(60s);
  EXPECT_EQ(FindViewers().size(), 1200);
  EXPECT_GT(CountCachedViewers(), 1000);
  EXPECT_THAT(
      network.FindStreams([](const StreamSummary& summary) { return summary.rendition == 0; }),
      testing::IsEmpty());
  CheckWindows();
}

// The viewers start all over a title, and the caches cannot hold two copies of it.
class ScatteredAudienceTest : public WindowTest {
 protected:
  ScatteredAudienceTest() : WindowTest(512_MiB) {
    for (int index = 0; index < 900; ++index) {
      const Duration position = FromSeconds(network.random.DrawUniform(0, 1800));
      network.PlayTitle(0, network.MakeRequest(position), 30s);
      network.RunFor(200ms);
    }
    network.RunFor(30s);
  }

  std::vector<StreamId> FindUncachedBackups() const {
    std::vector<StreamId> ids = FindViewers();
    std::erase_if(ids, [&](StreamId id) { return !network.log.at(id).has_uncached_backup(); });
    return ids;
  }
};

TEST_F(ScatteredAudienceTest, OriginsBackUpTheCohortsWithOneCopy) {
  EXPECT_GT(FindUncachedBackups().size(), 50);
  CheckWindows();
  EXPECT_TRUE(ReferenceLedger(network).SurvivesAnyFailure());
}

TEST_F(ScatteredAudienceTest, WindowsShareTheSpaceOfTheirDemandingScenes) {
  std::map<uint32_t, Bytes> max_size_sums;
  for (const auto& [id, reservation] : network.log) {
    if (reservation.fill_rate_bps() == 0) continue;
    max_size_sums[reservation.path().relay()] += Bytes(reservation.relay_buffer_bytes());
  }
  EXPECT_GT(std::ranges::max(max_size_sums | std::views::values), 384_MiB);
  CheckWindows();
}

TEST_F(ScatteredAudienceTest, ViewersOfAFailedRelayContinueFromAnOrigin) {
  const std::vector<StreamId> ids = FindViewers();
  ASSERT_THAT(FindUncachedBackups(), testing::Not(testing::IsEmpty()));
  const NodeIndex relay = network.log.at(FindUncachedBackups().front()).path().relay();
  network.SetAvailability(relay, NodeAvailability::kDown);
  for (const StreamId id : ids) {
    if (network.planner.SummarizeStream(id).path->relay != relay) continue;
    ASSERT_FALSE(GetRefusalReason(network.ConfirmOutcome(network.planner.ContinueStream(
        network.planner.EstimateProgress(id, network.now), relay, network.now))));
    EXPECT_LT(network.planner.SummarizeStream(id).startup_delay, 1500ms);
  }
  network.RunFor(5s);
  EXPECT_THAT(FindViewers(), testing::IsSupersetOf(ids));
  CheckWindows();
}

TEST_F(ScatteredAudienceTest, UncachedBackupsLeaveAFailedOrigin) {
  ASSERT_THAT(FindUncachedBackups(), testing::Not(testing::IsEmpty()));
  const NodeIndex origin = network.log.at(FindUncachedBackups().front()).path().origin();
  network.SetAvailability(origin, NodeAvailability::kDown);
  network.RunFor(5s);
  for (const StreamId id : FindUncachedBackups()) {
    EXPECT_NE(network.log.at(id).path().origin(), origin);
  }
}

TEST(WindowDisplacementTest, ALargerCohortTakesTheSlotsOfASmallOne) {
  const TitleList titles =
      GenerateTitles({.title_count = 4, .min_duration = 40min, .max_duration = 40min}).value();
  TestNetwork network({.relay_count = 2, .origin_egress = 300_Mbps, .relay_buffer = 1280_MiB},
                      titles);
  const auto play_title = [&](size_t title_index, int count) {
    for (int index = 0; index < count; ++index) {
      ASSERT_FALSE(GetRefusalReason(network.PlayTitle(title_index, network.MakeRequest(600s))));
    }
    network.RunFor(60s);
  };
  const auto find_streams = [&](size_t title_index, bool is_cache_fill) {
    return network.FindStreams([&](const StreamSummary& summary) {
      return summary.title == network.titles[title_index].get() &&
             summary.is_cache_fill == is_cache_fill;
    });
  };
  for (size_t title_index = 0; title_index < 3; ++title_index) play_title(title_index, 110);
  for (const StreamId id : find_streams(1, false) | std::views::drop(10)) {
    network.ConfirmOutcome(network.planner.EndStream(id, pb::CAUSE_STOP, network.now));
  }
  ASSERT_EQ(find_streams(1, true).size(), 4);
  play_title(3, 110);
  network.RunFor(60s);
  EXPECT_THAT(find_streams(1, true), testing::IsEmpty());
  EXPECT_EQ(find_streams(1, false).size(), 10);
  for (const size_t title_index : {0, 2, 3}) EXPECT_EQ(find_streams(title_index, true).size(), 4);
  EXPECT_THAT(network.FindDowngradedStreams(), testing::IsEmpty());
}

}  // namespace
}  // namespace wavelength
