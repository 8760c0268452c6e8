#include "simulation/random_plan.h"

#include <algorithm>
#include <map>

#include "base/random.h"
#include "catalog/title_generator.h"
#include "scenario/scenario_cluster.h"
#include "simulation/correlated_faults.h"

namespace wavelength {
namespace {

constexpr Rate kMeanTitleRate = 1600_kbps;
// After a repair: for detecting the node, re-protecting streams and rebuilding their guard time.
constexpr Duration kRecoveryInterval = 15s;

class PlanGenerator {
 public:
  explicit PlanGenerator(uint64_t seed) : random_(DeriveSeed(seed, 0)) { scenario_.seed = seed; }

  SimulationPlan DrawPlan(std::optional<FaultProfile> requested_profile,
                          std::optional<NetworkProfile> network) {
    using enum FaultProfile;
    const FaultProfile profile = requested_profile.value_or(
        ChooseOption({kNone, kSingle, kSingle, kOverlapping, kOverlapping}));
    plan_.has_correlated_faults = profile == kCorrelated || profile == kOverlappingGroups;
    scenario_.duration = DrawDuration(25, 50);
    plan_.model.parked_stream_retention = 50s;
    scenario_.measurement_window = {0s, scenario_.duration};
    DrawCluster();
    DrawLoad();
    plan_.model.network_latency = ChooseOption({100us, 500us, 3000us});
    plan_.model.store_error_probability = profile == kNone ? 0 : ChooseOption({0.0, 0.02});
    plan_.has_overlapping_faults =
        profile == kOverlapping || profile == kStarvation || profile == kOverlappingGroups;
    plan_.checks_targets = !plan_.has_overlapping_faults && !plan_.has_correlated_faults;
    if (profile != kNone) DrawFaults();
    DrawSlowParts();
    scenario_.network =
        network.value_or(kNetworkProfiles.at(random_.DrawIndex(kNetworkProfiles.size())).profile);
    scenario_.admission.min_relays_for_floor_backups = ChooseOption({3, 10});
    plan_.model.controller_only_viewer_fraction = ChooseOption({0.0, 0.0, 0.3, 1.0});
    plan_.model.cold_cache_viewer_fraction = ChooseOption({0.0, 0.2});
    if (profile == kStarvation) DrawStarvations();
    plan_.model.replacing_seek_fraction = ChooseOption({0.0, 0.0, 0.3});
    if (random_.DrawBernoulli(0.15)) DrawRelease();
    // A segment player can stall while it tries the failed relays of its playlist.
    if (!plan_.has_correlated_faults)
      scenario_.load->hls_fraction = ChooseOption({0.0, 0.0, 0.3, 1.0});
    scenario_.admission.segment_pause_timeout = 30s;
    if (random_.DrawBernoulli(0.25)) DrawDisks();
    if (profile == kOverlapping && random_.DrawBernoulli(0.25)) DrawSlowAccessLinks();
    return std::move(plan_);
  }

 private:
  template <typename T>
  const T& ChooseOption(const std::vector<T>& options) {
    return options[random_.DrawIndex(options.size())];
  }
  template <typename T>
  T ChooseOption(std::initializer_list<T> options) {
    return options.begin()[random_.DrawIndex(options.size())];
  }
  int DrawInteger(int min, int max) {
    return min + static_cast<int>(random_.DrawIndex(max - min + 1));
  }
  Duration DrawDuration(double min_seconds, double max_seconds) {
    return FromSeconds(random_.DrawUniform(min_seconds, max_seconds));
  }

  void DrawCluster() {
    scenario_.catalog = {.title_count = DrawInteger(1, 6),
                         .duration = {15s, 120s},
                         .mean_rate = {kMeanTitleRate / 2, kMeanTitleRate * 3 / 2},
                         .replica_count = DrawInteger(2, 3),
                         .keyframe_interval = ChooseOption({1s, 2s})};
    viewer_count_ = DrawInteger(20, 100);
    ScenarioTopology& topology = scenario_.topology;
    topology.region_count = ChooseOption({1, 1, 1, 2});
    topology.shard_count = DrawInteger(1, topology.region_count);
    topology.origin_count = DrawInteger(2, 4);
    topology.relay_count = topology.region_count * DrawInteger(2, 4);
    if (plan_.has_correlated_faults) {
      DrawGroupedTopology(random_, scenario_);
      viewer_count_ *= 2;  // It has more relays.
    }
    // The load fills one class of links; each other class is nearly full or ample.
    bottleneck_index_ = DrawInteger(0, 2);
    const auto draw_link = [this](int class_index, int node_count) {
      const double factor = class_index == bottleneck_index_ ? ChooseOption({0.6, 1.0, 1.5})
                                                             : ChooseOption({1.5, 3.0, 8.0});
      return std::max((kMeanTitleRate * viewer_count_ / node_count).ScaleBy(factor), 20_Mbps);
    };
    topology.origin_link =
        std::max(draw_link(0, topology.origin_count), 20_Mbps * topology.shard_count);
    topology.relay_ingress = draw_link(1, topology.relay_count);
    topology.relay_egress = draw_link(2, topology.relay_count);
    topology.relay_buffer = ChooseOption({32_MiB, 128_MiB, 1_GiB});

    AdmissionConfig& admission = scenario_.admission;
    admission.policy = ChooseOption({AdmissionPolicy::kPeak, AdmissionPolicy::kProfile});
    admission.max_initial_rendition = ChooseOption({0, 0, 3});
    admission.default_queue_wait = ChooseOption({0s, 3s, 10s});
    admission.max_cache_fraction *= ChooseOption({0, 0, 1});
    admission.pause_timeout = ChooseOption({4s, 1800s, 1800s});
    topology.site_count = DrawInteger(1, 2);
    cluster_ = DescribeScenarioCluster(scenario_);
    // A group's failure could leave only the nodes behind one shared link.
    if (plan_.has_correlated_faults) return;
    for (int count = ChooseOption({0, 0, 0, 0, 1, 1, 2}); count > 0; --count) DrawSharedLink();
  }

  // A backbone, a site's uplink or a region's downlink, which the load can fill.
  void DrawSharedLink() {
    ScenarioLink link{{.name = fmt::format("link-{}", scenario_.links.size())},
                      random_.DrawBernoulli(0.5)};
    double load_share = 1;
    if (const int kind = DrawInteger(0, 2); kind == 1) {
      const std::string& site = ChooseOption(cluster_.origins).site;
      for (const OriginConfig& origin : cluster_.origins) {
        if (origin.site == site) link.origins.push_back(origin.name);
      }
      load_share /= scenario_.topology.site_count;
    } else if (kind == 2) {
      link.regions = {ChooseOption(cluster_.regions).name};
      load_share /= scenario_.topology.region_count;
    }
    const double factor = load_share * ChooseOption({0.6, 1.0, 1.5, 3.0});
    link.rate = std::max((kMeanTitleRate * viewer_count_).ScaleBy(factor),
                         20_Mbps * scenario_.topology.shard_count);
    scenario_.links.push_back(std::move(link));
  }

  void DrawLoad() {
    LoadModel& load = scenario_.load.emplace();
    load.initial_viewer_count = viewer_count_ * 2 / 3;
    load.ramp = ChooseOption({5ms, 1000ms, 5000ms});
    load.plays_per_second = viewer_count_ / 50.0;
    load.client_buffers = {ChooseOption({512_KiB, 1_MiB, 4_MiB}), 4_MiB,
                           ChooseOption({2_MiB, 16_MiB})};
    load.mean_watch_time = 25s;
    load.vanish_fraction = 0.3;
    load.slow_fraction = ChooseOption({0.0, 0.3});
    load.pauses_per_hour = ChooseOption({0, 100, 600});
    load.mean_pause_time = ChooseOption({100ms, 4000ms});
    load.seeks_per_hour = ChooseOption({0, 100, 600});
    if (random_.DrawBernoulli(0.3)) {
      load.mass_events.push_back({.time = DrawDuration(8, 20),
                                  .action = ChooseOption({MassAction::kPause, MassAction::kSeek}),
                                  .pause_duration = 3s});
    }
  }

  // Most viewers play a title that exceeds a slot of the caches, so relays cache windows of it.
  // The positions of bookmarks and seeks span a few cohorts, or all of the title.
  void DrawRelease() {
    scenario_.catalog.title_count = DrawInteger(1, 2);
    scenario_.catalog.duration = {15min, 20min};
    scenario_.topology.relay_buffer = ChooseOption({432_MiB, 512_MiB});
    scenario_.admission.max_cache_fraction = AdmissionConfig().max_cache_fraction;
    scenario_.load->max_position = ChooseOption({0.15, 0.9});
  }

  // The rates span those of a title's renditions.
  void DrawSlowAccessLinks() {
    const Duration last_repair_time = scenario_.duration - 5s;
    const std::string target(kAccessLinksTarget);
    for (Duration time = DrawDuration(0, 15); time < last_repair_time;
         time += DrawDuration(2, 20)) {
      scenario_.faults.push_back({time, FaultAction::kSetCapacity, target,
                                  kMeanTitleRate.ScaleBy(random_.DrawUniform(0.3, 2))});
    }
    scenario_.faults.push_back({last_repair_time, FaultAction::kSetCapacity, target, 1_Gbps});
    std::ranges::stable_sort(scenario_.faults, {}, &Fault::time);
  }

  // The disks read less or a little more than the origins' links carry. Most drops of a link become
  // drops of a disk.
  void DrawDisks() {
    ScenarioTopology& topology = scenario_.topology;
    const Rate rate = std::max(topology.origin_link.ScaleBy(ChooseOption({0.5, 0.7, 1.2})),
                               20_Mbps * topology.shard_count);
    topology.origin_disk = rate;
    std::map<std::string, std::string> disks_by_link;
    for (Fault& fault : scenario_.faults) {
      if (fault.action != FaultAction::kSetCapacity) continue;
      const auto [disk, is_new] = disks_by_link.try_emplace(fault.target);
      if (is_new && random_.DrawBernoulli(0.75))
        disk->second = ChooseOption(cluster_.origins).name + "/disk";
      if (disk->second.empty()) continue;
      fault.capacity = rate.ScaleBy(*fault.capacity / nominal_rates_.at(fault.target));
      fault.target = disk->second;
    }
  }

  // A store or node that is always slow is a lasting fault, to which the drawn ones add.
  void DrawSlowParts() {
    ModelOptions& model = plan_.model;
    model.has_ledger_worker = random_.DrawBernoulli(0.75);
    model.store_latency = ChooseOption({2ms, 2ms, 10ms});
    model.are_origin_drops_cpu_limits = random_.DrawBernoulli(0.25);
    if (!plan_.has_overlapping_faults) return;
    if (random_.DrawBernoulli(0.1)) model.store_latency = DrawDuration(0.05, 0.3);
    if (random_.DrawBernoulli(0.1)) model.node_answer_delay = DrawDuration(0.05, 0.2);
  }

  // The longest stops exceed kVanishTimeout, and the shortest runs are less than a round trip.
  void DrawStarvations() {
    for (const char* group : {"viewers", "controllers", "origins", "relays"}) {
      if (!random_.DrawBernoulli(0.5)) continue;
      const Duration start_time = DrawDuration(0.5, 10);
      const Duration end_time = std::min(start_time + DrawDuration(10, 25), scenario_.duration);
      plan_.starvations.push_back({.group = group,
                                   .period = {start_time, end_time},
                                   .stop_time = DrawDuration(0.1, ChooseOption({1.0, 4.0, 15.0})),
                                   .run_time = DrawDuration(0.001, ChooseOption({0.02, 0.5}))});
    }
  }

  void DrawFaults() {
    const Duration last_repair_time = scenario_.duration - 5s;
    const double max_gap_seconds = ChooseOption({1.0, 4.0, 10.0});
    for (Duration time = DrawDuration(1, 12); time < last_repair_time;) {
      const Duration repair_time = std::min(
          time + DrawDuration(0.01, ChooseOption({0.5, 3.0, 15.0, 15.0})), last_repair_time);
      DrawFault(time, repair_time);
      time = plan_.has_overlapping_faults ? time + DrawDuration(0, max_gap_seconds)
                                          : repair_time + kRecoveryInterval;
    }
    std::ranges::stable_sort(scenario_.faults, {}, &Fault::time);
  }

  void DrawFault(Duration time, Duration repair_time) {
    using enum FaultAction;
    if (plan_.has_correlated_faults) return DrawGroupFailure(random_, time, repair_time, scenario_);
    if (random_.DrawBernoulli(0.15)) return DrawOperatorAction(time, repair_time);
    Fault fault{
        time,
        ChooseOption({kKill, kPowerLoss, kPause, kIsolate, kIsolate, kSetCapacity, kSetCapacity}),
        DrawNodeTarget()};
    Fault repair{repair_time, fault.action == kPause ? kResume : kRestart, fault.target};
    if (fault.action == kIsolate) {
      using enum IsolationDirection;
      repair.action = kHeal;
      fault.direction = ChooseOption({kBoth, kBoth, kInbound, kOutbound});
      if (random_.DrawBernoulli(0.5)) {
        fault.peers = {ChooseOption({"controllers", "origins", "relays", "stores", "viewers"})};
      }
    } else if (fault.action == kSetCapacity) {
      const auto [link, rate] = DrawLink(/*includes_undeclared=*/true);
      nominal_rates_[link] = rate;
      fault = {time, kSetCapacity, link, DrawReducedRate(rate)};
      repair = {repair_time, kSetCapacity, link, rate};
    }
    scenario_.faults.push_back(std::move(fault));
    scenario_.faults.push_back(std::move(repair));
  }

  std::string DrawNodeTarget() {
    if (plan_.has_overlapping_faults && random_.DrawBernoulli(0.1)) {
      return ChooseOption({"all", "stores", "controllers", "origins", "relays"});
    }
    const std::string leader = "controller-leader:" + ChooseOption(cluster_.regions).name;
    return ChooseOption<std::string>({DrawDataNode(), DrawDataNode(), DrawDataNode(),
                                      DrawDataNode(), leader, leader,
                                      ChooseOption(cluster_.controllers).name, "store-leader"});
  }

  std::string DrawDataNode() {
    return random_.DrawBernoulli(0.6) ? ChooseOption(cluster_.relays).name
                                      : ChooseOption(cluster_.origins).name;
  }

  std::pair<std::string, Rate> DrawLink(bool includes_undeclared) {
    if (!scenario_.links.empty() && random_.DrawBernoulli(0.6)) {
      const ScenarioLink& link = ChooseOption(scenario_.links);
      if (link.is_declared || includes_undeclared) return {link.name, *link.rate};
    }
    const RelayConfig relay = ChooseOption(cluster_.relays);
    const OriginConfig origin = ChooseOption(cluster_.origins);
    const std::vector<std::pair<std::string, Rate>> links{{origin.name + "/egress", origin.egress},
                                                          {relay.name + "/ingress", relay.ingress},
                                                          {relay.name + "/egress", relay.egress}};
    return links[ChooseOption({bottleneck_index_, bottleneck_index_, DrawInteger(0, 2)})];
  }

  Rate DrawReducedRate(Rate rate) {
    return rate.ScaleBy(random_.DrawUniform(plan_.has_overlapping_faults ? 0.05 : 0.6, 0.8));
  }

  void DrawOperatorAction(Duration time, Duration undo_time) {
    using Record = pb::OperatorRecord;
    const auto [link, rate] = DrawLink(/*includes_undeclared=*/false);
    const auto [kind, target] = ChooseOption<std::pair<Record::Kind, std::string>>(
        {{Record::DRAIN_NODE, DrawDataNode()},
         {Record::DRAIN_NODE, DrawDataNode()},
         {Record::CAP_LINK, link},
         {Record::CLOSE_REGION, ChooseOption(cluster_.regions).name},
         {Record::PIN_TITLE, FormatGeneratedTitleId(0)}});
    Record command;
    command.set_kind(kind);
    command.set_target(target);
    plan_.operator_actions.push_back({undo_time, command});
    command.set_is_enabled(true);
    if (kind == Record::CAP_LINK) command.set_rate_bps(DrawReducedRate(rate).count());
    plan_.operator_actions.push_back({time, command});
  }

  Random random_;
  SimulationPlan plan_;
  Scenario& scenario_ = plan_.scenario;
  ClusterConfig cluster_;
  std::map<std::string, Rate> nominal_rates_;  // Of the links that drop.
  int viewer_count_ = 0;
  int bottleneck_index_ = 0;  // Origin egress, relay ingress or relay egress.
};

}  // namespace

SimulationPlan DrawSimulationPlan(uint64_t seed, std::optional<FaultProfile> profile,
                                  std::optional<NetworkProfile> network) {
  return PlanGenerator(seed).DrawPlan(profile, network);
}

}  // namespace wavelength
