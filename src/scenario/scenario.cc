#include "scenario/scenario.h"

#include "base/toml_mapper.h"
#include "scenario/scenario_cluster.h"

namespace wavelength {
namespace {

constexpr NumericRange kLinkRateRange{1e4, 6e11};

void MapCatalog(TomlMapper& table, ScenarioCatalog& catalog) {
  table.MapOptional("title_count", catalog.title_count, {0, 1e6});
  table.MapOptional("duration_s", catalog.duration, {1, 86'400});
  table.MapOptional("mean_rate", catalog.mean_rate, {1e4, 1e9});
  table.MapOptional("ladder", catalog.ladder, {0.001, 1});
  if (catalog.ladder.empty() || !std::ranges::is_sorted(catalog.ladder, std::greater())) {
    table.RejectValue("ladder", "expected at least one factor, in descending order");
  }
  table.MapOptional("replica_count", catalog.replica_count, {1, 1000});
  table.MapOptional("frame_rate", catalog.frame_rate, {1, 240});
  table.MapOptional("keyframe_interval_s", catalog.keyframe_interval, {0.01, 60});
  table.MapOptional("traces", catalog.traces);
}

void MapTopology(TomlMapper& table, ScenarioTopology& topology) {
  table.MapOptional("origin_count", topology.origin_count, {1, 1000});
  table.MapOptional("relay_count", topology.relay_count, {1, 10'000});
  table.MapOptional("region_count", topology.region_count, {.min = 1});
  if (topology.region_count > topology.relay_count) {
    table.RejectValue("region_count", "must be at most relay_count");
  }
  table.MapOptional("shard_count", topology.shard_count, {1, 256});
  if (topology.shard_count > topology.region_count) {
    table.RejectValue("shard_count", "must be at most region_count");
  }
  table.MapOptional("site_count", topology.site_count, {.min = 1});
  if (topology.site_count > topology.origin_count) {
    table.RejectValue("site_count", "must be at most origin_count");
  }
  table.MapOptional("relays_per_failure_domain", topology.relays_per_failure_domain, {1, 10'000});
  table.MapOptional("fallback_region_count", topology.fallback_region_count, {0, 10'000});
  if (const int min_region_count = topology.region_count / std::max(topology.shard_count, 1);
      topology.fallback_region_count > 0 && topology.fallback_region_count >= min_region_count) {
    table.RejectValue("fallback_region_count",
                      fmt::format("must be less than the number of regions in a shard, which is {}",
                                  min_region_count));
  }
  table.MapOptional("origin_link", topology.origin_link, kLinkRateRange);
  table.MapOptional("origin_disk", topology.origin_disk, kLinkRateRange);
  table.MapOptional("relay_ingress", topology.relay_ingress, kLinkRateRange);
  table.MapOptional("relay_egress", topology.relay_egress, kLinkRateRange);
  table.MapOptional("relay_buffer", topology.relay_buffer, {1024, 6e11});
}

void MapLink(TomlMapper& table, ScenarioLink& link) {
  MapDeclaredLink(table, link);
  table.MapOptional("declared", link.is_declared);
  table.MapOptional("relays", link.relays);
  if (link.is_declared && !link.relays.empty()) {
    table.RejectValue("relays", "requires declared = false, because a cluster declares regions");
  }
}

void MapRoundTrip(TomlMapper& table, std::string_view key, Duration& round_trip) {
  double milliseconds = ToSeconds(round_trip) * 1000;
  table.MapOptional(key, milliseconds, {0, 1000});
  round_trip = FromSeconds(milliseconds / 1000);
}

void MapNetwork(TomlMapper& table, NetworkProfile& network) {
  MapRoundTrip(table, "backbone_rtt_ms", network.backbone_round_trip);
  MapRoundTrip(table, "access_rtt_ms", network.access_round_trip);
  table.MapOptional("access_loss", network.access_loss, {0, 0.5});
  table.MapOptional("tls", network.uses_tls);
  table.MapOptional("default_bbr", network.hosts_default_to_bbr);
}

void MapScenario(TomlMapper& table, Scenario& scenario) {
  table.MapOptional("seed", scenario.seed);
  table.MapOptional("duration_s", scenario.duration, {.min = 0.1});
  table.MapOptional("byte_scale", scenario.byte_scale, {kMinByteScale, kMaxByteScale});
  scenario.admission.byte_scale = scenario.byte_scale;
  scenario.measurement_window = {scenario.duration / 2, scenario.duration};
  table.MapOptional("measurement_window_s", scenario.measurement_window,
                    {0, ToSeconds(scenario.duration)});
  table.MapOptional("requests", scenario.requests_file);
  table.MapTable("load", scenario.load, MapLoadModel);
  if (scenario.load && !scenario.requests_file.empty()) {
    table.RejectValue("requests", "cannot be combined with a [load] table");
  }
  table.MapOptional("max_play_retry_count", scenario.max_play_retry_count, {0, 1000});
  table.MapOptional("measure_capacity", scenario.measure_capacity);
  table.MapTable("catalog", scenario.catalog, MapCatalog);
  table.MapTable("topology", scenario.topology, MapTopology);
  table.MapTables("link", scenario.links, MapLink);
  table.MapTable("network", scenario.network, MapNetwork);
  table.MapTable("admission", scenario.admission, MapAdmissionConfig);
  table.MapTables("fault", scenario.faults, [&](TomlMapper& fault_table, Fault& fault) {
    fault_table.MapRequired("at_s", fault.time);
    MapFault(fault_table, fault);
    if (fault.time > scenario.duration) fault_table.RejectValue("at_s", "is after duration_s");
  });
}

Status ValidateLoad(const Scenario& scenario, std::string_view region_count_name) {
  if (!scenario.load) return {};
  if (scenario.catalog.title_count == 0) {
    return MakeInvalidArgument("catalog.title_count = 0: a [load] table needs at least one title");
  }
  const auto weight_count = std::ssize(scenario.load->region_weights);
  if (weight_count != 0 && weight_count != scenario.topology.region_count) {
    return MakeInvalidArgument("load.region_weights has {} values, but {} = {}", weight_count,
                               region_count_name, scenario.topology.region_count);
  }
  for (const PremiereModel& premiere : scenario.load->premieres) {
    if (premiere.title_index < scenario.catalog.title_count) continue;
    return MakeInvalidArgument("load.premiere.title_index = {}, but catalog.title_count = {}",
                               premiere.title_index, scenario.catalog.title_count);
  }
  return {};
}

Status ValidateLinksAndFaults(const Scenario& scenario) {
  const ClusterConfig cluster = DescribePhysicalCluster(scenario);
  WL_RETURN_IF_ERROR(ValidateDeclaredLinks(cluster));
  for (size_t index = 0; index < scenario.faults.size(); ++index) {
    const Status status = ValidateFault(cluster, scenario.faults[index]);
    if (!status) return status.error().WithContext(fmt::format("fault[{}]", index));
  }
  return {};
}

Result<Scenario> ParseTables(std::string_view text, const std::filesystem::path& base_directory) {
  Scenario scenario;
  WL_RETURN_IF_ERROR(
      ParseToml(text, base_directory, [&](TomlMapper& root) { MapScenario(root, scenario); }));
  return scenario;
}

}  // namespace

Result<Scenario> ParseScenario(std::string_view text, const std::filesystem::path& base_directory) {
  WL_ASSIGN_OR_RETURN(Scenario scenario, ParseTables(text, base_directory));
  WL_RETURN_IF_ERROR(ValidateLoad(scenario, "topology.region_count"));
  WL_RETURN_IF_ERROR(ValidateLinksAndFaults(scenario));
  std::ranges::stable_sort(scenario.faults, {}, &Fault::time);
  return scenario;
}

Result<Scenario> LoadScenario(const std::filesystem::path& path) {
  return LoadTomlFile(path, ParseScenario);
}

Result<Scenario> LoadScenarioForCluster(const std::filesystem::path& path,
                                        const ClusterConfig& cluster) {
  WL_ASSIGN_OR_RETURN(Scenario scenario, LoadTomlFile(path, ParseTables));
  scenario.topology.region_count = static_cast<int>(cluster.regions.size());
  scenario.byte_scale = cluster.byte_scale;
  const Status status = ValidateLoad(scenario, "the cluster's region count");
  if (!status) return status.error().WithContext(path.string());
  return scenario;
}

std::string FormatLoadScenario(Scenario scenario) {
  return FormatToml([&](TomlMapper& root) {
    root.MapOptional("seed", scenario.seed);
    root.MapOptional("duration_s", scenario.duration);
    root.MapOptional("byte_scale", scenario.byte_scale);
    root.MapOptional("measurement_window_s", scenario.measurement_window);
    root.MapOptional("requests", scenario.requests_file);
    root.MapTable("catalog", scenario.catalog, MapCatalog);
    root.MapTable("topology", scenario.topology, [](TomlMapper& table, ScenarioTopology& topology) {
      table.MapOptional("relay_count", topology.relay_count);
      table.MapOptional("region_count", topology.region_count);
    });
  });
}

}  // namespace wavelength
