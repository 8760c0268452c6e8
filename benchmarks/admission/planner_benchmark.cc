// The planner's cost on one core, with a ledger and a catalog that exceed the processor's caches.
#include <benchmark/benchmark.h>

#include "tests/admission/test_network.h"

namespace wavelength {
namespace {

constexpr AdmissionConfig kConfig{.policy = AdmissionPolicy::kProfile, .max_cache_fraction = 0};

const TitleList& GetCatalog() {
  static const TitleList titles =
      OpenCatalogDirectory(
          BuildGeneratedCatalog({.title_count = 2000}, std::filesystem::temp_directory_path() /
                                                           "wavelength-planner-benchmark")
              .value())
          .value();
  return titles;
}

// The calls that a controller makes for one play. Returns whether it was admitted.
bool Play(TestNetwork& network, pb::StreamPlan& plan) {
  const auto& title = network.titles[network.random.DrawIndex(network.titles.size())];
  const double fraction =
      network.random.DrawBernoulli(0.3) ? network.random.DrawUniform(0, 0.9) : 0;
  const pb::StreamRequest request =
      network.MakeRequest(FromSeconds(fraction * ToSeconds(title->title->duration())));
  const PlanOutcome outcome =
      network.planner.AdmitStream(++network.last_id, title, request, 0s, network.now);
  const auto* change = std::get_if<StreamChange>(&outcome);
  if (change == nullptr) return false;
  network.planner.WritePlan(*change, plan);
  network.planner.ReleaseHold(network.planner.ConfirmChange(change->stream_id));
  return true;
}

// Two sites with an uplink each, and a downlink for each region.
void AddImplicitLinks(TestNetwork& network) {
  const TestNetworkOptions& options = network.options;
  std::array<std::vector<NodeIndex>, 2> sites;
  for (NodeIndex origin = 0; origin < options.origin_count; ++origin)
    sites[origin % 2].push_back(origin);
  for (const auto& origins : sites) network.AddSharedLink(540_Gbps, origins);
  std::vector<std::vector<NodeIndex>> regions(options.region_count);
  for (NodeIndex i = 0; i < options.relay_count; ++i) {
    regions[i % options.region_count].push_back(network.GetRelay(i));
  }
  for (const auto& relays : regions) network.AddSharedLink(240_Gbps, {}, relays);
}

// The arguments are the number of regions, each with 30 relays, 4 origins and 20,000 streams, and
// whether every stream also crosses two shared links.
void AdmitAndRelease(benchmark::State& state) {
  const auto region_count = static_cast<NodeIndex>(16);
  TestNetwork network(
      {kConfig, 4 * region_count, 30 * region_count, region_count, 25_Gbps, 4_Gbps, 4_Gbps, 4_GiB},
      GetCatalog());
  if (state.range(1) != 0) AddImplicitLinks(network);
  pb::StreamPlan plan;
  std::vector<StreamId> ids;
  for (size_t i = 0; i < size_t{20'000} * region_count; ++i) {
    network.now += 100us;
    if (Play(network, plan)) ids.push_back(network.last_id);
  }
  for (auto _ : state) {
    network.now += 50us;
    if (!Play(network, plan)) return state.SkipWithError("a play was refused");
    const StreamId id = std::exchange(ids[network.random.DrawIndex(ids.size())], network.last_id);
    network.planner.EndStream(id, pb::CAUSE_STOP, network.now);
    network.planner.ReleaseHold(network.planner.ConfirmChange(id));
  }
  state.counters["stream_count"] = static_cast<double>(ids.size());
}
BENCHMARK(AdmitAndRelease)
    ->Args({10, 0})
    ->Args({10, 1})
    ->Args({100, 0})
    ->Iterations(100'000)
    ->Unit(benchmark::kMicrosecond);

void RefuseInFullRegion(benchmark::State& state) {
  TestNetwork network({kConfig, 4, 30, 1, 25_Gbps, 4_Gbps, 1500_Mbps, 4_GiB}, GetCatalog());
  network.SaturateLinks();
  pb::StreamPlan plan;
  for (auto _ : state) Play(network, plan);
}
BENCHMARK(RefuseInFullRegion)->Iterations(100'000)->Unit(benchmark::kMicrosecond);

// Selects and replans streams after the only origin link, which carries 5,000, loses 40%.
void ClearCapacityDrop(benchmark::State& state) {
  TestNetwork network({kConfig, 1, 30, 1, 25_Gbps, 4_Gbps, 4_Gbps, 4_GiB}, GetCatalog());
  pb::StreamPlan plan;
  for (int i = 0; i < 5000; ++i) {
    network.now += 20ms;
    Play(network, plan);
  }
  network.SetLimit({0}, Rate(network.planner.GetUsage({0}, network.now).reserved * 6 / 10));
  std::vector<StreamChange> changes;
  for (auto _ : state) {
    std::vector<StreamProgress> reports;
    for (const StreamId id : network.planner.SelectStreamsToReplan(network.now)) {
      reports.push_back(network.ReportProgress(id));
    }
    changes = network.planner.ReplanStreams(reports, network.now);
  }
  double quality_sum = 0;
  for (StreamId id = 1; id <= network.last_id; ++id) {
    const StreamSummary summary = network.planner.SummarizeStream(id);
    const RenditionLadder ladder = summary.title->title->renditions();
    quality_sum += ladder[summary.rendition].mean_rate() / ladder[0].mean_rate();
  }
  state.counters["change_count"] = static_cast<double>(changes.size());
  state.counters["kept_quality"] = quality_sum / static_cast<double>(network.last_id);
}
BENCHMARK(ClearCapacityDrop)->Iterations(1)->Unit(benchmark::kMillisecond);

// The uplink of one of four sites loses 40% under 200,000 streams. The ledger time advances by the
// planner's CPU time and by a round trip for each batch.
void ClearSiteDrop(benchmark::State& state) {
  TestNetwork network({kConfig, 40, 300, 10, 16_Gbps, 4_Gbps, 4_Gbps, 4_GiB}, GetCatalog());
  std::array<std::vector<NodeIndex>, 4> sites;
  for (NodeIndex origin = 0; origin < 40; ++origin) sites[origin % 4].push_back(origin);
  for (const auto& origins : sites) network.AddSharedLink(160_Gbps, origins);
  pb::StreamPlan plan;
  int64_t stream_count = 0;
  for (int i = 0; i < 200'000; ++i) {
    network.now += 500us;
    stream_count += Play(network, plan) ? 1 : 0;
  }
  const ResourceId uplink = ResourceId::ForSharedLink(0);
  const auto get_peak_load = [&] { return network.planner.GetPeakLoad(uplink, network.now); };
  const Rate limit = get_peak_load() * 6 / 10;
  network.SetLimit(uplink, limit);
  const LedgerTime drop_time = network.now;
  Duration max_batch_time{};
  for (auto _ : state) {
    while (get_peak_load() > limit && network.now < drop_time + 1min) {
      const Instant start_time = ReadClock();
      network.RunBackgroundChanges();
      const Duration batch_time = ReadClock() - start_time;
      max_batch_time = std::max(max_batch_time, batch_time);
      network.now += batch_time + 10ms;
    }
  }
  state.counters["stream_count"] = static_cast<double>(stream_count);
  state.counters["clearing_s"] = ToSeconds(network.now - drop_time);
  state.counters["max_batch_s"] = ToSeconds(max_batch_time);
  for (const StreamChange& change : network.history)
    ++state.counters[std::string(change.plan_option)].value;
}
BENCHMARK(ClearSiteDrop)->Iterations(1)->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace wavelength

BENCHMARK_MAIN();
