#include "controller/driver/status/problem_rules.h"

#include "base/unit_text.h"

namespace wavelength {
namespace {

// A large service always has some viewers whose own connections stall.
constexpr double kMinStalledFraction = 0.01;
// Of the limit. Admission refuses the larger streams from about here on.
constexpr double kMinFullDiskFraction = 0.8;

void AppendViewers(const pb::AffectedViewers& viewers, ClusterProblem& problem) {
  for (const auto& [stream_id, entry] : viewers.by_stream()) {
    problem.viewers.push_back({stream_id, entry.viewer()});
  }
  std::ranges::sort(problem.viewers, {}, &StreamViewer::stream_id);
}

std::string DescribeDrop(const ResourceStatus& link) {
  const std::string limit = FormatRate(Rate(link.whole_link.limit_bps()));
  const std::string_view evidence = link.is_late ? ", according to late delivery" : "";
  if (link.whole_link.nominal_bps() == 0) {
    return fmt::format("capacity dropped to {}{}", limit, evidence);
  }
  return fmt::format("capacity dropped by {:.0f}%, from {} to {}{}",
                     100 * ComputeLossFraction(link),
                     FormatRate(Rate(link.whole_link.nominal_bps())), limit, evidence);
}

class ProblemFinder {
 public:
  explicit ProblemFinder(const ShardReport& report) : report_(report), status_(report.status) {}

  std::vector<ClusterProblem> ListProblems() && {
    CheckShard();
    for (const ControlNodeStatus& node : report_.control_nodes) CheckControlNode(node);
    for (const NodeStatus& node : status_.nodes) CheckDataNode(node);
    VisitResources(status_, [&](const ResourceStatus& resource, const NodeStatus* node) {
      if (node && !node->is_responsive()) return;
      resource.kind == ResourceKind::kDisk ? CheckDisk(resource, *node) : CheckResource(resource);
    });
    for (const std::string& name : report_.unregistered_nodes) {
      AddFailure("node_unregistered", name, "configured, but never connected");
    }
    for (const std::string& name : report_.unavailable_regions) {
      AddFailure("region_unavailable", name, "no relay takes new streams, so plays are refused");
    }
    for (const std::string& name : report_.regions_without_backup) {
      AddFailure("region_without_backup", name,
                 "only one relay takes new streams, so plays are refused for lack of a backup; "
                 "revoke a relay that will not return");
    }
    CheckOrigins();
    CheckViewers();
    CheckCatalog(report_.catalog);
    CheckPins(report_.pins);
    CheckAuditRetention();
    std::ranges::stable_sort(problems_, {}, &ClusterProblem::severity);
    return std::move(problems_);
  }

 private:
  ClusterProblem& AddFailure(std::string_view kind, std::string subject, std::string description) {
    return problems_.emplace_back(
        ClusterProblem{kind, Severity::kFailure, std::move(subject), std::move(description)});
  }

  ClusterProblem& AddWarning(std::string_view kind, std::string subject, std::string description) {
    ClusterProblem& problem = AddFailure(kind, std::move(subject), std::move(description));
    problem.severity = Severity::kWarning;
    return problem;
  }

  // Those that the problem's resource has made fail over, move, downgrade, wait or stop.
  void AddChangedViewers(ClusterProblem& problem) const {
    const auto count = report_.statistics.changed_viewer_counts.find(problem.subject);
    if (count == report_.statistics.changed_viewer_counts.end()) return;
    problem.viewer_count += count->second;
    AppendViewers(report_.statistics.summary.changed_viewers().at(problem.subject), problem);
  }

  static void AddCurrentViewers(const ResourceStatus& resource, ClusterProblem& problem) {
    problem.viewer_count += resource.usage.stream_count;
    if (resource.usage.stream_count > 0) problem.affected_path = resource.name;
  }

  void CheckShard() {
    if (status_.is_leader && !status_.is_log_stalled) return;
    AddFailure("not_admitting", FormatShardName(status_.shard),
               "no leader can write the log, so viewers cannot start, seek or fail over")
        .viewer_count = static_cast<int64_t>(status_.stream_count);
  }

  void CheckAuditRetention() {
    if (!report_.shortened_audit_retention) return;
    AddWarning("audit_size_limit", FormatShardName(status_.shard),
               fmt::format("audit.max_size deletes events after {:.1f} hours, before the end of "
                           "audit.retention_s",
                           ToSeconds(*report_.shortened_audit_retention) / 3600));
  }

  void CheckControlNode(const ControlNodeStatus& node) {
    const std::string_view role = node.shard ? "controller" : "store";
    const std::string_view kind = node.shard ? "controller_down" : "store_down";
    if (node.health == NodeHealth::kDown) {
      AddFailure(kind, node.name, fmt::format("{} down", role));
    } else if (node.health == NodeHealth::kUnhealthy) {
      AddFailure(kind, node.name, fmt::format("{} unhealthy: {}", role, node.detail));
    }
  }

  void CheckDataNode(const NodeStatus& node) {
    const ResourceStatus& egress = node.egress();
    if (node.availability == NodeAvailability::kDown) {
      AddFailure("node_down", egress.name, "node down");
    } else if (node.availability == NodeAvailability::kUnreachable) {
      AddFailure("node_unreachable", egress.name, "node unreachable");
    } else if (node.is_quarantined) {
      AddFailure("node_quarantined", egress.name,
                 "node quarantined, because viewers report that it fails");
    } else {
      if (egress.usage.closure == ClosureReason::kCpuLoad) {
        AddWarning("cpu_overload", node.name(), "takes no new streams, for lack of CPU time");
      }
      if (egress.whole_link.lacks_timestamps()) {
        AddWarning("timestamps_blocked", node.name(),
                   "detects capacity drops late, because UDP on its probe_port is blocked");
      }
      return;
    }
    ClusterProblem& problem = problems_.back();
    AddChangedViewers(problem);
    AddCurrentViewers(egress, problem);
    const auto overlap = report_.remaining_viewer_counts.find(egress.name);
    if (overlap == report_.remaining_viewer_counts.end()) return;
    problem.viewer_count -= std::min(overlap->second, egress.usage.stream_count);
  }

  void CheckResource(const ResourceStatus& resource) {
    const bool is_link = resource.kind != ResourceKind::kBuffer;
    if (HasDropped(resource)) {
      AddChangedViewers(AddFailure("link_dropped", resource.name, DescribeDrop(resource)));
    } else if (is_link && resource.whole_link.measured_bps() == 0) {
      AddCurrentViewers(resource, AddFailure("unmeasured", resource.name, "no measured capacity"));
    }
    if (resource.usage.reserved > resource.limit) {
      AddCurrentViewers(resource, AddFailure("overcommitted", resource.name, "overcommitted"));
    }
  }

  // A disk that is as fast as its origin's egress constrains nothing.
  void CheckDisk(const ResourceStatus& disk, const NodeStatus& node) {
    if (disk.limit >= node.egress().limit) return;
    if (HasDropped(disk)) {
      AddChangedViewers(AddFailure("disk_slowed", disk.name, DescribeDrop(disk)));
    } else if (Rate(disk.GetDemand()) >= Rate(disk.limit).ScaleBy(kMinFullDiskFraction)) {
      AddChangedViewers(
          AddWarning("disk_saturated", disk.name,
                     fmt::format("the disk limits the origin to {}, although its egress carries {}",
                                 FormatRate(Rate(disk.whole_link.limit_bps())),
                                 FormatRate(Rate(node.egress().whole_link.limit_bps())))));
    }
    if (disk.usage.reserved > disk.limit)
      AddCurrentViewers(disk, AddFailure("overcommitted", disk.name, "overcommitted"));
  }

  // If every origin has failed, each is a problem already.
  void CheckOrigins() {
    const auto has_origin = [&](NodeAvailability availability) {
      return std::ranges::any_of(status_.nodes, [&](const NodeStatus& node) {
        return !node.is_relay() && node.availability == availability;
      });
    };
    if (has_origin(NodeAvailability::kUp) || !has_origin(NodeAvailability::kDraining)) return;
    AddFailure("origins_unavailable", "origins",
               "no origin takes new streams, so plays of uncached titles are refused");
  }

  void CheckViewers() {
    const std::string shard = FormatShardName(status_.shard);
    if (status_.suspended_count > 0) {
      AddFailure("streams_suspended", shard, "streams are suspended for lack of capacity")
          .viewer_count = static_cast<int64_t>(status_.suspended_count);
    }
    const int64_t stalled_count = report_.statistics.stalled_viewer_count;
    if (static_cast<double>(stalled_count) >
        kMinStalledFraction * static_cast<double>(status_.stream_count)) {
      ClusterProblem& problem =
          AddWarning("viewers_stalled", shard,
                     fmt::format("viewers reported stalls in the last {} s", kStallWindow / 1s));
      problem.viewer_count = stalled_count;
      AppendViewers(report_.statistics.summary.stalled_viewers(), problem);
    }
    for (const auto& [name, region] : ListRegions(status_)) {
      if (region.unprotected_count == 0) continue;
      AddWarning("streams_unprotected", name, "streams are unprotected: they have no backup path")
          .viewer_count = region.unprotected_count;
    }
  }

  void CheckCatalog(const CatalogHealth& catalog) {
    const auto check_count = [&](std::string_view kind, int64_t count, std::string_view state) {
      if (count == 0) return;
      AddWarning(kind, "catalog",
                 fmt::format("{} of {} titles {}", count, catalog.title_count, state));
    };
    check_count("titles_unavailable", catalog.unavailable_count,
                "are on no connected origin, or not loaded by the controller");
    if (catalog.unavailable_count > 0) problems_.back().severity = Severity::kFailure;
    check_count(
        "titles_without_backup", catalog.no_backup_count,
        "lack origins for a stream and its backup, so plays are refused unless relays cache them");
    if (catalog.no_backup_count > 0) problems_.back().severity = Severity::kFailure;
    check_count("titles_under_replicated", catalog.under_replicated_count, "are under-replicated");
    check_count("titles_damaged", catalog.damaged_count,
                fmt::format("have a damaged replica, such as {}",
                            fmt::join(catalog.damaged_title_ids, ", ")));
    check_count("titles_in_one_site", catalog.single_site_count, "have all copies in one site");
  }

  void CheckPins(const PinStatus& pins) {
    if (pins.fitting_relay_count == pins.relay_count) return;
    AddWarning("pins_exceed_cache", FormatShardName(status_.shard),
               fmt::format("the pinned titles need {}, which only {} of {} relays can cache",
                           FormatBytes(pins.size), pins.fitting_relay_count, pins.relay_count));
  }

  const ShardReport& report_;
  const ShardStatus& status_;
  std::vector<ClusterProblem> problems_;
};

}  // namespace

std::vector<ClusterProblem> ListProblems(const ShardReport& report) {
  return ProblemFinder(report).ListProblems();
}

ClusterProblem MakeUnreachableShardProblem(uint32_t shard) {
  return {.kind = "shard_unreachable",
          .subject = FormatShardName(shard),
          .description = "no controller answers, so the figures lack this shard"};
}

ClusterProblem MakeMissingSettingsProblem(uint32_t shard, const std::vector<std::string>& names) {
  return {.kind = "settings_missing",
          .subject = FormatShardName(shard),
          .description = fmt::format(
              "only other shards have \"{}\"; if that lasts, repeat the command or its undo",
              fmt::join(names, "\", \""))};
}

std::set<std::string> ListFailingResources(const std::vector<ClusterProblem>& problems) {
  std::set<std::string> resources;
  for (const ClusterProblem& problem : problems) resources.insert(problem.subject);
  return resources;
}

std::string FormatShardName(uint32_t shard) { return fmt::format("shard-{}", shard); }

}  // namespace wavelength
