#include <gtest/gtest.h>

#include "capacity/link_rates.h"
#include "capacity/media/batch_cycle.h"
#include "capacity/media/capacity_estimator.h"
#include "media/trace.h"
#include "tests/controller/core/scripted_shard.h"

namespace wavelength {
namespace {

// The cluster of test_unmeasured_ingress.py on a virtual clock, where no play needs a retry. A
// CapacityEstimator measures the relay's ingress, and the one origin cannot supply its headroom.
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
    shard_.GetNode("relay-0").amend_acknowledgement = [this, origin_goodput](
                                                          const pb::NodeCommand& command,
                                                          pb::NodeMessage& message) {
      while (ingress_time_ + kSlotTime <= shard_.now)
        RunIngressSlot(Rate(command.ingress_demand_bps()), origin_goodput);
      message.mutable_capacity()->mutable_ingress()->set_measured_bps(ingress_.measured().count());
    };
    shard_.RunFor(8s);
  }

  // The origin supplies each offer up to `origin_goodput`, and the ingress has no queue.
  void RunIngressSlot(Rate demand, Rate origin_goodput) {
    if (slot_count_++ % kSlotsPerCycle == 0) ingress_.StartCycle(ingress_time_);
    ingress_.SetDemand(demand, ingress_time_);
    const Rate offer = ingress_.GetOffer(ingress_time_).value_or(LinkOffer()).rate;
    const Bytes size = std::min(offer, origin_goodput) * kSlotTime;
    ingress_time_ += kSlotTime;
    ingress_.AddSlot({.end_time = ingress_time_,
                      .duration = kSlotTime,
                      .delivered = size,
                      .submitted = size,
                      .queue_delay = 0us,
                      .timestamp_count = 1});
  }

  CapacityEstimator ingress_{LinkKind::kNode, ConvertWireRateToGoodput(10_Gbps), /*byte_scale=*/1};
  int slot_count_ = 0;
  ScriptedShard shard_{/*relay_count=*/1, 10_Gbps};
  Instant ingress_time_ = shard_.now;
};

TEST_P(SmallOriginTest, NoPlayOfAPinnedTitleIsRefusedWhileItsFillsRun) {
  ASSERT_FALSE(shard_.ExecuteCommand(pb::OperatorRecord::PIN_TITLE, "title-0").problem);
  // The parameter shifts the plays against the estimator's cycles.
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

INSTANTIATE_TEST_SUITE_P(DelayMs, SmallOriginTest, ::testing::Range(0, 1000, 100));

}  // namespace
}  // namespace wavelength
