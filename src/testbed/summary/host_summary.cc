#include "testbed/summary/host_summary.h"

#include <fmt/ranges.h>

#include <boost/json/array.hpp>
#include <numeric>
#include <ranges>

#include "base/parallel_for.h"
#include "base/percentile.h"

namespace wavelength {
namespace {

constexpr double kMinListedCores = 0.005;
constexpr double kBitsPerByte = 8;

// Each counter's growth for each microsecond: cores for a time, and MB/s for a size.
using Rates = std::map<std::string, double>;

struct HostUsage {
  std::string name;
  std::string roles;
  Rates cpu, run, wait, received, sent;
  int64_t resident_size = 0;
};

double RoundFigure(double value) { return std::round(value * 100) / 100; }

double SumValues(const auto& counters) {
  const auto values = std::views::values(counters);
  return std::accumulate(values.begin(), values.end(), 0.0);
}

std::optional<HostUsage> MeasureHost(const HostHistory& host, ValueInterval<Duration> interval) {
  const auto find_nearest = [&](Duration time) {
    return std::ranges::min_element(
        host.samples, {}, [&](const HostSample& sample) { return abs(sample.unix_time - time); });
  };
  const auto first = find_nearest(interval.low);
  const auto last = find_nearest(interval.high);
  if (first == last || last->unix_time <= first->unix_time) return std::nullopt;
  const auto compute_rates = [&](HostSample::Counters HostSample::* counters) {
    Rates rates;
    const double elapsed_us = (last->unix_time - first->unix_time).count();
    for (const auto& [key, value] : (*last).*counters) rates[key] += value / elapsed_us;
    for (const auto& [key, value] : (*first).*counters) rates[key] -= value / elapsed_us;
    return rates;
  };
  const auto roles = std::views::keys(last->sent_bytes);
  return HostUsage{host.name,
                   roles.empty() ? "none" : fmt::format("{}", fmt::join(roles, "+")),
                   compute_rates(&HostSample::cpu_us),
                   compute_rates(&HostSample::run_us),
                   compute_rates(&HostSample::wait_us),
                   compute_rates(&HostSample::received_bytes),
                   compute_rates(&HostSample::sent_bytes),
                   static_cast<int64_t>(SumValues(last->resident_bytes))};
}

Rates SumRates(std::span<const HostUsage> hosts, Rates HostUsage::* rates) {
  Rates sums;
  for (const HostUsage& host : hosts) {
    for (const auto& [key, rate] : host.*rates) sums[key] += rate;
  }
  return sums;
}

boost::json::array SummarizeThreads(std::span<const HostUsage> hosts) {
  Rates max_rates;
  for (const HostUsage& host : hosts) {
    for (const auto& [key, rate] : host.run) max_rates[key] = std::max(max_rates[key], rate);
  }
  Rates waits = SumRates(hosts, &HostUsage::wait);
  boost::json::array rows;
  for (const auto& [thread, cores] : SumRates(hosts, &HostUsage::run)) {
    if (cores + waits[thread] < kMinListedCores) continue;
    rows.push_back({{"thread", thread},
                    {"run_cores", RoundFigure(cores)},
                    {"wait_cores", RoundFigure(waits[thread])},
                    {"max_host_run_cores", RoundFigure(max_rates[thread])}});
  }
  return rows;
}

boost::json::array SummarizeTraffic(std::span<const HostUsage> hosts) {
  Rates received = SumRates(hosts, &HostUsage::received);
  boost::json::array rows;
  for (const auto& [role, sent] : SumRates(hosts, &HostUsage::sent)) {
    rows.push_back({{"role", role},
                    {"received_mbps", RoundFigure(received[role] * kBitsPerByte)},
                    {"sent_mbps", RoundFigure(sent * kBitsPerByte)}});
  }
  return rows;
}

// Adds the cores of all `hosts` in each state.
void AddCpuStates(std::span<const HostUsage> hosts, boost::json::object& row) {
  Rates cpu = SumRates(hosts, &HostUsage::cpu);
  for (const char* state : {"user", "system", "idle", "iowait", "steal"})
    row[fmt::format("{}_cores", state)] = RoundFigure(cpu[state]);
  row["run_cores"] = RoundFigure(SumValues(SumRates(hosts, &HostUsage::run)));
  row["wait_cores"] = RoundFigure(SumValues(SumRates(hosts, &HostUsage::wait)));
}

double ComputeCpuShare(const HostUsage& host, const std::string& state) {
  const auto rate = host.cpu.find(state);
  return rate == host.cpu.end() || rate->second == 0 ? 0 : rate->second / SumValues(host.cpu);
}

boost::json::array SummarizeHostGroups(std::span<const HostUsage> hosts) {
  std::map<std::string, std::vector<HostUsage>> groups;
  for (const HostUsage& host : hosts) groups[host.roles].push_back(host);
  boost::json::array rows;
  for (const auto& [roles, group] : groups) {
    boost::json::object row{{"roles", roles}, {"host_count", group.size()}};
    AddCpuStates(group, row);
    std::vector<double> steal_shares;
    for (const HostUsage& host : group) steal_shares.push_back(ComputeCpuShare(host, "steal"));
    row["steal_share_p50"] = RoundFigure(ComputePercentile(steal_shares, 500));
    row["steal_share_p90"] = RoundFigure(ComputePercentile(steal_shares, 900));
    rows.push_back(std::move(row));
  }
  return rows;
}

boost::json::object SummarizeHost(const HostUsage& host) {
  boost::json::object row{{"host", host.name}, {"roles", host.roles}};
  AddCpuStates({&host, 1}, row);
  // The roles of a host that has no network namespaces all see the same traffic.
  for (const auto& [key, rates] :
       {std::pair("received_mbps", &host.received), {"sent_mbps", &host.sent}}) {
    const double rate = rates->empty() ? 0 : std::ranges::max(std::views::values(*rates));
    row[key] = RoundFigure(rate * kBitsPerByte);
  }
  row["resident_bytes"] = host.resident_size;
  return row;
}

}  // namespace

Result<std::vector<HostHistory>> ReadHostHistories(std::span<const std::filesystem::path> files) {
  std::vector<HostHistory> hosts(files.size());
  WL_RETURN_IF_ERROR(TryRunInParallel(files.size(), 0, [&](size_t index) -> Status {
    hosts[index].name = files[index].stem();
    WL_ASSIGN_OR_RETURN(hosts[index].samples, ReadHostSamples(files[index]));
    return {};
  }));
  return hosts;
}

boost::json::object SummarizeHosts(std::span<const HostHistory> hosts,
                                   ValueInterval<Duration> unix_interval) {
  std::vector<HostUsage> usages;
  for (const HostHistory& host : hosts) {
    if (auto usage = MeasureHost(host, unix_interval)) usages.push_back(*std::move(usage));
  }
  std::ranges::stable_sort(usages, {},
                           [](const HostUsage& host) { return ComputeCpuShare(host, "idle"); });
  boost::json::array host_rows;
  for (const HostUsage& usage : usages) host_rows.push_back(SummarizeHost(usage));
  return {{"usage_by_thread", SummarizeThreads(usages)},
          {"traffic_by_role", SummarizeTraffic(usages)},
          {"usage_by_host_roles", SummarizeHostGroups(usages)},
          {"usage_by_host", std::move(host_rows)}};
}

}  // namespace wavelength
