#include "testbed/summary/host_sampler.h"

#include <sched.h>
#include <unistd.h>

#include <boost/json/value_from.hpp>
#include <boost/json/value_to.hpp>
#include <iterator>
#include <sstream>

#include "base/file.h"
#include "base/number_text.h"
#include "protocol/json_text.h"
#include "testbed/cluster/process_table.h"

namespace wavelength {
namespace {

constexpr std::array<std::pair<const char*, HostSample::Counters HostSample::*>, 6> kCounterKeys = {
    {{"cpu_us", &HostSample::cpu_us},
     {"run_us", &HostSample::run_us},
     {"wait_us", &HostSample::wait_us},
     {"received_bytes", &HostSample::received_bytes},
     {"sent_bytes", &HostSample::sent_bytes},
     {"resident_bytes", &HostSample::resident_bytes}}};

// The file of a process that has exited is empty.
std::istringstream ReadProcFile(const std::filesystem::path& path) {
  Result<std::string> text = ReadFile(path);
  return std::istringstream(text ? *std::move(text) : std::string());
}

HostSample::Counters ReadCpuTimes() {
  // The columns of /proc/stat: nice time counts as user time, and interrupts as system time.
  constexpr std::array kStates = {"user",   "user",   "system", "idle",
                                  "iowait", "system", "system", "steal"};
  const int64_t tick_us = 1'000'000 / ::sysconf(_SC_CLK_TCK);
  cpu_set_t allowed_cpus{};
  ::sched_getaffinity(0, sizeof(allowed_cpus), &allowed_cpus);
  HostSample::Counters times;
  std::istringstream lines = ReadProcFile("/proc/stat");
  for (std::string line; std::getline(lines, line) && line.starts_with("cpu");) {
    std::istringstream fields(line);
    std::string name;
    fields >> name;
    const std::optional<int> cpu = ParseNumber<int>(std::string_view(name).substr(3));
    if (!cpu || !CPU_ISSET(*cpu, &allowed_cpus)) continue;
    for (const char* state : kStates) {
      if (int64_t tick_count = 0; fields >> tick_count) times[state] += tick_count * tick_us;
    }
  }
  return times;
}

std::optional<HostSample> ParseHostSample(std::string_view line) {
  const Result<boost::json::value> json = ParseJson(line);
  if (!json) return std::nullopt;
  try {
    HostSample sample{Duration(json->at("unix_time_us").as_int64())};
    for (const auto& [key, counters] : kCounterKeys)
      sample.*counters = boost::json::value_to<HostSample::Counters>(json->at(key));
    return sample;
  } catch (const std::exception&) {
    return std::nullopt;
  }
}

}  // namespace

HostSample HostSampler::TakeSample(const std::map<pid_t, std::string>& group_roles) {
  totals_.unix_time = ReadUnixTime();
  totals_.cpu_us = ReadCpuTimes();
  totals_.resident_bytes.clear();
  for (const ProcessEntry& process : ListProcesses()) {
    const auto role = group_roles.find(process.group_id);
    if (role == group_roles.end()) continue;
    SampleThreads(process.pid, role->second);
    SampleTraffic(process.pid, role->second);
    totals_.resident_bytes[role->second] += ReadPeakResidentSize(process.pid).count();
  }
  return totals_;
}

void HostSampler::SampleThreads(pid_t pid, const std::string& role) {
  const auto directories = ListDirectory(fmt::format("/proc/{}/task", pid));
  if (!directories) return;
  for (const std::filesystem::path& directory : *directories) {
    std::string name;
    int64_t run_ns = 0;
    int64_t wait_ns = 0;
    if (!std::getline(ReadProcFile(directory / "comm"), name) ||
        !(ReadProcFile(directory / "schedstat") >> run_ns >> wait_ns)) {
      continue;
    }
    const std::string key = role + "/" + name.substr(0, name.find_last_not_of("0123456789-_ ") + 1);
    totals_.run_us[key] += UpdateCounter(directory / "run", run_ns / 1000);
    totals_.wait_us[key] += UpdateCounter(directory / "wait", wait_ns / 1000);
  }
}

// A tunnel's traffic also crosses the interface below it, so a sum would count it twice.
void HostSampler::SampleTraffic(pid_t pid, const std::string& role) {
  constexpr size_t kSentBytesColumn = 8;
  std::error_code error;
  const auto name_space = std::filesystem::read_symlink(fmt::format("/proc/{}/ns/net", pid), error);
  int64_t received_size = 0;
  int64_t sent_size = 0;
  std::istringstream lines = ReadProcFile(fmt::format("/proc/{}/net/dev", pid));
  for (std::string line; !error && std::getline(lines, line);) {
    const size_t name_end = line.find(':');
    if (name_end == std::string::npos) continue;
    std::istringstream fields(line.substr(name_end + 1));
    const std::vector<int64_t> columns(std::istream_iterator<int64_t>(fields), {});
    if (columns.size() <= kSentBytesColumn) continue;
    const std::string key = role + name_space.string() + line.substr(0, name_end);
    received_size = std::max(received_size, UpdateCounter(key + "/received", columns[0]));
    sent_size = std::max(sent_size, UpdateCounter(key + "/sent", columns[kSentBytesColumn]));
  }
  totals_.received_bytes[role] += received_size;
  totals_.sent_bytes[role] += sent_size;
}

int64_t HostSampler::UpdateCounter(const std::string& key, int64_t value) {
  return std::max<int64_t>(value - std::exchange(last_values_[key], value), 0);
}

std::string FormatHostSample(const HostSample& sample) {
  boost::json::object json{{"unix_time_us", sample.unix_time.count()}};
  for (const auto& [key, counters] : kCounterKeys)
    json[key] = boost::json::value_from(sample.*counters);
  return FormatJson(json) + "\n";
}

Result<std::vector<HostSample>> ReadHostSamples(const std::filesystem::path& file) {
  WL_ASSIGN_OR_RETURN(std::string text, ReadFile(file));
  std::istringstream lines(std::move(text));
  std::vector<HostSample> samples;
  for (std::string line; std::getline(lines, line);) {
    std::optional<HostSample> sample = ParseHostSample(line);
    if (!sample) {
      return MakeInvalidArgument("{}: line {} is not a sample of `wavelength sample-host`",
                                 file.string(), samples.size() + 1);
    }
    samples.push_back(*std::move(sample));
  }
  return samples;
}

}  // namespace wavelength
