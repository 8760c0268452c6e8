#pragma once

#include <sys/types.h>

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/units.h"

namespace wavelength {

// One host's counters, which never decrease, and its present memory use.
struct HostSample {
  using Counters = std::map<std::string, int64_t>;

  Duration unix_time{};
  Counters cpu_us;          // By state: "user", "system", "idle", "iowait" and "steal".
  Counters run_us;          // By "ROLE/THREAD", without the number at the end of a thread's name.
  Counters wait_us;         // Likewise: the time in a run queue.
  Counters received_bytes;  // By role: the busiest interface of each of its network namespaces.
  Counters sent_bytes;
  Counters resident_bytes;  // By role: the summed peaks of its running processes.
};

// Reads /proc. Only the CPUs on which the calling thread may run count.
class HostSampler {
 public:
  // `group_roles` names the role of each process group. A thread that has exited keeps the time
  // that it had at its last sample.
  HostSample TakeSample(const std::map<pid_t, std::string>& group_roles);

 private:
  void SampleThreads(pid_t pid, const std::string& role);
  void SampleTraffic(pid_t pid, const std::string& role);
  // Returns by how much the counter with the unique name `key` has grown since the last call.
  int64_t UpdateCounter(const std::string& key, int64_t value);

  HostSample totals_;
  HostSample::Counters last_values_;
};

// A samples file has one JSON object on each line. The result includes the line feed.
std::string FormatHostSample(const HostSample& sample);
Result<std::vector<HostSample>> ReadHostSamples(const std::filesystem::path& file);

}  // namespace wavelength
