#include <gtest/gtest.h>

#include "media/trace.h"
#include "tests/capacity/model_link.h"
#include "tests/controller/core/scripted_shard.h"

namespace wavelength {
namespace {

// The cluster of test_unmeasured_ingress.py on a virtual clock, where no play needs a retry. A
// LinkEstimator measures the relay's ingress, and the one origin cannot supply its headroom.
class SmallOriginTest : public ::testing::TestWithParam<int> {
 protected:
  void SetUp() override {
    std::string trace;
    for (int index = 0; index < 7500; ++index) {
      trace += index >= 1000 && index < 1400 ? "25000\n" : "2800\n";
    }
    const GeneratedCatalogSpec spec{.min_duration = 300s,
                                    .max_duration = 300s,
                                    .min_mean_rate = 797_kbps,  // That of the trace.
                                    .max_mean_rate = 797_kbps,
                                    .traces = {ParseTrace(trace).value().frames}};
    shard_.titles().Put({GenerateTitles(spec).value().front(), {"origin-0"}});

    const Rate origin_goodput = ConvertWireRateToGoodput(6_Mbps);
    shard_.GetNode("origin-0").link_rate = origin_goodput.ScaleBy(kUsableGoodputFraction);
    ingress_.peer_capacity = origin_goodput / kFullRate;
    shard_.GetNode("relay-0").amend_acknowledgement = [this](const pb::NodeCommand& command,
                                                             pb::NodeMessage& message) {
      ingress_.RunFor(shard_.now - std::exchange(ingress_time_, shard_.now));
      const Rate usable_rate = kFullRate.ScaleBy(kUsableGoodputFraction);
      ingress_.SetLoad(Rate(command.ingress_demand_bps()) / usable_rate, 0);
      message.mutable_capacity()->mutable_ingress()->set_measured_bps(
          usable_rate.ScaleBy(ingress_.GetMeasured()).count());
    };
    shard_.RunFor(8s);
  }

  ModelLink ingress_{0, 0};
  ScriptedShard shard_{/*relay_count=*/1, 10_Gbps};
  Instant ingress_time_ = shard_.now;
};

TEST_P(SmallOriginTest, NoPlayOfAPinnedTitleIsRefusedWhileItsFillsRun) {
  ASSERT_FALSE(shard_.ExecuteCommand(pb::OperatorRecord::PIN_TITLE, "title-0").problem);
  // The parameter shifts the plays against the probes, whose longest period is about 5 s.
  shard_.RunFor(5s + GetParam() * 1ms);
  for (StreamId id = 1; id <= 13; ++id) {
    StreamCall call = MakePlayCall(id);
    call.buffer_size = 512_KiB;
    call.max_wait = 0s;
    const StreamReply reply = shard_.ExecuteCall(call);
    ASSERT_FALSE(reply.problem) << "play " << id << ": " << reply.problem->resource << ": "
                                << reply.problem->detail;
    ASSERT_EQ(reply.state, pb::STREAM_ADMITTED);
  }
}

INSTANTIATE_TEST_SUITE_P(DelayMs, SmallOriginTest, ::testing::Range(0, 5000, 100));

}  // namespace
}  // namespace wavelength
