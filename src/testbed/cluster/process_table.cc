#include "testbed/cluster/process_table.h"

#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>

#include "base/file.h"

namespace wavelength {
namespace {

// Indexes in /proc/PID/stat, counted from the parenthesis that ends the command name.
constexpr size_t kGroupField = 3;
constexpr size_t kUserTimeField = 12;
constexpr size_t kSystemTimeField = 13;

}  // namespace

std::vector<ProcessEntry> ListProcesses() {
  const Duration tick = Duration(1s) / ::sysconf(_SC_CLK_TCK);
  std::vector<ProcessEntry> processes;
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    const std::string name = entry.path().filename();
    if (std::isdigit(name.front()) == 0) continue;
    const Result<std::string> text = ReadFile(entry.path() / "stat");
    if (!text || text->empty()) continue;  // The process has exited.
    std::vector<std::string> fields;
    boost::split(fields, text->substr(text->rfind(')')), boost::is_space());
    processes.push_back(
        {std::stoi(name), std::stoi(fields.at(kGroupField)),
         tick * (std::stol(fields.at(kUserTimeField)) + std::stol(fields.at(kSystemTimeField)))});
  }
  return processes;
}

Bytes ReadPeakResidentSize(pid_t pid) {
  constexpr std::string_view kKey = "VmHWM:";
  const Result<std::string> text = ReadFile(fmt::format("/proc/{}/status", pid));
  const size_t offset = text ? text->find(kKey) : std::string::npos;
  if (offset == std::string::npos) return {};
  return 1_KiB * std::stol(text->substr(offset + kKey.size()));
}

}  // namespace wavelength
