#pragma once

#include "controller/driver/audit/audit_archive.h"
#include "controller/driver/core_runner.h"
#include "controller/driver/status/resource_history.h"
#include "controller/driver/status/shard_report.h"
#include "controller/driver/status/status_files.h"
#include "net/http_router.h"

namespace wavelength {

// The referenced objects must outlive the monitor.
struct ShardMonitorOptions {
  const ClusterConfig& config;
  const ControllerConfig& self;
  BearerTokens operator_token;
  HttpClient& client;
  CoreRunner& core;
  const ControllerTitles& titles;
  LogStatistics& statistics;
  const AuditArchive& archive;
};

struct ReportQuery {
  size_t max_viewer_count = 0;  // For each list.
  // Otherwise the catalog's health can be a few seconds old.
  bool counts_titles = false;
};

// Reports on this controller's shard, so that observers cost the core a bounded amount of time. The
// leader samples the history, and the shard's other controllers copy it. Thread-safe.
class ShardMonitor {
 public:
  explicit ShardMonitor(ShardMonitorOptions options);

  // Both block. The status is taken after the call begins; concurrent callers share one.
  Result<std::shared_ptr<const ShardStatus>> GetStatus();
  Result<ShardReport> GetReport(const ReportQuery& query);

  const ResourceHistory& history() const { return history_; }

  // In Prometheus's text format. Blocks.
  std::string SerializeMetrics();

  // Adds the route from which the other controllers copy.
  void AddRoutes(HttpRouter& router);

  // As of the last sample. Does not block.
  bool is_leader() const { return is_sampling_; }

 private:
  Result<ShardStatus> CollectStatus();
  void FillUseFromHistory(ShardStatus& status) const;
  Status CountRemainingViewers(ShardReport& report) const;
  CatalogHealth GetCatalogHealth(const ShardStatus& status, bool counts_titles);
  Duration TakeSample();
  void AddHistoryPage(const pb::HistoryPage& page);
  void SetFailingResources(std::set<std::string> resources);
  Result<HttpResponse> ServePeer(const ServerRequest& request);
  Task<> CopyFromPeer(std::string url);

  const ShardMonitorOptions options_;
  HealthPoller health_poller_;
  const StatusFiles files_{options_.self.data_directory};
  ResourceHistory history_;
  std::atomic<bool> is_sampling_ = false;

  std::mutex status_mutex_;
  std::shared_ptr<const ShardStatus> status_;
  Instant status_time_;
  Duration status_cost_{};  // On the core thread.

  std::mutex mutex_;
  CatalogHealth catalog_;
  std::set<std::string> catalog_origins_;  // Those that were connected when catalog_ was counted.
  std::set<std::string> catalog_removed_origins_;
  Instant catalog_expiry_ = Instant::min();
  std::set<std::string> failing_resources_;

  EventLoop loop_{"monitor"};
  std::jthread sampling_thread_;
};

}  // namespace wavelength
