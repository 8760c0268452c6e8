#include "tests/admission/reference_ledger.h"

namespace wavelength {
namespace {

using SharedLinkTest = PolicyTest;
INSTANTIATE_TEST_SUITE_P(Policies, SharedLinkTest, ListPolicies());

std::set<StreamId> FindStreamsUsing(const TestNetwork& network, ResourceId link) {
  std::set<StreamId> ids;
  for (const auto& [id, reservation] : network.log) {
    if (network.planner.UsesResource(id, link)) ids.insert(id);
  }
  return ids;
}

void PlayTitles(TestNetwork& network, int count) {
  for (int i = 0; i < count; ++i) {
    ASSERT_FALSE(
        GetRefusalReason(network.PlayTitle(i % network.titles.size(), network.MakeRequest())));
  }
}

TEST_P(SharedLinkTest, FillsTheLinkAndNamesItInTheRefusal) {
  for (const bool has_worker : {false, true}) {
    TestNetwork network({.admission = MakeConfig()});
    if (has_worker) network.planner.StartLedgerWorker();
    const ResourceId link = network.AddSharedLink(500_Mbps);
    network.SaturateLinks();
    EXPECT_TRUE(ReferenceLedger(network).SurvivesAnyFailure());
    EXPECT_GT(network.planner.GetUsage(link, network.now).peak_demand, 480'000'000);
    const PlanOutcome outcome = network.PlayTitle(0, network.MakeRequest());
    EXPECT_EQ(std::get<Refusal>(outcome).resource, link);
    EXPECT_EQ(network.planner.FormatResource(link), "link-0");
  }
}

TEST_P(SharedLinkTest, OverlappingLinksKeepTheSpareForEveryFailure) {
  TestNetwork network({.admission = MakeConfig(), .origin_count = 4, .relay_count = 4});
  network.AddSharedLink(300_Mbps, {0, 1});
  network.AddSharedLink(400_Mbps, {2, 3});
  network.AddSharedLink(100_Mbps, {1, 2}, {network.GetRelay(0), network.GetRelay(1)});
  network.SaturateLinks();
  EXPECT_GT(network.log.size(), 80);
  EXPECT_TRUE(ReferenceLedger(network).SurvivesAnyFailure());
}

TEST_P(SharedLinkTest, CountsTheStreamsThatCrossALinkBeforeItHasABudget) {
  TestNetwork network({.admission = MakeConfig()});
  network.planner.StartLedgerWorker();
  const ResourceId early = network.AddSharedLink(10_Gbps, {0, 1});
  const ResourceId late = network.AddSharedLink(std::nullopt, {0, 1});
  PlayTitles(network, 100);
  network.RunFor(20s);
  const auto get_usage = [&](ResourceId id) { return network.planner.GetUsage(id, network.now); };
  ASSERT_GT(get_usage(early).reserved, 0);
  EXPECT_EQ(get_usage(late).reserved, get_usage(early).reserved);

  network.SetLimit(late, 10_Gbps);
  EXPECT_EQ(get_usage(late).forecast, get_usage(early).forecast);
  EXPECT_EQ(get_usage(late).backup_spare, get_usage(early).backup_spare);
  EXPECT_EQ(get_usage(late).stream_count, std::ssize(FindStreamsUsing(network, late)));

  network.links[1].origins = {2};
  network.SetLimit(late, 10_Gbps);
  EXPECT_EQ(get_usage(late).forecast, get_usage({2}).forecast);
  for (const StreamId id : network.FindStreamsInState(pb::STREAM_ADMITTED)) {
    network.ConfirmOutcome(network.planner.EndStream(id, pb::CAUSE_STOP, network.now));
  }
  EXPECT_EQ(get_usage(late).reserved + get_usage(late).backup_spare, 0);
}

TEST_P(SharedLinkTest, ADropChangesOnlyTheStreamsThatCrossTheLink) {
  TestNetwork network(
      {.admission = MakeConfig(), .relay_count = 6, .region_count = 2, .relay_ingress = 300_Mbps});
  const ResourceId link = network.AddSharedLink(
      500_Mbps, {}, {network.GetRelay(0), network.GetRelay(2), network.GetRelay(4)});
  ReachFullLoad(network);
  const std::set<StreamId> crossing = FindStreamsUsing(network, link);
  ASSERT_LT(crossing.size(), network.log.size());
  network.history.clear();
  network.SetLimit(link, 300_Mbps);
  network.RunFor(1s);

  for (const auto& [id, reservation] : network.log) {
    EXPECT_EQ(network.planner.IsPathCongested(id, network.now), crossing.contains(id));
  }
  EXPECT_TRUE(ReferenceLedger(network).FitsCapacity());
  EXPECT_TRUE(network.FindStreamsInState(pb::STREAM_SUSPENDED).empty());
  ASSERT_FALSE(network.FindDowngradedStreams().empty());
  for (const StreamChange& change : network.history)
    EXPECT_TRUE(crossing.contains(change.stream_id));
  network.SetLimit(link, 500_Mbps);
  network.RunFor(40s);
  EXPECT_LE(network.FindDowngradedStreams().size(), crossing.size() / 50);
}

TEST_P(SharedLinkTest, MovesStreamsOnlyToPathsThatAvoidTheLink) {
  // By another origin, and by another relay.
  for (const auto& [origins, relays] :
       {std::pair<std::vector<NodeIndex>, std::vector<NodeIndex>>{{0, 1}, {}}, {{}, {3, 4}}}) {
    TestNetwork network({.admission = MakeConfig(), .relay_count = 4});
    PlayTitles(network, 100);
    network.RunFor(20s);
    network.history.clear();
    const ResourceId link = network.AddSharedLink(20_Mbps, origins, relays);
    network.RunFor(1s);

    EXPECT_TRUE(ReferenceLedger(network).FitsCapacity());
    EXPECT_TRUE(network.FindDowngradedStreams().empty());
    ASSERT_FALSE(network.history.empty());
    for (const StreamChange& change : network.history) {
      EXPECT_TRUE(change.cause != pb::CAUSE_CAPACITY_DROP ||
                  !network.planner.UsesResource(change.stream_id, link));
    }
  }
}

TEST_P(SharedLinkTest, ClearsTwoOverlappingLinksThatDropTogether) {
  TestNetwork network({.admission = MakeConfig()});
  const std::array links{network.AddSharedLink(500_Mbps), network.AddSharedLink(500_Mbps)};
  ReachFullLoad(network);
  for (const ResourceId link : links) network.SetLimit(link, 300_Mbps);
  network.RunFor(1s);
  EXPECT_TRUE(ReferenceLedger(network).FitsCapacity());
  EXPECT_FALSE(network.FindDowngradedStreams().empty());
  EXPECT_TRUE(network.FindStreamsInState(pb::STREAM_SUSPENDED).empty());
}

TEST_P(SharedLinkTest, AClosedLinkAdmitsNobodyAndStatesTheReason) {
  TestNetwork network({.admission = MakeConfig()});
  network.planner.StartLedgerWorker();
  const ResourceId link = network.AddSharedLink(10_Gbps);
  network.planner.CloseLink(link, network.now, ClosureReason::kLateDelivery);
  EXPECT_EQ(network.planner.GetUsage(link, network.now).closure, ClosureReason::kLateDelivery);
  const PlanOutcome outcome = network.PlayTitle(0, network.MakeRequest());
  EXPECT_TRUE(std::get<Refusal>(outcome).detail.ends_with("late_delivery"));
  network.RunFor(2s);
  PlayTitles(network, 1);
}

TEST_P(SharedLinkTest, TheBackupOriginIsInAnotherSite) {
  TestNetwork network({.admission = MakeConfig()});
  network.nodes[2].site = "other";
  network.SetAvailability(2, NodeAvailability::kUp);
  PlayTitles(network, 60);
  for (const auto& [id, reservation] : network.log) {
    EXPECT_NE(network.nodes[reservation.path().origin()].site,
              network.nodes[reservation.path().backup_origin()].site);
  }
}

}  // namespace
}  // namespace wavelength
