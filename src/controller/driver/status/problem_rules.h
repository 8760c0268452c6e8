#pragma once

#include "controller/driver/status/shard_report.h"

namespace wavelength {

// A failure has removed capacity or interrupted viewers. A warning has not done so yet.
enum class Severity { kFailure, kWarning };

// docs/runbook.md lists the kinds.
struct ClusterProblem {
  std::string_view kind;
  Severity severity = Severity::kFailure;
  std::string subject;  // A resource, node, region or shard, or "catalog".
  // Shards that report the same kind and subject differ only in the fields below.
  std::string description;
  int64_t viewer_count = 0;
  std::vector<StreamViewer> viewers;  // As many as the report lists.
  // If not empty, every stream of this node or link is affected too, and is in viewer_count.
  std::string affected_path;
};

// The one definition of what is a problem and whom it affects. Failures precede warnings.
std::vector<ClusterProblem> ListProblems(const ShardReport& report);

// For a shard of which no controller answers.
ClusterProblem MakeUnreachableShardProblem(uint32_t shard);
ClusterProblem MakeMissingSettingsProblem(uint32_t shard, const std::vector<std::string>& names);

// The resources whose changed viewers the problems count.
std::set<std::string> ListFailingResources(const std::vector<ClusterProblem>& problems);

std::string FormatShardName(uint32_t shard);

}  // namespace wavelength
