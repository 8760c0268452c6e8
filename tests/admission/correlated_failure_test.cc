#include <gmock/gmock.h>

#include "tests/admission/reference_ledger.h"

namespace wavelength {
namespace {

using testing::IsEmpty;

std::vector<StreamId> FindStreamsWithBackupInOwnDomain(const TestNetwork& network) {
  return network.FindStreams([&](const StreamSummary& summary) {
    return summary.path->backup_relay &&
           network.nodes[summary.path->relay].failure_domain ==
               network.nodes[*summary.path->backup_relay].failure_domain;
  });
}

// Returns the number of refused failovers. Other streams then shed load.
int FailRelays(TestNetwork& network, const std::vector<NodeIndex>& relays) {
  for (const NodeIndex relay : relays) network.SetAvailability(relay, NodeAvailability::kDown);
  int refusal_count = 0;
  for (const NodeIndex relay : relays) {
    for (const StreamId id : network.FindStreamsOn(relay)) {
      const StreamProgress progress = network.planner.EstimateProgress(id, network.now);
      refusal_count += std::holds_alternative<Refusal>(
          network.ConfirmOutcome(network.planner.ContinueStream(progress, relay, network.now)));
    }
  }
  network.RunFor(1s);
  return refusal_count;
}

constexpr AdmissionConfig kUncached{.max_cache_fraction = 0};

TEST(FailureDomainTest, PlacesEveryBackupInAnotherDomain) {
  TestNetwork network({.admission = kUncached,
                       .relay_count = 6,
                       .relay_egress = 50_Mbps,
                       .relays_per_failure_domain = 3});
  ReachFullLoad(network);
  EXPECT_GT(network.log.size(), 40);
  EXPECT_THAT(FindStreamsWithBackupInOwnDomain(network), IsEmpty());
}

TEST(FailureDomainTest, ProtectsStreamsIfAllRelaysShareOneDomain) {
  TestNetwork network(
      {.admission = kUncached, .relay_egress = 50_Mbps, .relays_per_failure_domain = 3});
  network.SaturateLinks();
  EXPECT_GT(network.log.size(), 10);
  EXPECT_EQ(FindStreamsWithBackupInOwnDomain(network).size(), network.log.size());
}

TEST(FailureDomainTest, MovesBackupsToADomainThatHasReturned) {
  TestNetwork network({.admission = kUncached, .relay_count = 4, .relays_per_failure_domain = 2});
  for (const NodeIndex index : {2, 3}) {
    network.SetAvailability(network.GetRelay(index), NodeAvailability::kDown);
  }
  for (size_t index = 0; index < 10; ++index) network.PlayTitle(index, network.MakeRequest());
  EXPECT_EQ(FindStreamsWithBackupInOwnDomain(network).size(), 10);
  network.SetAvailability(network.GetRelay(2), NodeAvailability::kUp);
  network.RunFor(2s);
  EXPECT_THAT(FindStreamsWithBackupInOwnDomain(network), IsEmpty());
}

TEST(FailureDomainTest, PlacesTheBackupOriginInAnotherDomain) {
  TestNetwork network({.admission = kUncached});
  for (const NodeIndex origin : {0, 1}) {
    network.nodes[origin].failure_domain = "rack-0";
    network.planner.SetNode(origin, network.nodes[origin], network.now);
  }
  for (size_t index = 0; index < 12; ++index) network.PlayTitle(index, network.MakeRequest());
  EXPECT_THAT(network.FindStreams([](const StreamSummary& summary) {
    return summary.path->origin == 2 || summary.path->backup_origin == 2;
  }),
              testing::SizeIs(12));
}

TEST(FailureDomainTest, ASpareForADomainKeepsEveryRenditionThroughItsLoss) {
  AdmissionConfig config = kUncached;
  config.reserve_for_failure_domains = true;
  TestNetwork network({.admission = config,
                       .relay_count = 6,
                       .relay_egress = 100_Mbps,
                       .relays_per_failure_domain = 2});
  ReachFullLoad(network);
  EXPECT_EQ(FailRelays(network, {network.GetRelay(0), network.GetRelay(1)}), 0);
  EXPECT_THAT(network.FindDowngradedStreams(), IsEmpty());
}

TEST(CorrelatedFailureTest, StreamsWhoseBackupHasFailedTooMakeOthersShedQuality) {
  TestNetwork network({.admission = kUncached, .relay_count = 10, .relay_egress = 60_Mbps});
  ReachFullLoad(network);
  const size_t stream_count = network.log.size();
  EXPECT_EQ(FailRelays(network, {network.GetRelay(0), network.GetRelay(1), network.GetRelay(2),
                                 network.GetRelay(3)}),
            0);
  EXPECT_EQ(network.FindStreamsInState(pb::STREAM_ADMITTED).size(), stream_count);
}

TEST(CorrelatedFailureTest, StreamsLeaveTwoSilentOriginsBeforeThoseAreDown) {
  TestNetwork network({.admission = kUncached});
  for (size_t index = 0; index < 12; ++index) network.PlayTitle(index, network.MakeRequest());
  const auto find_streams_without_origin = [&] {
    return network.FindStreams([](const StreamSummary& summary) {
      return summary.path->origin != 2 && summary.path->backup_origin != 2;
    });
  };
  ASSERT_THAT(find_streams_without_origin(), testing::Not(IsEmpty()));
  network.SetAvailability(0, NodeAvailability::kUnreachable);
  network.SetAvailability(1, NodeAvailability::kUnreachable);
  network.RunFor(100ms);
  EXPECT_THAT(find_streams_without_origin(), IsEmpty());
}

// Relays 0 and 2 are in region-0, which falls back to region-1.
class FallbackRegionTest : public testing::Test {
 protected:
  FallbackRegionTest() { network.planner.SetFallbackRegions("region-0", {"region-1"}); }

  // Returns the number of admitted plays.
  int PlayTitles(const std::string& region, int count) {
    pb::StreamRequest request = network.MakeRequest();
    request.set_region(region);
    int admitted_count = 0;
    for (int index = 0; index < count; ++index) {
      admitted_count += !GetRefusalReason(network.PlayTitle(index % 12, request));
      network.RunFor(200ms);
    }
    return admitted_count;
  }

  std::vector<StreamId> FindGuests() const {
    return network.FindStreams([this](const StreamSummary& summary) {
      return network.nodes[summary.path->relay].region != summary.region;
    });
  }

  void SetHomeAvailability(NodeAvailability availability) {
    for (const NodeIndex relay : home_relays) network.SetAvailability(relay, availability);
  }

  TestNetwork network{
      {.admission = kUncached, .relay_count = 4, .region_count = 2, .relay_egress = 100_Mbps}};
  const std::vector<NodeIndex> home_relays{network.GetRelay(0), network.GetRelay(2)};
};

TEST_F(FallbackRegionTest, TakesOnlyThePlaysThatTheirOwnRegionCannot) {
  EXPECT_EQ(PlayTitles("region-0", 10), 10);
  EXPECT_THAT(FindGuests(), IsEmpty());
  EXPECT_LT(PlayTitles("region-0", 150), 150);
  EXPECT_GT(FindGuests().size(), 15);
  EXPECT_TRUE(ReferenceLedger(network).FitsCapacity());
}

TEST_F(FallbackRegionTest, LeavesItsLastCapacityToItsOwnViewers) {
  EXPECT_LT(PlayTitles("region-0", 150), 150);
  EXPECT_EQ(PlayTitles("region-1", 1), 1);
}

TEST_F(FallbackRegionTest, IsNotUsedInTheOtherDirection) {
  EXPECT_LT(PlayTitles("region-1", 80), 80);
  EXPECT_THAT(FindGuests(), IsEmpty());
}

TEST_F(FallbackRegionTest, ServesAFailedRegionUntilItReturns) {
  PlayTitles("region-0", 10);
  network.RunFor(10s);
  EXPECT_EQ(FailRelays(network, home_relays), 0);
  EXPECT_EQ(PlayTitles("region-0", 2), 2);
  EXPECT_EQ(FindGuests().size(), 12);
  EXPECT_THAT(network.FindStreams([](const StreamSummary& stream) { return !stream.is_protected; }),
              IsEmpty());
  SetHomeAvailability(NodeAvailability::kUp);
  network.RunFor(60s);
  EXPECT_THAT(FindGuests(), IsEmpty());
  EXPECT_THAT(network.FindDowngradedStreams(), IsEmpty());
}

TEST_F(FallbackRegionTest, AGuestReturnsWithItsSeek) {
  SetHomeAvailability(NodeAvailability::kDown);
  ASSERT_EQ(PlayTitles("region-0", 1), 1);
  SetHomeAvailability(NodeAvailability::kUp);
  ASSERT_EQ(FindGuests().size(), 1);
  network.ConfirmOutcome(network.planner.SeekStream(network.last_id, 50s, network.now));
  EXPECT_THAT(FindGuests(), IsEmpty());
}

}  // namespace
}  // namespace wavelength
