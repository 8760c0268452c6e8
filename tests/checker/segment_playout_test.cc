#include "checker/segment_playout.h"

#include <gmock/gmock.h>

namespace wavelength {
namespace {

using enum ViewerEventKind;
using testing::ElementsAre;
using testing::Pair;

// Plays four segments of 2 s, with one frame each.
class SegmentPlayoutTest : public testing::Test {
 protected:
  void Deliver(uint32_t frame_index, Duration now) {
    playout_.BeginSegment("relay-0", now);
    const ParsedFrame frame{frame_index, 0, 1_B, 2s * frame_index, /*is_keyframe=*/true};
    playout_.CompleteSegment({&frame, 1}, now);
  }

  std::vector<std::pair<ViewerEventKind, Duration>> events_;
  SegmentPlayout playout_{
      {.segment_times = {0s, 2s, 4s, 6s, 8s},
       .player = {.window = 3s},
       .record_event =
           [this](const ViewerEvent& event) { events_.emplace_back(event.kind, event.time); }},
      0s,
      0s};
};

TEST_F(SegmentPlayoutTest, AnIncompleteSegmentIsAStall) {
  Deliver(0, 1s);
  playout_.BeginSegment("relay-0", 2s);
  Deliver(1, 4s);
  EXPECT_THAT(events_, ElementsAre(Pair(kConnected, 1s), Pair(kStarted, 1s), Pair(kStalled, 3s),
                                   Pair(kStallEnded, 4s)));
}

TEST_F(SegmentPlayoutTest, AFullWindowDelaysTheNextRequest) {
  Deliver(0, 1s);
  Deliver(1, 1s);
  EXPECT_FALSE(playout_.NeedsSegment());
  EXPECT_EQ(playout_.Advance(1s), 2s);
  playout_.Advance(2s);
  EXPECT_TRUE(playout_.NeedsSegment());
}

TEST_F(SegmentPlayoutTest, ASkipExcusesOnlyWaitsOfItsOwnDistance) {
  Deliver(0, 1s);
  EXPECT_FALSE(playout_.Seek(1500ms, 2s));
  Deliver(1, 3s);
  events_.clear();
  Deliver(2, 7s);
  EXPECT_THAT(events_, testing::IsSupersetOf({Pair(kSeekStarted, 5000ms), Pair(kStalled, 5500ms),
                                              Pair(kStallEnded, 7000ms)}));
}

TEST(SegmentSeekTest, ADetectableSeekToTheSegmentAfterTheNextExcusesNoLaterStall) {
  std::vector<ViewerEventKind> kinds;
  SegmentPlayout::Options options{
      .player = {30s, PositionSignal::kPositionTrack},
      .record_event = [&](const ViewerEvent& event) { kinds.push_back(event.kind); }};
  for (int index = 0; index <= 30; ++index) options.segment_times.push_back(2s * index);
  SegmentPlayout playout(options, 0s, 0s);
  const auto deliver = [&](uint32_t count, Duration now) {
    for (; count > 0; --count) {
      const uint32_t index = playout.next_segment_index();
      const ParsedFrame frame{index, 0, 1_B, 2s * index, /*is_keyframe=*/true};
      playout.BeginSegment("relay-0", now);
      playout.CompleteSegment({&frame, 1}, now);
    }
  };
  deliver(10, 0s);
  ASSERT_TRUE(playout.Seek(22s, 7s));
  deliver(5, 7s);
  deliver(1, 18s);
  EXPECT_THAT(kinds, testing::Contains(kStalled));
}

TEST_F(SegmentPlayoutTest, AWrongSegmentIsAViolation) {
  Deliver(0, 1s);
  Deliver(2, 2s);
  EXPECT_EQ(events_.back().first, kGap);
  EXPECT_TRUE(playout_.Seek(6s, 2s));
  Deliver(1, 3s);
  EXPECT_THAT(events_, testing::Contains(Pair(kCorrupt, 3s)));
}

}  // namespace
}  // namespace wavelength
