// Expected failures: where a controller cannot tell a vanished viewer from a live one.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/controller/core/scripted_shard.h"

namespace wavelength {
namespace {

// Has one connected viewer.
class VanishLimitTest : public testing::Test {
 protected:
  VanishLimitTest() {
    pb::StreamReport& report = relay_.next_reports.emplace_back();
    report.set_kind(pb::REPORT_CONNECTED);
    report.set_stream_id(1);
    report.set_generation(admission_.generation);
    report.set_is_connected(true);
    shard_.RunFor(1s);
  }

  int64_t CountStreams() { return shard_.controllers[0].core->GetStatus(shard_.now).stream_count; }

  ScriptedShard shard_;
  StreamReply admission_ = shard_.ExecuteCall(MakePlayCall(1));
  ScriptedNode& relay_ = shard_.GetNode(admission_.relay);
};

TEST_F(VanishLimitTest, ReleasesAViewerThatVanishesWhileItsRelayIsCutOffFromTheController) {
  relay_.is_responsive = false;
  shard_.RunFor(15s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(CountStreams(), 0), "CountStreams");
}

TEST_F(VanishLimitTest, KeepsALiveViewerThatLosesItsRelayAndReachesNoController) {
  relay_.is_responsive = relay_.is_seen_by_peers = false;
  shard_.RunFor(12s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(CountStreams(), 1), "CountStreams");
}

}  // namespace
}  // namespace wavelength
