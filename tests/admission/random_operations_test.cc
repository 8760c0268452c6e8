#include <numeric>

#include "tests/admission/reference_ledger.h"

namespace wavelength {
namespace {

using RandomOperationsTest = PolicyTest;
INSTANTIATE_TEST_SUITE_P(Policies, RandomOperationsTest, ListPolicies());

// A seed whose last digit is at least this has a ledger worker, and links that start with ample
// free capacity.
constexpr int kFirstWorkerDigit = 6;
constexpr int kOperationCount = 500;

// Networks have shared links from this seed on.
constexpr uint64_t kFirstSharedLinkSeed = 10'000;

// --gtest_random_seed=N selects 1,000 seeds from N. The default seeds from 43 to 1874 have found
// defects.
std::vector<uint64_t> ListSeeds() {
  const int first_seed = GTEST_FLAG_GET(random_seed);
  if (first_seed == 0)
    return {0,   1,   2,   3,    4,    5,      6,      7,      8,      9,     43,
            161, 782, 955, 1054, 1874, 10'001, 10'002, 10'003, 10'008, 10'009};
  std::vector<uint64_t> seeds(1000);
  std::iota(seeds.begin(), seeds.end(), first_seed);
  return seeds;
}

// Every figure that the planner reports about every resource.
std::vector<int64_t> ListUsage(Planner& planner, const TestNetwork& network) {
  std::vector<int64_t> figures;
  for (NodeIndex node = 0; node < network.nodes.size(); ++node) {
    for (const auto kind : {ResourceKind::kEgress, ResourceKind::kIngress, ResourceKind::kBuffer}) {
      const ResourceUsage usage = planner.GetUsage({node, kind}, network.now);
      figures.insert(figures.end(), {usage.reserved, usage.backup_spare, usage.floor_sum,
                                     usage.stream_count, usage.unprotected_count});
      figures.insert(figures.end(), usage.forecast.begin(), usage.forecast.end());
    }
  }
  return figures;
}

Polyline DecodePolyline(const pb::Polyline& message) {
  Polyline points;
  for (int i = 0; i < message.time_us_size(); ++i) {
    points.push_back({Duration(message.time_us(i)), Bytes(message.offset(i))});
  }
  return points;
}

// Checks the relay's buffer at every point, and the client's at every keyframe of the last splice.
void ExpectValidPlan(const TestNetwork& network, const StreamChange& change) {
  const StreamSummary summary = network.planner.SummarizeStream(change.stream_id);
  if (summary.state != pb::STREAM_ADMITTED) return;
  pb::StreamPlan plan;
  network.planner.WritePlan(change, plan);
  const Polyline send = DecodePolyline(plan.send_schedule());
  const Polyline fetch = DecodePolyline(plan.fetch_schedule());
  for (const Polyline* points : {&send, &fetch}) {
    ASSERT_EQ(std::ranges::adjacent_find(*points, std::greater_equal(), &SchedulePoint::time),
              points->end());
    ASSERT_EQ(points->back().offset, Bytes(plan.end_offset()));
    for (const auto [time, offset] : *points) {
      const Bytes level = EvaluatePolyline(fetch, time) - EvaluatePolyline(send, time);
      ASSERT_GE(level, -kRoundingMargin);
      ASSERT_LE(level, Bytes(plan.relay_buffer_bytes()));
    }
  }
  const pb::Splice& splice = *plan.splices().rbegin();
  const KeyframeTable& keyframes =
      summary.title->title->renditions()[splice.rendition()].keyframes();
  // The startup delay of a resume sets the clock back, to before frames that were already played.
  const Duration start_time = std::max({Duration(splice.time_us()), Duration(plan.clock_us()),
                                        network.stopped_clocks.at(change.stream_id)});
  for (size_t i = keyframes.FindAtOrBeforeTime(start_time) + 1; i < keyframes.size(); ++i) {
    const Bytes level = EvaluatePolyline(send, keyframes[i].time) - keyframes[i].offset -
                        Bytes(splice.stream_offset() - splice.source_offset());
    ASSERT_GT(level, 0_B);
    ASSERT_LE(level, summary.client_buffer_size);
  }
}

PlanOutcome DrawOperation(TestNetwork& network) {
  Random& random = network.random;
  Planner& planner = network.planner;
  const Duration position = FromSeconds(random.DrawUniform(0, 310));
  if (network.log.empty() || random.DrawBernoulli(0.5)) {
    const Bytes buffer_size = 512_KiB * (1 + random.DrawIndex(16));
    return planner.AdmitStream(++network.last_id,
                               network.titles[random.DrawIndex(network.titles.size())],
                               network.MakeRequest(position, buffer_size), 30s, network.now);
  }
  const auto& [id, reservation] =
      *std::next(network.log.begin(), random.DrawIndex(network.log.size()));
  if (reservation.state() == pb::STREAM_QUEUED || random.DrawBernoulli(0.2)) {
    return planner.EndStream(id, pb::CAUSE_STOP, network.now);
  }
  if (random.DrawBernoulli(0.3)) return planner.SeekStream(id, position, network.now);
  StreamProgress progress = planner.EstimateProgress(id, network.now);
  progress.is_connected = random.DrawBernoulli(0.5);
  if (random.DrawBernoulli(0.6)) return planner.ContinueStream(progress, {}, network.now);
  return reservation.state() == pb::STREAM_ADMITTED ? planner.PauseStream(progress, network.now)
                                                    : planner.ParkStream(id, network.now);
}

void ExecuteOperation(TestNetwork& network) {
  network.now += FromSeconds(network.random.DrawExponential(0.2));
  network.history.clear();
  network.ConfirmOutcome(DrawOperation(network));
  network.RunBackgroundChanges();
  for (const StreamChange& change : network.history) {
    if (network.log.contains(change.stream_id)) ExpectValidPlan(network, change);
  }
}

// The floor does not cover the frames before a switch, so such a stream may exceed it within the
// spare. Returns the log with those streams at their floors.
auto ReduceSwitchingStreamsToFloors(const TestNetwork& network) {
  auto log = network.log;
  for (auto& [id, reservation] : log) {
    if (reservation.has_fetch_schedule() && reservation.fetch_schedule().lead_us() == 0 &&
        reservation.splices_size() > 1 &&
        LedgerTime(reservation.clock_origin_us() + reservation.splices().rbegin()->time_us()) >
            network.now) {
      reservation.clear_send_schedule();
      reservation.clear_fetch_schedule();
    }
  }
  return log;
}

void InjectFault(TestNetwork& network) {
  Random& random = network.random;
  const auto node = static_cast<NodeIndex>(random.DrawIndex(network.nodes.size()));
  network.SetLimit({node}, (100_Mbps).ScaleBy(random.DrawUniform(0.05, 1)));
  network.SetAvailability(node, random.DrawBernoulli(0.6)
                                    ? NodeAvailability::kUp
                                    : static_cast<NodeAvailability>(random.DrawIndex(4)));
}

TestNetwork DrawNetwork(const AdmissionConfig& config, uint64_t seed) {
  Random random(seed);
  const bool has_worker = seed % 10 >= kFirstWorkerDigit;
  const auto draw_rate = [&] {
    return (has_worker ? 300_Mbps : 100_Mbps).ScaleBy(random.DrawUniform(0.3, 1));
  };
  TestNetwork network({.admission = config,
                       .origin_count = static_cast<NodeIndex>(2 + random.DrawIndex(3)),
                       .relay_count = static_cast<NodeIndex>(2 + random.DrawIndex(3)),
                       .origin_egress = draw_rate(),
                       .relay_ingress = draw_rate(),
                       .relay_egress = draw_rate(),
                       .relay_buffer = 16_MiB * (1 + random.DrawIndex(16))});
  network.random = random;
  for (size_t count = seed < kFirstSharedLinkSeed ? 0 : 1 + seed % 3; count > 0; --count) {
    std::vector<NodeIndex> origins;
    std::vector<NodeIndex> relays;
    for (NodeIndex node = 0; node < network.nodes.size(); ++node) {
      if (random.DrawBernoulli(0.6))
        (node < network.GetRelay(0) ? origins : relays).push_back(node);
    }
    network.AddSharedLink(draw_rate(), origins, relays);
  }
  if (has_worker) network.planner.StartLedgerWorker();
  return network;
}

TEST_P(RandomOperationsTest, KeepEveryResourceWithinCapacityUnderAnySingleFailure) {
  for (const uint64_t seed : ListSeeds()) {
    SCOPED_TRACE(seed);
    TestNetwork network = DrawNetwork(MakeConfig(), seed);
    for (int i = 1; i <= kOperationCount; ++i) {
      ASSERT_NO_FATAL_FAILURE(ExecuteOperation(network));
      if (i % 50 != 0) continue;
      const ReferenceLedger reference(network);
      ASSERT_TRUE(reference.FitsCapacity());
      ASSERT_TRUE(
          ReferenceLedger(network, ReduceSwitchingStreamsToFloors(network)).SurvivesAnyFailure());
      for (const auto& [resource, load] : reference.ComputeLoads(network.now)) {
        ASSERT_GE(network.planner.GetUsage(resource, network.now).reserved, load);
      }
    }
  }
}

Planner RestoreInParallel(const AdmissionConfig& config, TestNetwork& network) {
  Planner planner(config, 0, 2);
  // With its nodes in the ledger, the threads add a stream's load.
  ListUsage(planner, network);
  std::map<StreamId, std::shared_ptr<const PlacedTitle>> titles;
  std::vector<LoggedStream> streams;
  for (const auto& [id, reservation] : network.log) {
    titles[id] = std::make_shared<PlacedTitle>(*network.planner.SummarizeStream(id).title);
    streams.push_back({id, &titles[id], reservation.path().relay()});
  }
  const auto read_record = [&](size_t index, pb::StreamRecord& record) {
    *record.mutable_reservation() = network.log.at(streams[index].id);
  };
  size_t inserted_count = 0;
  planner.RestoreStreams(
      streams, 4, read_record, [&](size_t index) { EXPECT_EQ(index, inserted_count++); },
      network.now);
  EXPECT_EQ(inserted_count, streams.size());
  return planner;
}

TEST_P(RandomOperationsTest, AreUndoneByAbortAndReproducedByRestore) {
  for (const uint64_t seed : ListSeeds()) {
    SCOPED_TRACE(seed);
    TestNetwork network = DrawNetwork(MakeConfig(), seed);
    for (int i = 1; i <= kOperationCount; ++i) {
      ASSERT_NO_FATAL_FAILURE(ExecuteOperation(network));
      if (i % 20 != 0) continue;
      InjectFault(network);
      const std::vector<int64_t> usage = ListUsage(network.planner, network);
      const PlanOutcome outcome = DrawOperation(network);
      if (const auto* change = std::get_if<StreamChange>(&outcome)) {
        network.planner.AbortChange(change->stream_id, network.now);
      }
      ASSERT_EQ(ListUsage(network.planner, network), usage);
    }

    Planner restored(MakeConfig(), 0, 2);
    for (const auto& [id, reservation] : network.log) {
      const auto title = std::make_shared<PlacedTitle>(*network.planner.SummarizeStream(id).title);
      restored.RestoreStream(id, title, reservation, network.now);
    }
    ASSERT_EQ(ListUsage(restored, network), ListUsage(network.planner, network));
    Planner parallel = RestoreInParallel(MakeConfig(), network);
    ASSERT_EQ(ListUsage(parallel, network), ListUsage(network.planner, network));

    while (!network.log.empty()) {
      network.now += 300ms;
      network.ConfirmOutcome(
          network.planner.EndStream(network.log.begin()->first, pb::CAUSE_STOP, network.now));
    }
    const std::vector<int64_t> usage = ListUsage(network.planner, network);
    ASSERT_EQ(usage, std::vector<int64_t>(usage.size()));
  }
}

}  // namespace
}  // namespace wavelength
