#include "scenario/scenario_cluster.h"

namespace wavelength {
namespace {

constexpr int kStoreCount = 3;
constexpr int kControllersPerShard = 2;
constexpr Rate kRatePerWorker = 4_Gbps;
constexpr int kMaxWorkerCount = 8;

void DescribeDataNode(std::string name, Rate egress, DataNodeConfig& node) {
  node.name = std::move(name);
  node.egress = egress;
  node.worker_count =
      std::min(static_cast<int>(std::ceil(egress / kRatePerWorker)), kMaxWorkerCount);
}

SharedLink ScaleLink(SharedLink link, double byte_scale) {
  if (link.rate) link.rate = link.rate->ScaleBy(byte_scale);
  return link;
}

}  // namespace

std::string FormatRegionName(size_t index) { return fmt::format("region-{}", index); }

ClusterConfig DescribeScenarioCluster(const Scenario& scenario) {
  const ScenarioTopology& topology = scenario.topology;
  const double scale = scenario.byte_scale;
  ClusterConfig cluster{.byte_scale = scale, .admission = scenario.admission};
  cluster.admission.byte_scale = scale;
  cluster.measure_capacity = scenario.measure_capacity;
  cluster.catalog.replica_count = scenario.catalog.replica_count;

  for (int index = 0; index < topology.region_count; ++index) {
    cluster.regions.push_back(
        {FormatRegionName(index), static_cast<uint32_t>(index % topology.shard_count)});
  }
  for (int index = 0; index < topology.region_count; ++index) {
    std::vector<std::string>& fallbacks = cluster.regions[index].fallback_regions;
    for (int offset = 1; offset < topology.region_count; ++offset) {
      const RegionConfig& other = cluster.regions[(index + offset) % topology.region_count];
      if (other.shard == cluster.regions[index].shard &&
          std::ssize(fallbacks) < topology.fallback_region_count) {
        fallbacks.push_back(other.name);
      }
    }
  }
  for (int index = 0; index < kStoreCount; ++index) {
    cluster.stores.emplace_back().name = fmt::format("store-{}", index);
  }
  for (int index = 0; index < topology.shard_count * kControllersPerShard; ++index) {
    ControllerConfig& controller = cluster.controllers.emplace_back();
    controller.name = fmt::format("controller-{}", index);
    controller.shard = index / kControllersPerShard;
  }
  for (int index = 0; index < topology.origin_count; ++index) {
    OriginConfig& origin = cluster.origins.emplace_back();
    DescribeDataNode(fmt::format("origin-{}", index), topology.origin_link.ScaleBy(scale), origin);
    if (topology.origin_disk) origin.emulated_disk_rate = topology.origin_disk->ScaleBy(scale);
    origin.failure_domain = origin.name;
    origin.site = fmt::format("site-{}", index * topology.site_count / topology.origin_count);
  }
  for (int index = 0; index < topology.relay_count; ++index) {
    RelayConfig& relay = cluster.relays.emplace_back();
    DescribeDataNode(fmt::format("relay-{}", index), topology.relay_egress.ScaleBy(scale), relay);
    relay.region = FormatRegionName(index * topology.region_count / topology.relay_count);
    relay.failure_domain = fmt::format("rack-{}", index / topology.relays_per_failure_domain);
    relay.ingress = topology.relay_ingress.ScaleBy(scale);
    relay.buffer_size = topology.relay_buffer.ScaleBy(scale);
  }
  for (const ScenarioLink& link : scenario.links) {
    if (link.is_declared) cluster.declared_links.push_back(ScaleLink(link, scale));
  }
  return cluster;
}

ClusterConfig DescribePhysicalCluster(Scenario scenario) {
  for (ScenarioLink& link : scenario.links) link.is_declared = true;
  return DescribeScenarioCluster(scenario);
}

}  // namespace wavelength
