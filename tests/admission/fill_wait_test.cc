// An expected failure: a cached stream has no floor on an origin.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/admission/test_network.h"

namespace wavelength {
namespace {

TEST(FillWaitTest, ASeekAheadOfItsFillPlaysAtOnceWhileItsOriginIsFull) {
  TestNetwork network({.origin_count = 1, .relay_count = 1, .origin_egress = 100_Mbps});
  network.planner.SetTitlePinned(network.titles[0], true);
  network.RunFor(4s);
  const StreamId id = std::get<StreamChange>(network.PlayTitle(0, network.MakeRequest())).stream_id;
  ASSERT_NE(network.log.at(id).cache_fill_id(), 0);
  for (size_t index = 1; index < 6; ++index) network.PlayTitle(index, network.MakeRequest());
  network.SetLimit({0}, network.planner.GetPeakLoad({0}, network.now));
  network.ConfirmOutcome(network.planner.SeekStream(id, 280s, network.now));
  const pb::StreamState state = network.planner.SummarizeStream(id).state;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(state, pb::STREAM_ADMITTED), "state");
}

}  // namespace
}  // namespace wavelength
