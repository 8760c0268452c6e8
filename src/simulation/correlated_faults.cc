#include "simulation/correlated_faults.h"

#include <array>

#include "scenario/scenario_cluster.h"

namespace wavelength {
namespace {

// Any of the three groups of consecutive relays is a third of them.
constexpr int kGroupCount = 3;
// Two of five are within the default max_capacity_drop.
constexpr int kOriginCount = 5;

using NodeNames = std::vector<std::string>;

template <typename Node>
NodeNames DrawNodes(Random& random, std::vector<Node> nodes, size_t count) {
  NodeNames names;
  for (; names.size() < count; nodes.pop_back()) {
    std::swap(nodes[random.DrawIndex(nodes.size())], nodes.back());
    names.push_back(nodes.back().name);
  }
  return names;
}

// A region, a failure domain, or as many relays that the configuration does not relate.
NodeNames ListConsecutiveRelays(const ClusterConfig& cluster, size_t group_index) {
  NodeNames names;
  for (size_t index = 0; index < cluster.relays.size(); ++index) {
    if (index * kGroupCount / cluster.relays.size() == group_index) {
      names.push_back(cluster.relays[index].name);
    }
  }
  return names;
}

NodeNames DrawGroup(Random& random, const ClusterConfig& cluster) {
  const auto draw_share = [&](const auto& nodes) {
    const double count = cluster.admission.max_capacity_drop * static_cast<double>(nodes.size());
    return DrawNodes(random, nodes, static_cast<size_t>(count));
  };
  switch (random.DrawIndex(4)) {
    case 0:
      return ListConsecutiveRelays(cluster, random.DrawIndex(kGroupCount));
    case 1:
      return draw_share(cluster.relays);
    case 2:
      return draw_share(cluster.origins);
    default:
      NodeNames names = DrawNodes(random, cluster.relays, 2);
      names.insert(names.end(), {"controller-leader:" + cluster.regions.front().name,
                                 DrawNodes(random, cluster.stores, 1).front()});
      return names;
  }
}

}  // namespace

void DrawGroupedTopology(Random& random, Scenario& scenario) {
  ScenarioTopology& topology = scenario.topology;
  const int group_size = 2 + static_cast<int>(random.DrawIndex(3));
  topology.relay_count = kGroupCount * group_size;
  topology.region_count = random.DrawBernoulli(0.4) ? kGroupCount : 1;
  topology.fallback_region_count = topology.region_count - 1;
  topology.shard_count = 1;
  const bool has_domains = topology.region_count == 1 && random.DrawBernoulli(0.5);
  topology.relays_per_failure_domain = has_domains ? group_size : 1;
  scenario.admission.reserve_for_failure_domains = has_domains && random.DrawBernoulli(0.3);
  scenario.catalog.replica_count = topology.origin_count = kOriginCount;
}

void DrawGroupFailure(Random& random, Duration time, Duration repair_time, Scenario& scenario) {
  using enum FaultAction;
  constexpr std::array<std::pair<FaultAction, FaultAction>, 4> kActions{
      {{kKill, kRestart}, {kPowerLoss, kRestart}, {kPause, kResume}, {kIsolate, kHeal}}};
  const auto [action, repair_action] = kActions.at(random.DrawIndex(kActions.size()));
  for (const std::string& node : DrawGroup(random, DescribeScenarioCluster(scenario))) {
    scenario.faults.push_back({time, action, node});
    scenario.faults.push_back({repair_time, repair_action, node});
  }
}

}  // namespace wavelength
