#pragma once

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>

#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <string>

#include "base/result.h"

namespace prometheus {
class Registry;
}  // namespace prometheus

namespace wavelength {

class HttpRouter;

// The Prometheus metrics of one node. Thread-safe. Each getter creates its series at the first
// call, with "wavelength_" before `name`; keep the reference to avoid the lookup.
class MetricRegistry {
 public:
  using Labels = std::map<std::string, std::string>;

  MetricRegistry();
  ~MetricRegistry();

  prometheus::Counter& GetCounter(const std::string& name, const std::string& help,
                                  const Labels& labels = {});
  prometheus::Gauge& GetGauge(const std::string& name, const std::string& help,
                              const Labels& labels = {});
  // In seconds, with buckets from 1 ms to 10 s.
  prometheus::Histogram& GetLatencyHistogram(const std::string& name, const std::string& help,
                                             const Labels& labels = {});

  // The text exposition format.
  std::string Serialize() const;

 private:
  std::unique_ptr<prometheus::Registry> registry_;
};

// Adds GET /metrics, which returns `serialize_metrics()`, the heap size and the space on the file
// system of `data_directory`, if that exists. Also adds GET /healthz, which returns 200, or 503
// with the error of `check_health()`. Both functions must be thread-safe.
void AddMonitoringRoutes(HttpRouter& router, const std::filesystem::path& data_directory,
                         std::function<std::string()> serialize_metrics,
                         std::function<Status()> check_health);

}  // namespace wavelength
