#include "testbed/cluster/cluster_queries.h"

#include "protocol/json_text.h"
#include "testbed/cluster/interruption.h"

namespace wavelength {
namespace {

constexpr Duration kStartupTimeout = 120s;
constexpr Duration kElectionTimeout = 10s;
constexpr Duration kRequestTimeout = 2s;
constexpr Duration kRetryInterval = 50ms;

// Repeats `attempt` while it fails with kUnavailable.
template <typename Function>
auto RetryWhileUnavailable(Duration timeout, Function attempt) -> decltype(attempt()) {
  const Instant deadline = ReadClock() + timeout;
  for (;;) {
    auto result = attempt();
    if (result || result.error().code != ErrorCode::kUnavailable) return result;
    if (ReadClock() > deadline)
      return result.error().WithContext(fmt::format("after {} s", ToSeconds(timeout)));
    WL_RETURN_IF_ERROR(SleepUnlessInterrupted(ReadClock() + kRetryInterval));
  }
}

// Every failure is kUnavailable.
Result<std::string> FetchBody(const LocalCluster& cluster, const NodeConfig& node,
                              std::string target) {
  ClusterClient client(
      {{cluster.config().GetInternalUrl(node)}, cluster.operator_token(), cluster.tls()});
  Result<std::string> body =
      client.FetchBody({.target = std::move(target)}, {.timeout = kRequestTimeout});
  if (!body) return MakeError(ErrorCode::kUnavailable, "{}: {}", node.name, body.error().message);
  return body;
}

// Returns GET /v1/resources of a shard whose leader can write to the log.
Result<boost::json::value> FetchShardStatus(const LocalCluster& cluster, uint32_t shard) {
  for (const ControllerConfig& controller : cluster.config().controllers) {
    if (controller.shard != shard) continue;
    const auto body = FetchBody(cluster, controller, fmt::format("/v1/resources?shard={}", shard));
    if (!body) continue;
    WL_ASSIGN_OR_RETURN(boost::json::value status, ParseJson(*body));
    if (status.at_pointer("/shards/0/available").as_bool()) return status;
  }
  return MakeError(ErrorCode::kUnavailable, "shard {} has no leader", shard);
}

// Whether `shared_link`, as in GET /v1/resources, leads to a configured relay of `shard`.
bool ServesShard(const ClusterConfig& config, const boost::json::value& shared_link,
                 uint32_t shard) {
  return std::ranges::any_of(config.relays, [&](const RelayConfig& relay) {
    return config.GetShardOfRegion(relay.region) == shard &&
           std::ranges::count(shared_link.at("regions").as_array(),
                              boost::json::value(relay.region)) > 0;
  });
}

Status CheckShardAdmits(const LocalCluster& cluster, uint32_t shard) {
  const ClusterConfig& config = cluster.config();
  std::set<std::string> unmeasured_links;
  for (const OriginConfig& origin : config.origins)
    unmeasured_links.insert(origin.name + "/egress");
  for (const RelayConfig& relay : config.relays) {
    if (config.GetShardOfRegion(relay.region) != shard) continue;
    unmeasured_links.insert({relay.name + "/ingress", relay.name + "/egress"});
  }
  WL_ASSIGN_OR_RETURN(const boost::json::value status, FetchShardStatus(cluster, shard));
  for (const boost::json::value& resource : status.at("resources").as_array()) {
    const boost::json::value* rate = resource.as_object().if_contains("measured_bps");
    const boost::json::value* shared_link = resource.as_object().if_contains("shared_link");
    const std::string name(resource.at("name").as_string());
    if (shared_link != nullptr) {
      if (*rate == 0 && ServesShard(config, *shared_link, shard)) unmeasured_links.insert(name);
    } else if (rate != nullptr && *rate != 0 && resource.at("availability") == "up") {
      unmeasured_links.erase(name);
    }
  }
  if (unmeasured_links.empty()) return {};
  return MakeError(ErrorCode::kUnavailable, "shard {} has no measured capacity on {}", shard,
                   *unmeasured_links.begin());
}

}  // namespace

Status WaitUntilAdmitting(LocalCluster& cluster) {
  std::vector<const NodeConfig*> nodes = cluster.config().ListNodes();
  if (cluster.IsEmulated("relay")) {
    nodes.resize(cluster.config().stores.size() + cluster.config().controllers.size());
  }
  size_t healthy_count = 0;
  return RetryWhileUnavailable(kStartupTimeout, [&]() -> Status {
    WL_RETURN_IF_ERROR(cluster.CheckUnexpectedExits());
    for (; healthy_count < nodes.size(); ++healthy_count) {
      WL_RETURN_IF_ERROR(FetchBody(cluster, *nodes[healthy_count], "/healthz"));
    }
    for (uint32_t shard = 0; shard < cluster.config().GetShardCount(); ++shard) {
      WL_RETURN_IF_ERROR(CheckShardAdmits(cluster, shard));
    }
    return {};
  });
}

Result<std::string> FindStoreLeader(const LocalCluster& cluster) {
  return RetryWhileUnavailable(kElectionTimeout, [&]() -> Result<std::string> {
    for (const StoreConfig& store : cluster.config().stores) {
      const Result<std::string> body = FetchBody(cluster, store, "/v1/store/state");
      if (!body) continue;
      WL_ASSIGN_OR_RETURN(const boost::json::value state, ParseJson(*body));
      if (state.at("is_leader").as_bool()) return store.name;
    }
    return MakeError(ErrorCode::kUnavailable, "the store has no leader");
  });
}

Result<std::string> FindControllerLeader(const LocalCluster& cluster,
                                         std::string_view shard_member) {
  WL_ASSIGN_OR_RETURN(const ControllerConfig* member,
                      FindConfigEntry(cluster.config().controllers, "controller", shard_member));
  WL_ASSIGN_OR_RETURN(const boost::json::value status, RetryWhileUnavailable(kElectionTimeout, [&] {
                        return FetchShardStatus(cluster, member->shard);
                      }));
  return std::string(status.at_pointer("/shards/0/leader").as_string());
}

}  // namespace wavelength
