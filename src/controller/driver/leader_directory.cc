#include "controller/driver/leader_directory.h"

#include <spdlog/spdlog.h>

#include "protocol/json_reader.h"

namespace wavelength {
namespace {

constexpr Duration kPollInterval = 100ms;
constexpr Duration kReportLifetime = 1s;
constexpr Duration kMaxLogSilence = 2s;
constexpr uint64_t kMaxBatchLag = 10;  // An idle leader writes these in a second.
constexpr const char* kLeaderPath = "/v1/leader";
constexpr const char* kNoticeHeader = "Wavelength-Restored-Store";

void AddNotice(const StoreFence& fence, auto& message) {
  if (std::string notice = fence.FormatNotice(); !notice.empty())
    message.headers.Add(kNoticeHeader, std::move(notice));
}

}  // namespace

LeaderDirectory::LeaderDirectory(const ClusterConfig& config, const ControllerConfig& self,
                                 HttpClient& client, const StoreFence& fence)
    : config_(config),
      self_index_(&self - config.controllers.data()),
      client_(client),
      fence_(fence),
      leaders_(config.GetShardCount()),
      reports_(config.controllers.size()) {
  for (size_t index = 0; index < reports_.size(); ++index) {
    if (index != self_index_) SpawnTask(loop_.executor(), PollController(index));
  }
}

void LeaderDirectory::HandleBatch(const pb::LogBatch& batch) {
  StoreReport(self_index_, {batch.leader(), batch.sequence(), ReadClock()});
}

bool LeaderDirectory::IsReachable(const ControllerConfig& controller) const {
  const std::lock_guard lock(mutex_);
  return HasFreshReport(&controller - config_.controllers.data());
}

std::vector<const ControllerConfig*> LeaderDirectory::ListReachableControllers(
    uint32_t shard) const {
  std::vector<const ControllerConfig*> controllers;
  const std::lock_guard lock(mutex_);
  for (size_t index = 0; index < reports_.size(); ++index) {
    const ControllerConfig* controller = &config_.controllers[index];
    if (controller->shard != shard || !HasFreshReport(index)) continue;
    controllers.insert(controller == leaders_[shard] ? controllers.begin() : controllers.end(),
                       controller);
  }
  return controllers;
}

Status LeaderDirectory::CheckLogProgress() const {
  const std::lock_guard lock(mutex_);
  const Report& report = reports_[self_index_];
  if (report.sequence > 0 && ReadClock() - report.time <= kMaxLogSilence) return {};
  return MakeError(ErrorCode::kUnavailable, "the shard's log has not advanced past batch {}",
                   report.sequence);
}

Status LeaderDirectory::CheckLogIsCurrent() const {
  Status status = CheckLogProgress();
  const std::lock_guard lock(mutex_);
  const uint64_t sequence = reports_[self_index_].sequence;
  for (size_t index = 0; index < reports_.size(); ++index) {
    if (config_.controllers[index].shard != config_.controllers[self_index_].shard) continue;
    if (!HasFreshReport(index) || reports_[index].sequence > sequence + kMaxBatchLag) return status;
  }
  return {};
}

void LeaderDirectory::AddRoutes(HttpRouter& router) const {
  router.AddRoute("GET", "/v1/controllers", MakeSyncHandler([this](ServerRequest&) {
                    boost::json::array urls;
                    for (const ControllerConfig& controller : config_.controllers) {
                      urls.emplace_back(config_.GetPublicUrl(controller));
                    }
                    return MakeJsonResponse({{"urls", std::move(urls)}});
                  }));
  router.AddRoute("GET", kLeaderPath, MakeSyncHandler([this](ServerRequest& request) {
                    fence_.HandleUnsolicitedNotice(request.headers.Get(kNoticeHeader));
                    const std::lock_guard lock(mutex_);
                    const Report& report = reports_[self_index_];
                    HttpResponse response =
                        MakeJsonResponse({{"shard", config_.controllers[self_index_].shard},
                                          {"leader", report.leader},
                                          {"sequence", report.sequence}});
                    AddNotice(fence_, response);
                    return response;
                  }));
}

Task<> LeaderDirectory::PollController(size_t index) {
  const std::string url = config_.GetInternalUrl(config_.controllers[index]);
  const HttpCallOptions options{.timeout = kReportLifetime};
  while (true) {
    HttpRequest request;
    request.target = kLeaderPath;
    AddNotice(fence_, request);
    const Result<HttpResponse> response = co_await client_.Send(url, request, options);
    if (response && response->status == 200) {
      fence_.HandleNotice(response->headers.Get(kNoticeHeader));
      JsonReader body(response->body);
      const uint64_t sequence = body.GetInteger("sequence", 0, INT64_MAX).value_or(0);
      StoreReport(index, {body.GetString("leader").value_or(""), sequence, ReadClock()});
    }
    co_await SleepFor(kPollInterval);
  }
}

void LeaderDirectory::StoreReport(size_t index, Report report) {
  const uint32_t shard = config_.controllers[index].shard;
  const std::lock_guard lock(mutex_);
  const Report* newest = &(reports_[index] = std::move(report));
  for (size_t other = 0; other < reports_.size(); ++other) {
    if (config_.controllers[other].shard == shard && HasFreshReport(other) &&
        reports_[other].sequence > newest->sequence) {
      newest = &reports_[other];
    }
  }
  const auto leader = FindConfigEntry(config_.controllers, "controller", newest->leader);
  if (leader && leaders_[shard].exchange(*leader) != *leader) {
    spdlog::info("{} leads shard {} at batch {}", newest->leader, shard, newest->sequence);
  }
}

bool LeaderDirectory::HasFreshReport(size_t index) const {
  return index == self_index_ || ReadClock() - reports_[index].time <= kReportLifetime;
}

}  // namespace wavelength
