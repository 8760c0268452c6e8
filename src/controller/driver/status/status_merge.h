#pragma once

#include <boost/json/value.hpp>
#include <vector>

// Combines the shards' answers to an operator's query. It works on JSON, because during an upgrade
// a shard can answer with the fields of another release.
namespace wavelength {

// Adds `part` to `total`, which is null at first. Counts and shares of amounts are summed, objects
// in arrays are matched by "name", and a fault that any shard observes is kept.
void MergeShardReply(boost::json::value& total, const boost::json::value& part);

// Adds to the merged reply of GET /v1/resources what depends on all shards: the demand fractions,
// each region's bottleneck, and a problem for each of `unreachable_shards` and for each shard that
// lacks a setting.
void CompleteClusterStatus(boost::json::object& status,
                           const std::vector<uint32_t>& unreachable_shards);
// The same for GET /v1/resources/NAME. It also removes the samples that some shard lacks.
void CompleteResourceDetail(boost::json::object& resource);

}  // namespace wavelength
