#include "controller/driver/status/shard_monitor.h"

#include "base/periodic_thread.h"
#include "controller/driver/status/problem_rules.h"
#include "controller/driver/status/status_metrics.h"

namespace wavelength {
namespace {

constexpr int kIntervalPerCost = 20;  // Observers get 5% of the core thread.
// Describing 1,000 nodes takes up to 100 ms, so the core does it in steps between its decisions.
constexpr size_t kNodesPerStep = 16;
constexpr int kPausePerStepCost = 3;
constexpr Duration kMaxStatusInterval = 1s;
// Across a takeover, the former leader's last sample stands in for the present use.
constexpr Duration kMaxSampleAge = 10s;
// Counting 60,000 titles takes 25 ms.
constexpr Duration kCatalogHealthLifetime = 5s;
constexpr const char* kMonitorPath = "/v1/monitor";
constexpr Duration kCopyInterval = 500ms;

pb::HistoryPage SampleResources(const ShardStatus& status, std::chrono::seconds unix_time) {
  pb::HistoryPage page;
  page.set_end_time_s(unix_time.count());
  VisitResources(status, [&](const ResourceStatus& resource, const NodeStatus*) {
    pb::HistoryPage::Series& series = *page.add_series();
    series.set_resource(resource.name);
    pb::ResourceSample& sample = *series.add_samples();
    sample.set_unix_time_s(unix_time.count());
    sample.set_measured(resource.measured);
    sample.set_limit(resource.limit);
    sample.set_reserved(resource.usage.reserved);
    sample.set_used(resource.used);
    sample.set_demand(resource.GetDemand());
  });
  return page;
}

}  // namespace

ShardMonitor::ShardMonitor(ShardMonitorOptions options)
    : options_(std::move(options)), health_poller_(options_.config, options_.client) {
  for (const pb::HistoryPage& page : files_.LoadPages(ReadUnixTime())) history_.AddPage(page);
  sampling_thread_ = StartPeriodicThread([this](const auto&) { return TakeSample(); });
  for (const ControllerConfig& peer : options_.config.controllers) {
    if (peer.shard != options_.self.shard || &peer == &options_.self) continue;
    SpawnTask(loop_.executor(), CopyFromPeer(options_.config.GetInternalUrl(peer)));
  }
}

Result<std::shared_ptr<const ShardStatus>> ShardMonitor::GetStatus() {
  const Instant call_time = ReadClock();
  const std::lock_guard lock(status_mutex_);
  if (status_time_ > call_time) return status_;
  std::this_thread::sleep_until(status_time_ +
                                std::min(status_cost_ * kIntervalPerCost, kMaxStatusInterval));
  const Instant start_time = ReadClock();
  WL_ASSIGN_OR_RETURN(ShardStatus status, CollectStatus());
  status_ = std::make_shared<ShardStatus>(std::move(status));
  status_time_ = start_time;
  return status_;
}

Result<ShardStatus> ShardMonitor::CollectStatus() {
  ShardStatus status;
  Duration step_cost{};
  size_t step_node_count = 0;
  status_cost_ = {};
  do {
    std::this_thread::sleep_for(step_cost * kPausePerStepCost);
    ShardStatus step;
    WL_RETURN_IF_ERROR(options_.core.InspectCore([&](ControllerCore& core) {
      const Instant now = ReadClock();
      step = core.GetStatus(now, status.nodes.size(), kNodesPerStep,
                            std::bind_front(&CoreRunner::IsConnectionSilent, &options_.core));
      step_cost = ReadClock() - now;
    }));
    status_cost_ += step_cost;
    step_node_count = step.nodes.size();
    step.observes_nodes &= status.nodes.empty() || status.observes_nodes;
    std::ranges::move(step.nodes, std::back_inserter(status.nodes));
    step.nodes = std::move(status.nodes);
    status = std::move(step);
  } while (step_node_count == kNodesPerStep);
  if (!status.observes_nodes) FillUseFromHistory(status);
  return status;
}

void ShardMonitor::FillUseFromHistory(ShardStatus& status) const {
  const Duration min_time = ReadUnixTime() - kMaxSampleAge;
  VisitResources(status, [&](ResourceStatus& resource, const NodeStatus* node) {
    const std::optional<pb::ResourceSample> sample = history_.FindLastSample(resource.name);
    if (sample && sample->unix_time_s() * 1s >= min_time && (!node || node->is_responsive())) {
      resource.used = sample->used();
    }
  });
}

Result<ShardReport> ShardMonitor::GetReport(const ReportQuery& query) {
  WL_ASSIGN_OR_RETURN(const auto status, GetStatus());
  ShardReport report{.status = *status,
                     .control_nodes = health_poller_.ListNodes(),
                     .unregistered_nodes = ListUnregisteredNodes(options_.config, *status),
                     .unavailable_regions = ListUnavailableRegions(options_.config, *status),
                     .regions_without_backup = ListRegionsWithoutBackup(*status),
                     .catalog = GetCatalogHealth(*status, query.counts_titles),
                     .statistics = options_.statistics.TakeSnapshot(query.max_viewer_count)};
  report.shortened_audit_retention = options_.archive.FindShortenedRetention(ReadUnixTime());
  EraseRemovedNodes(report.status);
  WL_RETURN_IF_ERROR(CountRemainingViewers(report));
  report.pins =
      ComputePinStatus(report.status, options_.titles.registry(), options_.config.admission);
  return report;
}

Status ShardMonitor::CountRemainingViewers(ShardReport& report) const {
  for (const NodeStatus& node : report.status.nodes) {
    const ResourceStatus& egress = node.egress();
    if ((node.is_responsive() && !node.is_quarantined) || egress.usage.stream_count == 0) continue;
    const std::vector<StreamId> ids = options_.statistics.ListChangedStreams(egress.name);
    if (ids.empty()) continue;
    WL_RETURN_IF_ERROR(options_.core.InspectCore([&](ControllerCore& core) {
      report.remaining_viewer_counts[egress.name] = core.CountStreamsOfResource(egress.name, ids);
    }));
  }
  return {};
}

CatalogHealth ShardMonitor::GetCatalogHealth(const ShardStatus& status, bool counts_titles) {
  std::set<std::string> origins;
  std::set<std::string> removed_origins;
  for (const NodeStatus& node : status.nodes) {
    if (!node.is_relay() && node.is_removed) removed_origins.insert(node.name());
    if (!node.is_relay() && node.is_responsive()) origins.insert(node.name());
  }
  const std::lock_guard lock(mutex_);
  if (counts_titles || origins != catalog_origins_ || removed_origins != catalog_removed_origins_ ||
      ReadClock() >= catalog_expiry_) {
    catalog_ = options_.titles.GetCatalogHealth(origins, removed_origins);
    catalog_origins_ = std::move(origins);
    catalog_removed_origins_ = std::move(removed_origins);
    catalog_expiry_ = ReadClock() + kCatalogHealthLifetime;
  }
  return catalog_;
}

std::string ShardMonitor::SerializeMetrics() {
  const Result<ShardReport> report = GetReport({});
  return report ? FormatStatusMetrics(*report) : "";
}

Duration ShardMonitor::TakeSample() {
  const auto time = (ReadUnixTime() + kSampleInterval / 2) / kSampleInterval * kSampleInterval;
  bool is_leader = false;
  const Status inspection =
      options_.core.InspectCore([&](ControllerCore& core) { is_leader = core.is_leader(); });
  if (inspection) is_sampling_ = is_leader;
  if (is_leader) {
    const Result<ShardReport> report = GetReport({});
    if (report && report->status.observes_nodes) {
      AddHistoryPage(SampleResources(report->status, time));
      SetFailingResources(ListFailingResources(ListProblems(*report)));
    }
  }
  files_.SaveSummary(options_.statistics.TakeSnapshot(0).summary);
  return kSampleInterval - ReadUnixTime() % kSampleInterval;
}

void ShardMonitor::AddHistoryPage(const pb::HistoryPage& page) {
  files_.SavePage(page);
  history_.AddPage(page);
}

void ShardMonitor::SetFailingResources(std::set<std::string> resources) {
  options_.statistics.ExpireViewers(resources, ReadUnixTime());
  const std::lock_guard lock(mutex_);
  failing_resources_ = std::move(resources);
}

void ShardMonitor::AddRoutes(HttpRouter& router) {
  router.AddRoute("GET", kMonitorPath,
                  MakeBlockingHandler(std::bind_front(&ShardMonitor::ServePeer, this)),
                  {.bearer_token = options_.operator_token});
}

Result<HttpResponse> ShardMonitor::ServePeer(const ServerRequest& request) {
  WL_ASSIGN_OR_RETURN(const auto after, FindIntegerParameter(request.target, "after"));
  WL_ASSIGN_OR_RETURN(const auto sequence, FindIntegerParameter(request.target, "first_sequence"));
  pb::MonitorReply reply;
  *reply.mutable_history() = history_.ReadPage(std::chrono::seconds(after.value_or(0)));
  if (std::cmp_less(options_.statistics.GetFirstSequence(), sequence.value_or(INT64_MAX))) {
    *reply.mutable_summary() = options_.statistics.TakeSnapshot(SIZE_MAX).summary;
  }
  reply.set_is_leader(is_sampling_);
  const std::lock_guard lock(mutex_);
  reply.mutable_failing_resources()->Add(failing_resources_.begin(), failing_resources_.end());
  return MakeTextResponse("application/octet-stream", reply.SerializeAsString());
}

Task<> ShardMonitor::CopyFromPeer(std::string url) {
  int64_t after = 0;
  bool is_complete = false;  // Whether this controller has all that the peer had at the last reply.
  const HttpCallOptions call_options;
  while (true) {
    if (is_complete && is_sampling_) {
      after = ReadUnixTime() / 1s;
      co_await SleepFor(kCopyInterval);
      continue;
    }
    const uint64_t first_sequence = options_.statistics.GetFirstSequence();
    HttpRequest request{.target = fmt::format("{}?after={}&first_sequence={}", kMonitorPath, after,
                                              std::min<uint64_t>(first_sequence, INT64_MAX))};
    AddBearerToken(request, options_.operator_token.GetCurrentToken());
    const Result<HttpResponse> response = co_await options_.client.Send(url, request, call_options);
    pb::MonitorReply reply;
    if (response && response->status == 200 && reply.ParseFromString(response->body)) {
      AddHistoryPage(reply.history());
      after = reply.history().end_time_s();
      if (reply.has_summary()) options_.statistics.AdoptSummary(reply.summary());
      if (reply.is_leader()) {
        SetFailingResources({reply.failing_resources().begin(), reply.failing_resources().end()});
      }
      is_complete = !reply.history().has_more() && !reply.has_summary();
    }
    if (!reply.history().has_more()) co_await SleepFor(kCopyInterval);
  }
}

}  // namespace wavelength
