#include "admission/segments.h"

#include <gtest/gtest.h>

#include "protocol/segments.h"
#include "tests/admission/test_network.h"

namespace wavelength {
namespace {

class SegmentPlanTest : public testing::Test {
 protected:
  PlanOutcome Play(size_t title_index, Duration position, Duration window = kDefaultSegmentWindow) {
    pb::StreamRequest request = network_.MakeRequest(position);
    request.set_is_stock_player(true);
    request.set_segment_window_us(window.count());
    return network_.PlayTitle(title_index, request);
  }

  pb::StreamPlan WritePlan() const {
    pb::StreamPlan plan;
    network_.planner.WritePlan({network_.last_id}, plan);
    return plan;
  }

  // When the send schedule completes each segment.
  static std::vector<Duration> ListCompletionTimes(const pb::StreamPlan& plan) {
    Polyline schedule;
    for (int index = 0; index < plan.send_schedule().offset_size(); ++index) {
      schedule.push_back({Duration(plan.send_schedule().time_us(index)),
                          Bytes(plan.send_schedule().offset(index))});
    }
    std::vector<Duration> times;
    Bytes offset;
    for (const int64_t size : plan.segment_sizes()) {
      offset += Bytes(size);
      times.push_back(FindLastTimeAtOffset(schedule, offset - 1_B));
    }
    EXPECT_EQ(offset.count(), plan.end_offset());
    return times;
  }

  TestNetwork network_{{.relay_count = 1}};
};

TEST_F(SegmentPlanTest, APlayerThatStartsOnItsFirstSegmentHasEachLaterOneInTime) {
  for (size_t title_index = 0; title_index < network_.titles.size(); ++title_index) {
    const Rendition& rendition = network_.titles[title_index]->title->renditions()[0];
    const Duration end = rendition.duration();
    for (const Duration position :
         std::array<Duration, 6>{0s, 77s, 200s, end - 7s, end - 3s, end - 1ms}) {
      ASSERT_TRUE(std::holds_alternative<StreamChange>(Play(title_index, position)));
      const pb::StreamPlan plan = WritePlan();
      const uint32_t first_index = plan.first_segment_index();
      ASSERT_EQ(first_index, rendition.keyframes().FindAtOrBeforeTime(position));
      const std::vector<Duration> times = ListCompletionTimes(plan);
      const Duration start_clock = std::max(times[0], Duration(plan.clock_us()));
      for (size_t index = 1; index < times.size(); ++index) {
        const Duration playout_time = rendition.keyframes()[first_index + index].time - position;
        ASSERT_LE(times[index] + kMinGuardTime, start_clock + playout_time) << index;
      }
    }
  }
}

TEST_F(SegmentPlanTest, ADowngradeChangesOnlyLaterSegmentsAndKeepsTheirDeadlines) {
  Play(0, 0s);
  network_.RunFor(30s);
  const pb::StreamPlan former = WritePlan();
  network_.SetLimit({network_.GetRelay(0)}, Rate(network_.log.at(1).send_floor_bps()).ScaleBy(1.5));
  network_.RunFor(1s);
  const pb::StreamPlan plan = WritePlan();
  ASSERT_GT(plan.splices_size(), 1);

  const RenditionLadder ladder = network_.titles[0]->title->renditions();
  const KeyframeTable& keyframes = ladder[0].keyframes();
  const auto switch_index =
      static_cast<int>(keyframes.FindAtOrBeforeTime(Duration(plan.splices(1).time_us())));
  EXPECT_EQ(plan.segment_sizes(switch_index - 1), former.segment_sizes(switch_index - 1));
  EXPECT_LT(plan.segment_sizes(switch_index), former.segment_sizes(switch_index));
  const std::vector<Duration> times = ListCompletionTimes(plan);
  for (size_t index = switch_index - 1; index < times.size(); ++index) {
    EXPECT_LE(times[index] + 1s, keyframes[index].time + ComputeSegmentLead(ladder)) << index;
  }
}

TEST_F(SegmentPlanTest, ARestartDuringTheStartupKeepsTheLead) {
  network_.SetLimit({network_.GetRelay(0)}, 30_Mbps);
  Play(0, 1s);
  ASSERT_EQ(WritePlan().burst_end_offset(), 0);
  StreamProgress progress = network_.ReportProgress(1);
  progress.clock = 1500ms;
  progress.sent_offset = progress.acknowledged_offset = progress.fetched_offset = 1000_B;
  progress.is_clock_running = false;
  network_.ConfirmOutcome(network_.planner.ContinueStream(progress, std::nullopt, network_.now));
  EXPECT_EQ(network_.history.back().cause, pb::CAUSE_RECONNECT);
  EXPECT_GE(Duration(WritePlan().clock_us() + network_.log.at(1).startup_delay_us()),
            1s + ComputeSegmentLead(network_.titles[0]->title->renditions()));
}

TEST_F(SegmentPlanTest, TheWindowLimitsTheScheduleAndTheSegmentDuration) {
  const Rate rate = network_.titles[0]->title->renditions()[0].mean_rate();
  Play(0, 0s, 10s);
  EXPECT_LE(Bytes(WritePlan().client_buffer_bytes()), rate * 8s);
  Play(0, 0s);
  EXPECT_GT(Bytes(WritePlan().client_buffer_bytes()), rate * 8s);
  EXPECT_EQ(std::get<Refusal>(Play(0, 0s, 6s)).reason, RefusalReason::kBufferTooSmall);
}

}  // namespace
}  // namespace wavelength
