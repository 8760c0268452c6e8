#include "tests/client/client_core_fixture.h"

namespace wavelength {
namespace {

TEST_F(ClientCoreTest, RepeatsAFailoverThatExceedsTheRateOfChanges) {
  StartPlayback(40);
  core.HandleMediaFailure(MediaFailure::kConnectionLost, now);
  AdvanceClock(50ms);
  SendProblem(ProblemReason::kQuotaExceeded);
  AdvanceClock(200ms);
  EXPECT_EQ(GetLastCall().kind, StreamCallKind::kLocate);
  EXPECT_FALSE(event_times.contains(ClientEventKind::kFailed));
}

}  // namespace
}  // namespace wavelength
