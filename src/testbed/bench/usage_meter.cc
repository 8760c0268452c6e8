#include "testbed/bench/usage_meter.h"

namespace wavelength {
namespace {

struct RoleUsage {
  int process_count = 0;
  Duration cpu_time{};
  Bytes total_resident_size;
  Bytes max_resident_size;
};

}  // namespace

UsageMeter::UsageMeter() {
  for (const ProcessEntry& process : ListProcesses())
    initial_cpu_times_[process.pid] = process.cpu_time;
}

boost::json::object UsageMeter::MeasureRoles(
    const std::map<pid_t, std::string>& group_roles) const {
  const double elapsed_seconds = ToSeconds(ReadClock() - start_time_);
  std::map<std::string, RoleUsage> roles;
  for (const ProcessEntry& process : ListProcesses()) {
    const auto role = group_roles.find(process.group_id);
    if (role == group_roles.end()) continue;
    const auto initial = initial_cpu_times_.find(process.pid);
    const Bytes resident_size = ReadPeakResidentSize(process.pid);
    RoleUsage& usage = roles[role->second];
    ++usage.process_count;
    usage.cpu_time +=
        process.cpu_time - (initial == initial_cpu_times_.end() ? 0us : initial->second);
    usage.total_resident_size += resident_size;
    usage.max_resident_size = std::max(usage.max_resident_size, resident_size);
  }
  boost::json::object json;
  for (const auto& [role, usage] : roles) {
    json[role] = {
        {"process_count", usage.process_count},
        {"cpu_cores", std::round(ToSeconds(usage.cpu_time) / elapsed_seconds * 1000) / 1000},
        {"peak_resident_bytes", usage.total_resident_size.count()},
        {"max_process_resident_bytes", usage.max_resident_size.count()}};
  }
  return json;
}

}  // namespace wavelength
