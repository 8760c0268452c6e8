#include "testbed/network/routing_stages.h"

#include <fmt/format.h>

namespace wavelength {
namespace {

// Rules apply in ascending order of priority. That of the main table is 32,766.
constexpr int kExitRulePriority = 1;
constexpr int kFirstTableId = 1000;

}  // namespace

std::string FormatStageRouting(const std::vector<RoutingStage>& stages) {
  std::string script;
  int table_id = kFirstTableId;
  int priority = kExitRulePriority;
  for (const RoutingStage& stage : stages) {
    ++priority;
    for (const PacketSelection& selection : stage.selections) {
      ++table_id;
      for (const std::string& destination : selection.destinations) {
        script += fmt::format("route add {} dev {} table {}\n", destination, stage.entry_device,
                              table_id);
      }
      for (const std::string& source : selection.sources) {
        script +=
            fmt::format("rule add priority {} from {} lookup {}\n", priority, source, table_id);
      }
    }
    ++priority;
    script += fmt::format("rule add priority {0} nop\nrule add priority {1} iif {2} goto {0}\n",
                          priority, kExitRulePriority, stage.exit_device);
  }
  return script;
}

}  // namespace wavelength
