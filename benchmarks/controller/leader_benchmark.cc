// Large events at the full size: 200,000 streams, and 2,000 plays and stops a second throughout.
// The argument is the percentage of its CPU time that the leader's host grants.
#include <benchmark/benchmark.h>

#include <unordered_set>

#include "benchmarks/controller/modeled_shard.h"
#include "catalog/generated_catalog.h"
#include "cli/controller_heap.h"
#include "protocol/api_codec.h"

namespace wavelength {
namespace {

constexpr size_t kStreamCount = 200'000;
constexpr Duration kPlayInterval = 500us;
constexpr Duration kEventDuration = 10s;
// Those of a client, for a failover on a path of 20 ms.
constexpr Duration kHedgeDelay = 230ms;
constexpr Duration kRetryDelay = 200ms;

const TitleList& GetCatalog() {
  static const TitleList titles =
      OpenCatalogDirectory(
          BuildGeneratedCatalog(
              {.title_count = 2000, .min_mean_rate = 1300_kbps, .max_mean_rate = 1300_kbps},
              std::filesystem::temp_directory_path() / "wavelength-planner-benchmark")
              .value())
          .value();
  return titles;
}

class FullSizeRun {
 public:
  explicit FullSizeRun(benchmark::State& state, bool has_full_origins = false)
      : shard(GetCatalog(), /*has_adjacent_replicas=*/has_full_origins), state_(state) {
    shard.RunFor(2s);
    SendPlays();
    while (ids_.size() < kStreamCount && shard.now < Instant(1100s)) shard.RunFor(1s);
    play_interval_ = kPlayInterval;
    shard.RunFor(5s);
    shard.cpu_fraction = static_cast<double>(state.range(0)) / 100;
    shard.busy_time = shard.max_append_interval = {};
    shard.change_counts.clear();
    play_latencies_.clear();
    problem_counts_.clear();
    event_time_ = last_recovery_time_ = shard.now;
  }

  void KillRelay(size_t relay) {
    const size_t index = ModeledShard::kOriginCount + relay;
    shard.KillNode(index);
    for (const auto& [id, stream] : shard.nodes[index].streams) {
      failover_ids_.insert(id);
      SendFailover(id, relay);
      shard.Schedule(kHedgeDelay, [this, id = id, relay] { SendFailover(id, relay); });
    }
    state_.counters["affected_count"] = static_cast<double>(failover_ids_.size());
  }

  // Each relay turns to a stream's backup origin, and reports that until it gets a new plan.
  void KillOrigin(size_t origin) {
    shard.KillNode(origin);
    for (size_t index = ModeledShard::kOriginCount; index < shard.nodes.size(); ++index) {
      for (auto& [id, stream] : shard.nodes[index].streams) {
        if (stream.origin != shard.nodes[origin].hello.name() || stream.is_off_plan) continue;
        stream.origin = stream.backup_origin;
        stream.is_off_plan = true;
        state_.counters["affected_count"].value += 1;
        ++off_plan_count_;
        shard.Schedule(FromSeconds(random_.DrawUniform(0, 0.25)),
                       [this, index, id = id] { ReportOffPlan(index, id); });
      }
    }
  }

  // `is_recovered` is a further condition for the end of the event.
  [[gnu::noinline]] void MeasureEvent(const std::function<bool()>& is_recovered = [] {
    return true;
  }) {
    for (auto _ : state_) {
      while (shard.now < event_time_ + kEventDuration) {
        shard.RunFor(50ms);
        if (!failover_ids_.empty() || HasOffPlanStream() || !is_recovered()) {
          last_recovery_time_ = shard.now;
        }
      }
    }
    std::ranges::sort(play_latencies_);
    auto& counters = state_.counters;
    counters["stream_count"] = static_cast<double>(shard.GetStatus().stream_count);
    counters["recovery_s"] = ToSeconds(last_recovery_time_ - event_time_);
    counters["core_busy"] = ToSeconds(shard.busy_time) / ToSeconds(shard.now - event_time_);
    counters["max_append_interval_s"] = ToSeconds(shard.max_append_interval);
    counters["play_p50_s"] = ToSeconds(play_latencies_.at(play_latencies_.size() / 2));
    counters["play_p99_s"] = ToSeconds(play_latencies_.at(play_latencies_.size() * 99 / 100));
    for (const auto& counts : {problem_counts_, shard.change_counts}) {
      for (const auto& [name, count] : counts) counters[name] = static_cast<double>(count);
    }
  }

  ModeledShard shard;

 private:
  void SendPlays() {
    shard.Schedule(play_interval_, [this] { SendPlays(); });
    const size_t region = random_.DrawIndex(ModeledShard::kRegionCount);
    const size_t relay =
        region + ModeledShard::kRegionCount *
                     random_.DrawIndex(ModeledShard::kRelayCount / ModeledShard::kRegionCount);
    const StreamCall play{.kind = StreamCallKind::kPlay,
                          .stream_id = random_.DrawBits(),
                          .sequence = 1,
                          .round_trip = 20ms,
                          .asked_relay = fmt::format("relay-{}", relay),
                          .title = FormatGeneratedTitleId(random_.DrawIndex(GetCatalog().size())),
                          .region = fmt::format("region-{}", region),
                          .buffer_size = 4_MiB * (1 << random_.DrawIndex(3)),
                          .awaits_burst = true};
    shard.SendCall(play, region, [this, region, start_time = shard.now](const StreamReply& reply) {
      // The relays that fail are those of region 0.
      if (reply.problem)
        return CountProblem(region == 0 ? "region_0_play" : "play", *reply.problem);
      ids_.push_back(reply.stream_id);
      if (reply.is_located) return play_latencies_.push_back(shard.now - start_time);
      SendFirstLocate(reply.stream_id, region, start_time);
    });
    if (play_interval_ != kPlayInterval) return;
    std::swap(ids_[random_.DrawIndex(ids_.size())], ids_.back());
    shard.SendCall({.kind = StreamCallKind::kStop, .stream_id = ids_.back(), .sequence = 3}, region,
                   [](const StreamReply&) {});
    failover_ids_.erase(ids_.back());
    ids_.pop_back();
  }

  // A client locates if the plan in the reply to its play is too old to use.
  void SendFirstLocate(StreamId id, size_t region, Instant play_time) {
    const StreamCall locate{.kind = StreamCallKind::kLocate,
                            .stream_id = id,
                            .sequence = 2,
                            .round_trip = 20ms,
                            .client_position = ClientPosition{.is_playing = false}};
    shard.SendCall(locate, region, [this, play_time](const StreamReply& reply) {
      if (reply.problem) return CountProblem("locate", *reply.problem);
      play_latencies_.push_back(shard.now - play_time);
    });
  }

  void SendFailover(StreamId id, size_t relay) {
    if (!failover_ids_.contains(id)) return;
    const ModeledNode& node = shard.nodes[ModeledShard::kOriginCount + relay];
    const StreamCall locate{
        .kind = StreamCallKind::kLocate,
        .stream_id = id,
        .sequence = 2,
        .round_trip = 20ms,
        .client_position = node.streams.at(id).GetClientPosition(event_time_, shard.now),
        .failed_relay = node.hello.name()};
    shard.SendCall(locate, relay % ModeledShard::kRegionCount,
                   [this, id, relay](const StreamReply& reply) {
                     if (!reply.problem || reply.problem->reason == ProblemReason::kUnknownStream) {
                       failover_ids_.erase(id);
                       return;
                     }
                     CountProblem("failover", *reply.problem);
                     shard.Schedule(kRetryDelay, [this, id, relay] { SendFailover(id, relay); });
                   });
  }

  void ReportOffPlan(size_t index, StreamId id) {
    const auto stream = shard.nodes[index].streams.find(id);
    if (stream == shard.nodes[index].streams.end() || !stream->second.is_off_plan) return;
    pb::NodeMessage message;
    *message.add_reports() = stream->second.MakeReport(pb::REPORT_OFF_PLAN, id, shard.now);
    shard.SendNodeMessage(index, std::move(message));
    shard.Schedule(1s, [this, index, id] { ReportOffPlan(index, id); });
  }

  bool HasOffPlanStream() {
    if (off_plan_count_ == 0) return false;
    off_plan_count_ = 0;
    for (const ModeledNode& node : shard.nodes) {
      for (const auto& [id, stream] : node.streams) off_plan_count_ += stream.is_off_plan ? 1 : 0;
    }
    return off_plan_count_ > 0;
  }

  void CountProblem(std::string_view call_name, const Problem& problem) {
    ++problem_counts_[fmt::format("{}_{}", call_name, GetReasonName(problem.reason))];
  }

  benchmark::State& state_;
  Random random_{1};
  Duration play_interval_ = kPlayInterval * 2 / 5;
  std::vector<StreamId> ids_;
  std::unordered_set<StreamId> failover_ids_;
  int64_t off_plan_count_ = 0;
  std::vector<Duration> play_latencies_;
  std::map<std::string, int64_t> problem_counts_;
  Instant event_time_;
  Instant last_recovery_time_;
};

void RunWithoutEvent(benchmark::State& state) { FullSizeRun(state).MeasureEvent(); }

void DelayAppends(benchmark::State& state, Duration store_time) {
  FullSizeRun run(state);
  run.shard.store_time = store_time;
  run.MeasureEvent();
}

// Of a region's 30 relays, the last 12 cannot carry its streams at their renditions.
void LoseRelays(benchmark::State& state, size_t relay_count) {
  FullSizeRun run(state);
  for (size_t i = 0; i < relay_count; ++i) run.KillRelay(i * ModeledShard::kRegionCount);
  run.MeasureEvent();
}

// Handshakes saturate the hosts of the remaining relays, whose measurements therefore rise slowly.
void LoseRelaysBesideSlowProofs(benchmark::State& state) {
  FullSizeRun run(state);
  for (size_t i = 0; i < ModeledShard::kRelayCount; i += ModeledShard::kRegionCount) {
    run.shard.nodes[ModeledShard::kOriginCount + i].proof_interval = 1s;
  }
  for (size_t i = 0; i < 10; ++i) run.KillRelay(i * ModeledShard::kRegionCount);
  run.MeasureEvent();
}

// The streams play from their backup origins meanwhile; recovery_s ends with the last new plan.
void LoseSite(benchmark::State& state) {
  FullSizeRun run(state);
  for (size_t i = 0; i < ModeledShard::kOriginCount; i += ModeledShard::kSiteCount) {
    run.KillOrigin(i);
  }
  run.MeasureEvent();
}

void LoseLeaderAndTwoRelays(benchmark::State& state) {
  FullSizeRun run(state);
  state.counters["replay_s"] = ToSeconds(run.shard.RestartController());
  for (size_t i = 0; i < 2; ++i) run.KillRelay(i * ModeledShard::kRegionCount);
  run.MeasureEvent();
}

// A site's uplink falls to `fraction` of its reserved load.
void DropSiteUplink(benchmark::State& state, double fraction, bool has_full_origins) {
  FullSizeRun run(state, has_full_origins);
  const std::string name = "site-0/uplink";
  const auto get_load = [&] {
    const ShardStatus status = run.shard.GetStatus();
    const auto get_name = [](const SharedLinkStatus& link) { return link.record.name(); };
    return Rate(std::ranges::find(status.shared_links, name, get_name)->resource.usage.reserved);
  };
  const Rate limit = get_load().ScaleBy(fraction);
  run.shard.CapLink(name, limit);
  run.MeasureEvent([&] { return get_load() <= limit; });
}

void ConfigureCase(benchmark::internal::Benchmark* benchmark) {
  benchmark->Arg(100)->Arg(60)->Arg(35)->Iterations(1)->Unit(benchmark::kSecond);
}

BENCHMARK(RunWithoutEvent)->Apply(ConfigureCase);
BENCHMARK_CAPTURE(LoseRelays, ten, 10)->Apply(ConfigureCase);
BENCHMARK_CAPTURE(LoseRelays, eighteen, 18)->Apply(ConfigureCase);
BENCHMARK(LoseRelaysBesideSlowProofs)->Apply(ConfigureCase);
BENCHMARK_CAPTURE(DelayAppends, by_150_ms, 150ms)->Apply(ConfigureCase);
BENCHMARK_CAPTURE(DelayAppends, by_350_ms, 350ms)->Apply(ConfigureCase);
BENCHMARK(LoseSite)->Apply(ConfigureCase);
BENCHMARK(LoseLeaderAndTwoRelays)->Apply(ConfigureCase);
BENCHMARK_CAPTURE(DropSiteUplink, by_40_percent, 0.6, false)->Apply(ConfigureCase);
BENCHMARK_CAPTURE(DropSiteUplink, beside_full_origins, 0.6, true)->Apply(ConfigureCase);
BENCHMARK_CAPTURE(DropSiteUplink, by_70_percent, 0.3, false)->Apply(ConfigureCase);

}  // namespace
}  // namespace wavelength

int main(int argc, char** argv) {
  wavelength::ConfigureControllerHeap();
  benchmark::Initialize(&argc, argv);
  if (benchmark::ReportUnrecognizedArguments(argc, argv)) return 1;
  benchmark::RunSpecifiedBenchmarks();
}
