#include <gtest/gtest.h>

#include "tests/controller/core/scripted_shard.h"

namespace wavelength {
namespace {

// The round trip makes the acknowledgement timeout longer than the pause of relay-0.
class PausedRelayTest : public testing::Test {
 protected:
  PausedRelayTest() {
    relay_.round_trip = 200ms;
    shard_.RunFor(5s);
    for (StreamId id = 1; id <= 30; ++id) {
      if (shard_.ExecuteCall(MakePlayCall(id)).relay != "relay-0") continue;
      stream_ids_.push_back(id);
    }
    relay_.is_responsive = false;
    relay_.round_trip = 0ms;
    for (Duration elapsed{}; elapsed < 550ms; elapsed += 1ms) {
      shard_.RunFor(1ms);
      EXPECT_EQ(GetAvailability(), NodeAvailability::kUp);
    }
    shard_.ResumeNode(relay_);
  }

  void ReportFailures() {
    ASSERT_GE(stream_ids_.size(), 3);
    for (const StreamId id : stream_ids_) {
      shard_.ExecuteCall(
          {.kind = StreamCallKind::kLocate, .stream_id = id, .failed_relay = "relay-0"});
    }
  }

  NodeAvailability GetAvailability() {
    return shard_.controllers[0].core->GetStatus(shard_.now).nodes.at(2).availability;
  }

  ScriptedShard shard_;
  ScriptedNode& relay_ = shard_.GetNode("relay-0");
  std::vector<StreamId> stream_ids_;
};

TEST_F(PausedRelayTest, TimeoutsJustAfterThePauseCauseNoQuarantine) {
  shard_.RunFor(300ms);
  ReportFailures();
  EXPECT_EQ(GetAvailability(), NodeAvailability::kUp);
}

TEST_F(PausedRelayTest, LaterTimeoutsCauseAQuarantine) {
  shard_.RunFor(1600ms);
  ReportFailures();
  EXPECT_EQ(GetAvailability(), NodeAvailability::kDraining);
}

}  // namespace
}  // namespace wavelength
