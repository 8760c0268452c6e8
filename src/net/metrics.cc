#include "net/metrics.h"

#include <gperftools/malloc_extension_c.h>
#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>

#include "net/http_router.h"
#include "net/reloadable.h"

// Null unless the executable is linked with tcmalloc.
#pragma weak MallocExtension_GetNumericProperty

namespace wavelength {
namespace {

template <typename Builder>
auto& GetFamily(Builder builder, const std::string& name, const std::string& help,
                prometheus::Registry& registry) {
  return builder.Name("wavelength_" + name).Help(help).Register(registry);
}

std::string SerializeCredentialMetrics() {
  MetricRegistry metrics;
  ExportCredentialMetrics(metrics);
  return metrics.Serialize();
}

std::string SerializeDiskMetrics(const std::filesystem::path& directory) {
  std::error_code error;
  const std::filesystem::space_info space = std::filesystem::space(directory, error);
  if (error) return {};
  MetricRegistry metrics;
  metrics.GetGauge("disk_size_bytes", "Size of the data directory's file system")
      .Set(static_cast<double>(space.capacity));
  metrics.GetGauge("disk_available_bytes", "Free space on the data directory's file system")
      .Set(static_cast<double>(space.available));
  return metrics.Serialize();
}

std::string SerializeHeapMetrics() {
  size_t size = 0;
  if (MallocExtension_GetNumericProperty == nullptr ||
      MallocExtension_GetNumericProperty("generic.current_allocated_bytes", &size) == 0) {
    return {};
  }
  MetricRegistry metrics;
  metrics.GetGauge("heap_allocated_bytes", "Heap in use, without the allocator's free lists")
      .Set(static_cast<double>(size));
  return metrics.Serialize();
}

}  // namespace

MetricRegistry::MetricRegistry() : registry_(std::make_unique<prometheus::Registry>()) {}

MetricRegistry::~MetricRegistry() = default;

prometheus::Counter& MetricRegistry::GetCounter(const std::string& name, const std::string& help,
                                                const Labels& labels) {
  return GetFamily(prometheus::BuildCounter(), name, help, *registry_).Add(labels);
}

prometheus::Gauge& MetricRegistry::GetGauge(const std::string& name, const std::string& help,
                                            const Labels& labels) {
  return GetFamily(prometheus::BuildGauge(), name, help, *registry_).Add(labels);
}

prometheus::Histogram& MetricRegistry::GetLatencyHistogram(const std::string& name,
                                                           const std::string& help,
                                                           const Labels& labels) {
  const prometheus::Histogram::BucketBoundaries boundaries{0.001, 0.0025, 0.005, 0.01, 0.025, 0.05,
                                                           0.1,   0.25,   0.5,   1,    2.5,   10};
  return GetFamily(prometheus::BuildHistogram(), name, help, *registry_).Add(labels, boundaries);
}

std::string MetricRegistry::Serialize() const {
  return prometheus::TextSerializer().Serialize(registry_->Collect());
}

void AddMonitoringRoutes(HttpRouter& router, const std::filesystem::path& data_directory,
                         std::function<std::string()> serialize_metrics,
                         std::function<Status()> check_health) {
  router.AddRoute("GET", "/metrics", MakeBlockingHandler([=](const ServerRequest&) {
                    return MakeTextResponse("text/plain; version=0.0.4; charset=utf-8",
                                            serialize_metrics() + SerializeCredentialMetrics() +
                                                SerializeDiskMetrics(data_directory) +
                                                SerializeHeapMetrics());
                  }));
  router.AddRoute("GET", "/healthz", MakeSyncHandler([check_health](ServerRequest&) {
                    const Status health = check_health();
                    if (health) return MakeTextResponse("text/plain", "ok\n");
                    return MakeProblemResponse(503, "unhealthy", health.error().message);
                  }));
}

}  // namespace wavelength
