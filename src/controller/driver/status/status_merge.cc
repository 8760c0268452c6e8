#include "controller/driver/status/status_merge.h"

#include <algorithm>
#include <map>
#include <set>
#include <unordered_map>

#include "controller/driver/status/status_format.h"

namespace wavelength {
namespace {

namespace json = boost::json;

// Every shard reports the whole of these.
bool IsClusterWide(std::string_view key) {
  return key == "catalog" || key == "settings" || key == "shared_link";
}

bool IsAdditive(std::string_view key) {
  return key.ends_with("count") || key.ends_with("_bps") || key.ends_with("_bytes");
}

void MergeField(std::string_view key, json::value& total, const json::value& part);

void MergeArrays(std::string_view key, json::array& total, const json::array& part) {
  const auto get_identity = [](const json::value& element, size_t index) {
    return element.is_object() ? std::string(element.at("name").as_string())
                               : std::to_string(index);
  };
  std::unordered_map<std::string, size_t> indices;
  for (size_t index = 0; index < total.size(); ++index) {
    indices[get_identity(total[index], index)] = index;
  }
  for (size_t index = 0; index < part.size(); ++index) {
    const auto match = indices.find(get_identity(part[index], index));
    MergeField(key, match == indices.end() ? total.emplace_back(nullptr) : total[match->second],
               part[index]);
  }
}

// `key` names the field, or the array of which `total` and `part` are elements.
void MergeField(std::string_view key, json::value& total, const json::value& part) {
  if (total.is_null() || total == false || (key == "availability" && total == "up")) {
    total = part;
  } else if (total.is_array() && part.is_array()) {
    MergeArrays(key, total.get_array(), part.get_array());
  } else if (total.is_object() && part.is_object() && !IsClusterWide(key)) {
    for (const auto& [name, value] : part.get_object()) {
      MergeField(name, total.get_object()[name], value);
    }
  } else if (total.is_int64() && part.is_int64() && IsAdditive(key)) {
    total.get_int64() += part.get_int64();
  }
}

std::optional<double> FindAmount(const json::object& resource, const std::string& name) {
  for (const char* unit : {"_bps", "_bytes"}) {
    if (const auto* amount = resource.if_contains(name + unit)) return amount->to_number<double>();
  }
  return std::nullopt;
}

// Something without capacity admits nobody, so it is full.
void AddDemandFraction(json::object& resource) {
  const double demand = FindAmount(resource, "demand").value_or(0);
  const double limit = FindAmount(resource, "limit").value_or(0);
  resource["demand_fraction"] = limit > 0 ? demand / limit : 1.0;
}

json::array& GetOrAddArray(json::object& object, std::string_view key) {
  json::value& value = object[key];
  return value.is_array() ? value.get_array() : value.emplace_array();
}

// Whether the pool or the resource `candidate` limits the new streams of `region`.
bool LimitsRegion(const json::object& candidate, const json::value& region) {
  if (const auto* name = candidate.if_contains("region")) return *name == region || *name == "";
  const auto* link = candidate.if_contains("shared_link");
  return link && link->at("has_known_limit").as_bool() &&
         std::ranges::count(link->at("regions").as_array(), region) > 0;
}

void AddBottleneck(const json::object& status, json::object& region) {
  double max_fraction = -1;
  for (const char* key : {"pools", "resources"}) {
    for (const json::value& candidate : status.at(key).as_array()) {
      const auto fraction = candidate.at("demand_fraction").to_number<double>();
      if (fraction <= max_fraction || !LimitsRegion(candidate.as_object(), region["name"]))
        continue;
      max_fraction = fraction;
      region["bottleneck"] = candidate.at("name");
      region["demand_fraction"] = fraction;
    }
  }
}

// The merge has appended the relays of later shards to the origins and links of the first.
void SortResources(json::object& status) {
  std::set<std::string_view> relays;
  for (const json::value& node : GetOrAddArray(status, "nodes")) {
    if (node.at("role") == "relay") relays.insert(node.at("name").as_string());
  }
  std::ranges::stable_sort(status.at("resources").as_array(), {}, [&](const json::value& resource) {
    const std::string_view node = resource.at("node").as_string();
    return std::pair(node.empty(), !relays.contains(node));
  });
}

// A command reaches the shards one at a time, so it can fail after some have recorded it.
void AddMissingSettings(const json::array& shards, json::array& problems) {
  std::map<uint32_t, const json::object*> scopes_by_shard;
  std::set<std::string> shared_names;
  for (const json::value& shard : shards) {
    const json::value* scopes = shard.as_object().if_contains("is_shared_by_setting");
    if (!scopes || shard.at("available") == false) continue;
    scopes_by_shard[shard.at("shard").to_number<uint32_t>()] = &scopes->as_object();
    for (const auto& [name, is_shared] : scopes->as_object()) {
      if (is_shared == true) shared_names.emplace(name);
    }
  }
  for (const auto& [shard, scopes] : scopes_by_shard) {
    std::vector<std::string> missing_names;
    for (const std::string& name : shared_names) {
      if (!scopes->contains(name)) missing_names.push_back(name);
    }
    if (!missing_names.empty())
      problems.push_back(DescribeProblem(MakeMissingSettingsProblem(shard, missing_names)));
  }
}

}  // namespace

void MergeShardReply(json::value& total, const json::value& part) { MergeField("", total, part); }

void CompleteClusterStatus(json::object& status, const std::vector<uint32_t>& unreachable_shards) {
  GetOrAddArray(status, "control_nodes");
  for (const char* key : {"pools", "resources"}) {
    for (json::value& resource : GetOrAddArray(status, key)) {
      AddDemandFraction(resource.as_object());
    }
  }
  SortResources(status);
  for (json::value& region : GetOrAddArray(status, "regions")) {
    AddBottleneck(status, region.as_object());
  }
  json::array& problems = GetOrAddArray(status, "problems");
  AddMissingSettings(status.at("shards").as_array(), problems);
  for (const uint32_t shard : unreachable_shards) {
    problems.insert(problems.begin(), DescribeProblem(MakeUnreachableShardProblem(shard)));
  }
  std::stable_partition(problems.begin(), problems.end(), [](const json::value& problem) {
    return problem.at("severity").as_string() == GetSeverityName(Severity::kFailure);
  });
}

void CompleteResourceDetail(json::object& resource) {
  AddDemandFraction(resource);
  const json::value* shard_count = resource.if_contains("shard_count");
  if (!shard_count) return;
  json::object history;
  for (auto& [time, sample] : resource.at("history").as_object()) {
    const json::value* count = sample.as_object().if_contains("shard_count");
    if (count && *count == *shard_count) history[time] = std::move(sample);
  }
  resource["history"] = std::move(history);
}

}  // namespace wavelength
