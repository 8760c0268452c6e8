#include <gtest/gtest.h>

#include "protocol/send_lead.h"
#include "protocol/timing.h"
#include "tests/admission/test_network.h"

namespace wavelength {
namespace {

pb::StreamPlan WriteStartPlan(const TestNetwork& network, StreamId id) {
  pb::StreamPlan plan;
  network.planner.WritePlan({id, pb::CAUSE_PLAY, pb::CLOCK_STARTS_ON_CONNECT}, plan);
  return plan;
}

// The progress of a stream whose relay uses all of its lead.
StreamProgress ReportLeadingProgress(const TestNetwork& network, StreamId id) {
  StreamProgress progress = network.ReportProgress(id);
  progress.acknowledged_offset = progress.fetched_offset = progress.sent_offset =
      AddSendLead(progress.sent_offset, Bytes(WriteStartPlan(network, id).lead_end_offset()));
  return progress;
}

TEST(StartupLeadTest, BuffersOneSecondAtTheStartWithinTheClientBuffer) {
  TestNetwork network({});
  for (size_t index = 0; index < GetTestTitles().size(); ++index) {
    for (const Bytes buffer_size : {512_KiB, 4_MiB}) {
      const PlanOutcome outcome = network.PlayTitle(index, network.MakeRequest(0s, buffer_size));
      const StreamId id = std::get<StreamChange>(outcome).stream_id;
      EXPECT_LT(Bytes(WriteStartPlan(network, id).lead_end_offset()), buffer_size);
      if (buffer_size < 4_MiB) continue;
      network.now += network.planner.SummarizeStream(id).startup_delay;
      EXPECT_GE(ReportLeadingProgress(network, id).sent_offset,
                network.planner.EstimateProgress(id, network.now + 1s - kMinGuardTime).sent_offset);
    }
  }
}

TEST(StartupLeadTest, LeadingStreamsOfAFullRegionKeepTheirRenditionInAFailover) {
  TestNetwork network({.relay_count = 2, .relay_egress = 200_Mbps});
  network.SaturateLinks();
  network.now += 1s;
  const NodeIndex relay = network.GetRelay(0);
  for (const StreamId id : network.FindStreamsOn(relay)) {
    StreamProgress progress = ReportLeadingProgress(network, id);
    progress.is_connected = false;
    network.ConfirmOutcome(network.planner.ContinueStream(progress, relay, network.now));
  }
  EXPECT_TRUE(network.FindStreamsOn(relay).empty());
  EXPECT_TRUE(network.FindDowngradedStreams().empty());
}

}  // namespace
}  // namespace wavelength
