#include <gmock/gmock.h>

#include <future>

#include "relay/core/segment_router.h"
#include "relay/driver/cmaf_video_body.h"
#include "tests/media/test_segments.h"

namespace wavelength {
namespace {

class AudioSegmentStoreTest : public testing::Test {
 protected:
  std::unique_ptr<CmafVideoBody> BeginVideo(uint32_t index, uint64_t generation = 5) {
    auto body = std::make_unique<CmafVideoBody>(CmafVideoBody::Options{store_, {1, generation}},
                                                title_.GetInterval(index));
    std::string input = title_.MakeSegment(index);
    const iovec buffer{input.data(), input.size()};
    body->AppendInput({&buffer, 1}, 1_B * input.size());
    return body;
  }

  static void CompleteVideo(std::unique_ptr<CmafVideoBody> body) {
    std::string output;
    body->WriteFrames(/*is_input_complete=*/true, output);
  }

  // The indexes of the segment's first and last frame.
  std::string RequestAudio(uint32_t index, uint32_t track_index = 0, uint64_t generation = 5) {
    const auto body = RunBlocking(
        store_->WaitForSegment({1, generation}, {{TrackKind::kAudio, track_index}}, index));
    if (!body) return "absent";
    const std::vector<TestSample> samples = ParseFragments(*body);
    return samples.front().data + "-" + samples.back().data;
  }

  const TestTitle title_{.segment_count = 10, .audio_frame_count = 470};
  const std::shared_ptr<AudioSegmentStore> store_ = std::make_shared<AudioSegmentStore>();
};

TEST_F(AudioSegmentStoreTest, KeepsTheLastSegments) {
  CompleteVideo(BeginVideo(0));
  EXPECT_EQ(RequestAudio(0), "0-44");
  for (const uint32_t index : {1, 2, 3, 4}) CompleteVideo(BeginVideo(index));
  EXPECT_EQ(RequestAudio(0), "absent");
  EXPECT_EQ(RequestAudio(1), "absent");
  EXPECT_EQ(RequestAudio(2), "91-137");
  EXPECT_EQ(RequestAudio(3), "138-184");
  EXPECT_EQ(RequestAudio(3, /*track_index=*/1), "absent");
}

TEST_F(AudioSegmentStoreTest, ServesEachSegmentOnce) {
  for (const uint32_t index : {0, 1, 2}) CompleteVideo(BeginVideo(index));
  EXPECT_EQ(RequestAudio(1, /*track_index=*/1), "absent");
  EXPECT_EQ(RequestAudio(1, kMaxAudioTrackCount), "absent");
  EXPECT_EQ(RequestAudio(1), "45-90");
  EXPECT_EQ(RequestAudio(1), "absent");
  EXPECT_EQ(RequestAudio(2), "91-137");  // It starts in the segment that has been served.
  EXPECT_EQ(RequestAudio(0), "0-44");
  EXPECT_EQ(RequestAudio(0), "absent");
}

TEST_F(AudioSegmentStoreTest, ARequestWaitsForItsVideo) {
  CompleteVideo(BeginVideo(2));
  auto video = BeginVideo(3);
  EXPECT_EQ(RequestAudio(2), "absent");  // It starts in segment 1.
  auto audio = std::async(std::launch::async, [this] { return RequestAudio(3); });
  EXPECT_EQ(audio.wait_for(20ms), std::future_status::timeout);
  CompleteVideo(std::move(video));
  EXPECT_EQ(audio.get(), "138-184");
}

TEST_F(AudioSegmentStoreTest, AnInterruptedVideoHasNoAudio) {
  BeginVideo(0);
  EXPECT_EQ(RequestAudio(0), "absent");
}

TEST_F(AudioSegmentStoreTest, ALaterPlanOrAReleaseEndsTheSession) {
  CompleteVideo(BeginVideo(0));
  CompleteVideo(BeginVideo(0, /*generation=*/6));
  EXPECT_EQ(RequestAudio(0), "absent");
  store_->EraseSession({1, 5});
  EXPECT_EQ(RequestAudio(0, 0, 6), "0-44");
  store_->EraseSession({1, 6});
  EXPECT_EQ(RequestAudio(0, 0, 6), "absent");
}

TEST(AudioRouteTest, AudioFollowsItsVideoAndDoesNotMoveIt) {
  SegmentRouter<int, char> router;
  const Instant now{1s};
  const auto route_audio = [&](uint32_t index, uint32_t track_index = 0) {
    const auto result = router.RouteAudioRequest(1, track_index, index, /*max_distance=*/2);
    return result.route.value_or(result.is_ahead ? '+' : '-');
  };
  EXPECT_EQ(route_audio(5), '+');
  router.SetRoute(1, 5, 'a', now);
  EXPECT_EQ(route_audio(5), '-');
  EXPECT_EQ(route_audio(7), 'a');
  EXPECT_EQ(route_audio(7), '-');
  EXPECT_EQ(route_audio(7, /*track_index=*/1), 'a');
  EXPECT_EQ(route_audio(8), '+');
  for (const uint32_t index : {6, 7, 8, 9}) EXPECT_EQ(router.RouteRequest(1, index, now), 'a');
  EXPECT_EQ(route_audio(6), '-');
  EXPECT_EQ(route_audio(8), 'a');
}

TEST(AudioRouteTest, ARequestThatAnotherRelayHasRedirectedRepairsTheRoute) {
  SegmentRouter<int, char> router;
  const Instant now{1s};
  router.SetRoute(1, 5, 'a', now);
  router.RepairRoute(1, 4, 'b', now);
  EXPECT_EQ(router.RouteRequest(1, 6, now), 'a');
  router.RepairRoute(1, 6, 'b', now);
  EXPECT_EQ(router.RouteRequest(1, 7, now), 'b');
  EXPECT_EQ(router.RouteAudioRequest(1, 0, 7, /*max_distance=*/2).route, 'b');
}

}  // namespace
}  // namespace wavelength
