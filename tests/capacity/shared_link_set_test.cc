#include "capacity/media/shared_link_set.h"

#include <gtest/gtest.h>

#include "capacity/media/batch_cycle.h"

namespace wavelength {
namespace {

constexpr size_t kBackbone = 0;
constexpr size_t kFirstDownlink = 1;
constexpr size_t kSecondDownlink = 2;

// Two origins and two regions, with an undeclared backbone and a downlink to each region.
class SharedLinkSetTest : public testing::Test {
 protected:
  struct PathState {
    Rate media_rate;
    Duration queue_delay{};
  };

  SharedLinkSetTest() {
    links_.AddLink({{0, 1}, {0, 1}}, std::nullopt);
    links_.AddLink({{0, 1}, {0}}, std::nullopt);
    links_.AddLink({{0, 1}, {1}}, 1_Gbps);
  }

  // Each of the first `origin_count` origins reports `regions`, `report_delay` after each slot.
  void RunFor(Duration duration, std::array<PathState, 2> regions, size_t origin_count = 2,
              Duration report_delay = 1ms) {
    for (const Instant end_time = now_ + duration; now_ < end_time; now_ += kSlotTime) {
      pb::PathReport report;
      report.set_first_slot(now_.time_since_epoch() / kSlotTime);
      report.set_slot_count(1);
      for (size_t region = 0; region < regions.size(); ++region) {
        pb::PathSlots& path = *report.add_paths();
        path.set_region(layout_.regions[region].name);
        path.add_media_bytes((regions.at(region).media_rate * kSlotTime).count());
        path.add_padding_bytes(0);
        path.add_queue_delay_us(static_cast<int32_t>(regions.at(region).queue_delay.count()));
      }
      for (size_t origin = 0; origin < origin_count; ++origin)
        links_.HandleReport(origin, report, now_ - report_delay, now_);
      links_.Advance(now_);
    }
  }

  const CapacityEstimator& GetEstimator(size_t link) { return links_.GetEstimator(link); }

  const NetworkLayout layout_{.origins = {{"origin-0", 10_Gbps}, {"origin-1", 10_Gbps}},
                              .regions = {{"region-0", 0, 10_Gbps}, {"region-1", 0, 10_Gbps}}};
  SharedLinkSet links_{layout_};
  Instant now_{100s};
};

TEST_F(SharedLinkSetTest, MediaWithoutAQueueProvesEachLinkAndLimitsNone) {
  RunFor(1s, {{{400_Mbps}, {100_Mbps}}});
  EXPECT_GT(GetEstimator(kBackbone).measured(), 750_Mbps);
  EXPECT_LE(GetEstimator(kBackbone).measured(), 1000_Mbps);
  EXPECT_LE(GetEstimator(kSecondDownlink).measured(), 200_Mbps);
  EXPECT_FALSE(links_.HasLimit(kBackbone));
  EXPECT_FALSE(links_.HasLimit(kFirstDownlink));
}

TEST_F(SharedLinkSetTest, AQueueOnAllPathsLimitsOnlyTheWidestLink) {
  RunFor(2s, {{{400_Mbps, 40ms}, {100_Mbps, 45ms}}});
  EXPECT_NEAR(GetEstimator(kBackbone).limit() / 1000_Mbps, 1, 0.001);
  EXPECT_FALSE(links_.HasLimit(kFirstDownlink));
  EXPECT_EQ(GetEstimator(kSecondDownlink).limit(), 1_Gbps);
}

TEST_F(SharedLinkSetTest, AQueueOnThePathsToOneRegionLimitsItsDownlink) {
  RunFor(400ms, {{{400_Mbps, 40ms}, {100_Mbps}}});
  EXPECT_NEAR(GetEstimator(kFirstDownlink).limit() / 800_Mbps, 1, 0.001);
  EXPECT_FALSE(links_.HasLimit(kBackbone));
}

TEST_F(SharedLinkSetTest, ADownlinkBehindAFullBackboneIsLimitedByItsOwnQueue) {
  RunFor(1s, {{{400_Mbps, 30ms}, {100_Mbps, 30ms}}});
  RunFor(400ms, {{{200_Mbps, 80ms}, {300_Mbps, 30ms}}});
  EXPECT_NEAR(GetEstimator(kFirstDownlink).limit() / 400_Mbps, 1, 0.001);
  EXPECT_NEAR(GetEstimator(kBackbone).limit() / 1000_Mbps, 1, 0.001);
}

TEST_F(SharedLinkSetTest, PathsWithSparseTimestampsStillShowThatTheBackboneHasNoQueue) {
  for (int round = 0; round < 10; ++round) {
    RunFor(kSlotTime, {{{400_Mbps, 40ms}, {100_Mbps}}});
    RunFor(3 * kSlotTime, {{{400_Mbps, 40ms}, {100_Mbps, /*queue_delay=*/-1us}}});
    ASSERT_FALSE(GetEstimator(kBackbone).is_measuring_drop());
  }
  EXPECT_NEAR(GetEstimator(kFirstDownlink).limit() / 800_Mbps, 1, 0.001);
}

TEST_F(SharedLinkSetTest, TheQueuesOfFullDownlinksDoNotLimitTheBackbone) {
  RunFor(1s, {{{400_Mbps, 40ms}, {100_Mbps}}});
  RunFor(200ms, {{{400_Mbps, 40ms}, {500_Mbps}}});
  RunFor(1s, {{{400_Mbps, 40ms}, {500_Mbps, 40ms}}});
  EXPECT_FALSE(links_.HasLimit(kBackbone));
}

TEST_F(SharedLinkSetTest, SlotsThatLackARunningOriginSetNoLimit) {
  RunFor(1s, {{{400_Mbps}, {100_Mbps}}});
  RunFor(500ms, {{{400_Mbps, 40ms}, {100_Mbps, 40ms}}}, /*origin_count=*/1);
  EXPECT_FALSE(links_.HasLimit(kBackbone));
}

TEST_F(SharedLinkSetTest, SlotsBeforeAPauseOfAllOriginsProveNothingAfterIt) {
  RunFor(1s, {{{400_Mbps}, {100_Mbps}}});
  now_ += 1s;
  RunFor(200ms, {{{40_Mbps}, {10_Mbps}}});
  EXPECT_GT(GetEstimator(kBackbone).measured(), 75_Mbps);
  EXPECT_LE(GetEstimator(kBackbone).measured(), 100_Mbps);
}

TEST_F(SharedLinkSetTest, ReportsThatWaitedForAPausedLeaderProveNothing) {
  RunFor(1s, {{{400_Mbps}, {100_Mbps}}}, /*origin_count=*/2, /*report_delay=*/1s);
  EXPECT_EQ(GetEstimator(kBackbone).measured(), Rate());
}

TEST_F(SharedLinkSetTest, OffersStayWithinADeclaredLinkAndAvoidAnOriginWithoutOrders) {
  links_.GetEstimator(kBackbone).SetDemand(10_Gbps, now_);
  const PathGrid<Rate> rates = links_.DivideOffers({10_Gbps, Rate()}, now_);
  EXPECT_GT((rates[{0, 0}]), 5_Gbps);
  EXPECT_NEAR((rates[{0, 1}] / 1_Gbps), 1, 0.001);
  EXPECT_EQ(rates.SumValues(rates.SelectOrigin(1)), Rate());
}

TEST_F(SharedLinkSetTest, OnlyALinkWithALimitSpreadsTheBatches) {
  RunFor(10s, {{{400_Mbps}, {225_Mbps}}});
  EXPECT_EQ(links_.ComputeBatchSpread(0), 0us);
  EXPECT_NEAR(ToSeconds(links_.ComputeBatchSpread(1)), ToSeconds(kBatchCycle / 2), 0.001);
}

// Ten origins and four regions, with an uplink that all paths cross.
class WideLinkTest : public testing::Test {
 protected:
  static NetworkLayout MakeLayout() {
    NetworkLayout layout;
    for (int index = 0; index < 10; ++index)
      layout.origins.push_back({"origin-" + std::to_string(index), 10_Gbps});
    for (int index = 0; index < 4; ++index)
      layout.regions.push_back({"region-" + std::to_string(index), 0, 100_Gbps});
    return layout;
  }

  WideLinkTest() { links_.AddLink({ListIndexes(10), ListIndexes(4)}, std::nullopt); }

  // Each path delivers 100 Mb/s. The first `queued_count` origins have a queue.
  void ReportSlot(size_t origin, Instant end_time, size_t queued_count) {
    pb::PathReport report;
    report.set_first_slot(end_time.time_since_epoch() / kSlotTime);
    report.set_slot_count(1);
    for (const NetworkLayout::Region& region : layout_.regions) {
      pb::PathSlots& path = *report.add_paths();
      path.set_region(region.name);
      path.add_media_bytes((100_Mbps * kSlotTime).count());
      path.add_padding_bytes(0);
      path.add_queue_delay_us(origin < queued_count ? 40'000 : 0);
    }
    links_.HandleReport(origin, report, end_time, now_);
  }

  void RunFor(Duration duration, size_t queued_count) {
    for (const Instant end_time = now_ + duration; now_ < end_time; now_ += kSlotTime) {
      for (size_t origin = 0; origin < 10; ++origin) ReportSlot(origin, now_, queued_count);
      links_.Advance(now_);
    }
  }

  const NetworkLayout layout_ = MakeLayout();
  SharedLinkSet links_{layout_};
  Instant now_{100s};
};

TEST_F(WideLinkTest, AQueueThatTwoOfTenOriginsDoNotShowLimitsTheLink) {
  RunFor(1s, /*queued_count=*/7);
  EXPECT_FALSE(links_.HasLimit(0));
  RunFor(400ms, /*queued_count=*/8);
  EXPECT_NEAR(links_.GetEstimator(0).limit() / 4_Gbps, 1, 0.001);
}

TEST_F(WideLinkTest, ANarrowerLinkWithMostOfThePathsKeepsItsQueue) {
  const size_t narrow = links_.AddLink({ListIndexes(8), ListIndexes(4)}, 10_Gbps);
  RunFor(1s, /*queued_count=*/8);
  EXPECT_FALSE(links_.HasLimit(0));
  EXPECT_NEAR(links_.GetEstimator(narrow).limit() / 3200_Mbps, 1, 0.001);
}

TEST_F(WideLinkTest, ALeaderWhoseTurnsAreLongStillMeasuresADrop) {
  RunFor(200ms, /*queued_count=*/0);
  constexpr Duration kTurnTime = 8 * kSlotTime;
  // Each turn takes the reports of half of the origins.
  for (size_t turn = 0; turn < 8; ++turn) {
    now_ += kTurnTime;
    for (size_t origin = turn % 2; origin < 10; origin += 2) {
      for (Instant time = now_ - 2 * kTurnTime; time < now_; time += kSlotTime)
        ReportSlot(origin, time, /*queued_count=*/10);
    }
    links_.Advance(now_);
  }
  EXPECT_NEAR(links_.GetEstimator(0).limit() / 4_Gbps, 1, 0.001);
}

}  // namespace
}  // namespace wavelength
