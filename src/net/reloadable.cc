#include "net/reloadable.h"

#include <atomic>
#include <vector>

#include "net/metrics.h"

namespace wavelength {
namespace {

// A signal addresses the whole process, so the process has one list.
struct SourceRegistry {
  std::mutex mutex;
  std::vector<std::weak_ptr<CredentialSource>> sources;
  std::atomic<bool> has_reload_failed = false;
  std::atomic<int64_t> reload_count = 0;
};

SourceRegistry& GetRegistry() {
  static SourceRegistry registry;
  return registry;
}

std::vector<std::shared_ptr<CredentialSource>> ListSources() {
  std::vector<std::shared_ptr<CredentialSource>> sources;
  const std::lock_guard lock(GetRegistry().mutex);
  for (const auto& weak_source : GetRegistry().sources) {
    if (auto source = weak_source.lock()) sources.push_back(std::move(source));
  }
  return sources;
}

Status ReloadSources(const std::vector<std::shared_ptr<CredentialSource>>& sources) {
  std::vector<CredentialSource::Commit> commits;
  for (const auto& source : sources) {
    WL_ASSIGN_OR_RETURN(commits.emplace_back(), source->PrepareReload());
  }
  for (const CredentialSource::Commit& commit : commits) commit();
  return {};
}

}  // namespace

void RegisterCredentialSource(std::weak_ptr<CredentialSource> source) {
  auto& sources = GetRegistry().sources;
  const std::lock_guard lock(GetRegistry().mutex);
  // Only before a reallocation, so that a registration takes amortized constant time.
  if (sources.size() == sources.capacity()) {
    std::erase_if(sources, [](const auto& registered) { return registered.expired(); });
  }
  sources.push_back(std::move(source));
}

Status ReloadCredentials() {
  Status status = ReloadSources(ListSources());
  GetRegistry().has_reload_failed = !status;
  if (status) ++GetRegistry().reload_count;
  return status;
}

void ExportCredentialMetrics(MetricRegistry& metrics) {
  metrics.GetGauge("credential_reload_failed", "1 if the last SIGHUP left the old credentials")
      .Set(GetRegistry().has_reload_failed);
  metrics.GetCounter("credential_reloads_total", "Successful reloads of secrets and certificates")
      .Increment(static_cast<double>(GetRegistry().reload_count));
  for (const auto& source : ListSources()) source->ExportMetrics(metrics);
}

}  // namespace wavelength
