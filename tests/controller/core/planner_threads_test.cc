// The controller's uses of the planner on several threads. ThreadSanitizer runs this module's
// tests, and not those of the admission module.
#include <gmock/gmock.h>

#include <future>

#include "admission/plan_encoder.h"
#include "tests/admission/test_network.h"

namespace wavelength {
namespace {

// Every figure that the planner reports about the nodes and the first shared link.
std::vector<int64_t> ListUsage(TestNetwork& network) {
  std::vector<ResourceId> resources{ResourceId::ForSharedLink(0)};
  for (NodeIndex node = 0; node < network.nodes.size(); ++node) {
    for (const auto kind : {ResourceKind::kEgress, ResourceKind::kIngress, ResourceKind::kBuffer}) {
      resources.push_back({node, kind});
    }
  }
  std::vector<int64_t> figures;
  for (const ResourceId resource : resources) {
    const ResourceUsage usage = network.planner.GetUsage(resource, network.now);
    figures.insert(figures.end(),
                   {usage.reserved, usage.backup_spare, usage.peak_demand, usage.floor_sum,
                    usage.stream_count, usage.cache_fill_count, usage.unprotected_count});
    figures.insert(figures.end(), usage.forecast.begin(), usage.forecast.end());
    figures.insert(figures.end(), usage.demand_forecast.begin(), usage.demand_forecast.end());
  }
  return figures;
}

std::map<StreamId, std::string> SerializeLog(const TestNetwork& network) {
  std::map<StreamId, std::string> records;
  for (const auto& [id, reservation] : network.log) records[id] = reservation.SerializeAsString();
  return records;
}

// A release with cache windows, behind a shared link, that fills the relays and the queue.
class PlannerThreadsTest : public testing::Test {
 protected:
  void SetUp() override {
    network_.AddSharedLink(kSharedLinkLimit);
    for (int index = 0; index < 200; ++index) {
      network_.PlayTitle(0, network_.MakeRequest(), 15min);
      if (index % 8 == 7) network_.RunFor(200ms);
    }
    ASSERT_TRUE(std::ranges::any_of(network_.log, [](const auto& entry) {
      return !entry.second.window_size_fractions().empty();
    }));
    ASSERT_THAT(network_.FindStreamsInState(pb::STREAM_QUEUED), testing::Not(testing::IsEmpty()));
  }

  // Gives `restored` all of the state of network_ except the planner's streams.
  void PrepareRestore(TestNetwork& restored) const {
    restored.planner.StartLedgerWorker();
    restored.AddSharedLink(kSharedLinkLimit);
    restored.now = network_.now;
    restored.log = network_.log;
  }

  static constexpr Rate kSharedLinkLimit = 400_Mbps;
  TitleList titles_ =
      GenerateTitles({.title_count = 1, .min_duration = 10min, .max_duration = 10min}).value();
  TestNetwork network_{{.relay_count = 6,
                        .origin_egress = 60_Mbps,
                        .relay_egress = 40_Mbps,
                        .relay_buffer = 256_MiB,
                        .relays_per_failure_domain = 2},
                       titles_};
};

TEST_F(PlannerThreadsTest, ParallelRestoreGivesTheLedgerAndTheDecisionsOfASerialOne) {
  TestNetwork serial(network_.options, titles_);
  TestNetwork parallel(network_.options, titles_);
  PrepareRestore(serial);
  PrepareRestore(parallel);
  std::vector<LoggedStream> streams;
  for (const auto& [id, reservation] : network_.log) {
    serial.planner.RestoreStream(id, serial.titles[0], reservation, serial.now);
    streams.push_back({id, parallel.titles.data(), reservation.path().relay()});
  }
  const auto read_record = [&](size_t index, pb::StreamRecord& record) {
    *record.mutable_reservation() = network_.log.at(streams[index].id);
  };
  parallel.planner.RestoreStreams(
      streams, /*thread_count=*/6, read_record, [](size_t) {}, parallel.now);
  EXPECT_EQ(ListUsage(parallel), ListUsage(serial));

  for (TestNetwork* restored : {&serial, &parallel}) {
    restored->SetAvailability(restored->GetRelay(0), NodeAvailability::kDraining);
    restored->RunFor(2s);
  }
  EXPECT_THAT(serial.history, testing::Not(testing::IsEmpty()));
  EXPECT_EQ(SerializeLog(parallel), SerializeLog(serial));
}

TEST_F(PlannerThreadsTest, CapturedPlansAreEncodedWhileTheirStreamsEnd) {
  std::vector<PlanSource> sources;
  pb::NodeCommand expected;
  const std::vector<StreamId> ids = network_.FindStreamsInState(pb::STREAM_ADMITTED);
  for (const StreamId id : ids) {
    const StreamChange change{id, pb::CAUSE_PLAY, pb::CLOCK_RUNNING};
    sources.push_back(network_.planner.CapturePlan(change));
    network_.planner.WritePlan(change, *expected.add_prepares());
  }
  auto encoded = std::async(std::launch::async, [&] {
    pb::NodeCommand command;
    PlanEncoder().AppendPlans(std::exchange(sources, {}), command);
    return command.SerializeAsString();
  });
  for (const StreamId id : ids) {
    network_.ConfirmOutcome(network_.planner.EndStream(id, pb::CAUSE_STOP, network_.now));
  }
  network_.RunFor(200ms);
  EXPECT_EQ(encoded.get(), expected.SerializeAsString());
}

}  // namespace
}  // namespace wavelength
