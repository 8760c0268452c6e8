#include "testbed/control_plane/call_report.h"

#include <gtest/gtest.h>

namespace wavelength {
namespace {

TEST(CallReportTest, OnlyAStopThatTheLogHasIsNoLostAdmission) {
  using enum StreamCallKind;
  const std::vector<std::string> causes{"stop", "vanish", "none"};  // By stream ID.
  std::vector<CallSample> samples{{.outcome = "unknown_stream", .kind = kStop, .stream_id = 0},
                                  {.outcome = "unknown_stream", .kind = kLocate, .stream_id = 0},
                                  {.outcome = "unknown_stream", .kind = kStop, .stream_id = 1},
                                  {.outcome = "unknown_stream", .kind = kStop, .stream_id = 2}};
  const auto counts = ResolveUnknownStreams(samples, [&](StreamId id) { return causes[id]; });
  EXPECT_EQ(counts.value(), (boost::json::object{{"stop", 2}, {"vanish", 1}, {"none", 1}}));
  EXPECT_EQ(samples[0].outcome, "ok");
  EXPECT_EQ(SummarizeCalls(Scenario(), samples).at("lost_admission_count"), 3);
}

}  // namespace
}  // namespace wavelength
