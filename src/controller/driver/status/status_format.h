#pragma once

#include <array>
#include <boost/json/value.hpp>
#include <deque>
#include <string>

#include "controller/driver/status/problem_rules.h"

// One shard's report as JSON. status_merge.h combines the shards.
namespace wavelength {

// The names of the API, indexed by pb::OperatorRecord::Kind.
inline constexpr auto kSettingKinds =
    std::to_array<std::string_view>({"drain", "cap", "close", "pin", "takedown", "revoke"});
static_assert(kSettingKinds.size() == pb::OperatorRecord::Kind_ARRAYSIZE);

// An amount of a resource, with the same name in JSON and in the metrics.
struct ResourceAmount {
  std::string name;  // With its unit.
  const char* description;
  int64_t value;
};

std::vector<ResourceAmount> ListAmounts(const ResourceStatus& resource);
std::vector<ResourceAmount> ListAmounts(const ResourcePool& pool);

std::string_view GetAvailabilityName(const NodeStatus& node);
std::string_view GetSeverityName(Severity severity);

boost::json::object DescribeSetting(const pb::OperatorRecord& setting);
boost::json::object DescribeViewers(const std::vector<StreamViewer>& viewers);
boost::json::object DescribeProblem(const ClusterProblem& problem);

// The body of GET /v1/resources.
boost::json::object DescribeShardReport(const ShardReport& report,
                                        const std::vector<ClusterProblem>& problems);
// The body of GET /v1/resources/NAME. `node` is null for a shared link.
boost::json::object DescribeResourceInDetail(const ResourceStatus& resource, const NodeStatus* node,
                                             const std::deque<pb::ResourceSample>& history);

}  // namespace wavelength
