#pragma once

#include <array>
#include <boost/json/value.hpp>
#include <string>

#include "controller/core/shard_status.h"

// A shard's status as JSON and as Prometheus gauges.
namespace wavelength {

// The names of the API, indexed by pb::OperatorRecord::Kind.
inline constexpr auto kSettingKinds =
    std::to_array<std::string_view>({"drain", "cap", "close", "pin", "takedown", "revoke"});
static_assert(kSettingKinds.size() == pb::OperatorRecord::Kind_ARRAYSIZE);

boost::json::object DescribeSetting(const pb::OperatorRecord& setting);

// Appends "_bps" or "_bytes" to `name`.
std::string AppendResourceUnit(std::string_view name, ResourceKind kind);
boost::json::object DescribeResource(const NodeStatus& node, const ResourceStatus& resource);

// The body of GET /v1/resources for one shard.
boost::json::object DescribeShardStatus(const ShardStatus& status);

// Combines what two shards report: sums integers, and matches the objects of arrays by "name".
void MergeShardReports(boost::json::value& total, const boost::json::value& part);

std::string FormatStatusMetrics(const ShardStatus& status);

}  // namespace wavelength
