#include "controller/driver/status/status_metrics.h"

#include "controller/driver/status/status_format.h"

namespace wavelength {
namespace {

class StatusMetrics {
 public:
  explicit StatusMetrics(const ShardReport& report) : report_(report), status_(report.status) {}

  std::string SerializeMetrics() {
    SetGauge("leader", "1 if this controller leads its shard", status_.is_leader);
    SetGauge("log_sequence", "Sequence number of the newest known batch", status_.sequence);
    AddControllerCounts();
    if (status_.is_leader) {
      AddStreams();
      AddResources();
      AddProblems();
      AddCatalog(report_.catalog);
    }
    return metrics_.Serialize();
  }

 private:
  void SetGauge(const std::string& name, const char* help, auto value,
                MetricRegistry::Labels labels = {}) {
    labels.try_emplace("shard", std::to_string(status_.shard));
    metrics_.GetGauge(name, help, labels).Set(static_cast<double>(value));
  }

  // For every shard, because one whose controllers are all down exports nothing itself.
  void AddControllerCounts() {
    std::map<uint32_t, int> counts;
    for (const ControlNodeStatus& node : report_.control_nodes) {
      if (node.shard) counts[*node.shard] += node.health != NodeHealth::kDown;
    }
    for (const auto& [shard, count] : counts) {
      SetGauge("responding_controllers", "Controllers of the shard that answer this one", count,
               {{"shard", std::to_string(shard)}});
    }
  }

  void AddStreams() {
    SetGauge("log_stalled", "1 if the store does not confirm writes", status_.is_log_stalled);
    SetGauge("streams", "Streams in any state", status_.stream_count);
    SetGauge("queued_streams", "Streams that wait for admission", status_.queued_count);
    SetGauge("paused_streams", "Paused streams that hold a reservation", status_.paused_count);
    SetGauge("parked_streams", "Streams that hold only their position", status_.parked_count);
    SetGauge("suspended_streams", "Streams stopped by a capacity drop", status_.suspended_count);
    SetGauge("stalled_streams", "Streams whose clients reported a stall in the last minute",
             report_.statistics.stalled_viewer_count);
    for (const NodeStatus& node : status_.nodes) {
      SetGauge("node_streams", "Streams on the node", node.CountStreams(),
               {{"node", node.name()}, {"availability", std::string(GetAvailabilityName(node))}});
    }
  }

  void AddResources() {
    VisitResources(status_, [&](const ResourceStatus& resource, const NodeStatus*) {
      const MetricRegistry::Labels labels{{"resource", resource.name}};
      SetGauge("resource_unprotected_streams", "Streams without a backup path",
               resource.usage.unprotected_count, labels);
      for (const ResourceAmount& amount : ListAmounts(resource)) {
        SetGauge("resource_" + amount.name, amount.description, amount.value, labels);
      }
      if (resource.kind == ResourceKind::kBuffer) return;
      SetGauge("resource_loss_ratio", "The part of its nominal rate that the whole link has lost",
               ComputeLossFraction(resource), labels);
    });
    for (const ResourcePool& pool : ListResourcePools(status_)) {
      for (const ResourceAmount& amount : ListAmounts(pool)) {
        SetGauge("pool_" + amount.name, amount.description, amount.value,
                 {{"pool", pool.name}, {"region", pool.region}});
      }
    }
  }

  void AddProblems() {
    const std::vector<ClusterProblem> problems = ListProblems(report_);
    SetGauge("problems", "Problems that the status lists", problems.size());
    for (const ClusterProblem& problem : problems) {
      SetGauge("problem_viewers", "Viewers that a problem affects; absent once it has ended",
               problem.viewer_count,
               {{"kind", std::string(problem.kind)}, {"resource", problem.subject}});
    }
  }

  void AddCatalog(const CatalogHealth& catalog) {
    SetGauge("catalog_titles", "Published titles", catalog.title_count);
    SetGauge("catalog_under_replicated_titles", "Titles with too few intact, connected replicas",
             catalog.under_replicated_count);
    SetGauge("catalog_unavailable_titles", "Titles on no connected origin",
             catalog.unavailable_count);
    SetGauge("catalog_damaged_titles", "Titles with a damaged replica", catalog.damaged_count);
    SetGauge("catalog_single_site_titles", "Titles with all replicas in one of several sites",
             catalog.single_site_count);
  }

  const ShardReport& report_;
  const ShardStatus& status_;
  MetricRegistry metrics_;
};

}  // namespace

std::string FormatStatusMetrics(const ShardReport& report) {
  return StatusMetrics(report).SerializeMetrics();
}

}  // namespace wavelength
