#include "testbed/control_plane/call_report.h"

#include <boost/json/array.hpp>

#include "base/percentile.h"

namespace wavelength {
namespace {

namespace json = boost::json;

// Calls that overlap this time after a fault are reported apart from the others.
constexpr Duration kRecoveryTime = 3s;
constexpr int kMaxCauseLookupCount = 1000;

using CallClass = std::pair<std::string_view, std::string_view>;  // The call's name and outcome.
using LatenciesByClass = std::map<CallClass, std::vector<Duration>>;

json::object DescribeLatencies(std::vector<Duration>& latencies) {
  return {{"count", latencies.size()},
          {"p50_ms", ComputePercentileMs(latencies, 500)},
          {"p99_ms", ComputePercentileMs(latencies, 990)},
          {"p99.9_ms", ComputePercentileMs(latencies, 999)},
          {"max_ms", ComputePercentileMs(latencies, 1000)}};
}

json::object DescribeClasses(LatenciesByClass& classes) {
  json::object description;
  for (auto& [key, latencies] : classes) {
    description[fmt::format("{} {}", key.first, key.second)] = DescribeLatencies(latencies);
  }
  return description;
}

bool OverlapsFault(const Scenario& scenario, const CallSample& sample) {
  return std::ranges::any_of(scenario.faults, [&](const Fault& fault) {
    return sample.start_time + sample.latency >= fault.time &&
           sample.start_time <= fault.time + kRecoveryTime;
  });
}

}  // namespace

Result<json::object> ResolveUnknownStreams(
    std::vector<CallSample>& samples,
    const std::function<Result<std::string>(StreamId)>& find_last_cause) {
  std::map<std::string, int> counts;
  int lookup_count = 0;
  for (CallSample& sample : samples) {
    if (sample.outcome != "unknown_stream") continue;
    if (++lookup_count > kMaxCauseLookupCount) break;
    WL_ASSIGN_OR_RETURN(const std::string cause, find_last_cause(sample.stream_id));
    ++counts[cause];
    if (sample.kind == StreamCallKind::kStop && cause == "stop") sample.outcome = "ok";
  }
  return json::object(counts.begin(), counts.end());
}

json::object SummarizeCalls(const Scenario& scenario, std::vector<CallSample> samples) {
  std::ranges::sort(samples, {}, &CallSample::start_time);
  LatenciesByClass window;
  LatenciesByClass recovery;
  std::map<int64_t, LatenciesByClass> seconds;
  int64_t stream_count = 0;
  std::optional<int64_t> min_stream_count;
  for (const CallSample& sample : samples) {
    const CallClass key(
        sample.is_failover ? "failover" : kCallNames[static_cast<size_t>(sample.kind)],
        sample.outcome);
    if (key == CallClass("play", "ok")) ++stream_count;
    if (key == CallClass("stop", "ok")) --stream_count;
    seconds[sample.start_time / 1s][key].push_back(sample.latency);
    if (OverlapsFault(scenario, sample)) {
      recovery[key].push_back(sample.latency);
    } else if (sample.start_time >= scenario.measurement_window.low &&
               sample.start_time < scenario.measurement_window.high) {
      window[key].push_back(sample.latency);
      min_stream_count = std::min(min_stream_count.value_or(stream_count), stream_count);
    }
  }
  json::object timeline;
  for (auto& [second, classes] : seconds)
    timeline[std::to_string(second)] = DescribeClasses(classes);
  return {
      {"min_stream_count", min_stream_count.value_or(0)},
      {"final_stream_count", stream_count},
      {"lost_admission_count", std::ranges::count(samples, "unknown_stream", &CallSample::outcome)},
      {"calls", DescribeClasses(window)},
      {"calls_during_recovery", DescribeClasses(recovery)},
      {"calls_by_second", std::move(timeline)}};
}

}  // namespace wavelength
