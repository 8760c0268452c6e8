#include "cli/controller_heap.h"
#include "cli/node_command.h"
#include "store/store_supervisor.h"

namespace wavelength {
namespace {

CommandAction ConfigureStore(CLI::App& command) {
  const CLI::Option* trust_disk =
      command.add_flag("--trust-disk")
          ->description(
              "Start from the disk although there is no quorum and another member is "
              "unreachable. Loses confirmed writes if the disk is an old copy");
  return MakeNodeAction(command, [trust_disk](const ClusterConfig& config, std::string_view name) {
    StartHeapTrimming();  // Each check of a stopped etcd loads its log and its keys.
    return StoreSupervisor::Start(config, name, trust_disk->as<bool>());
  });
}

const CommandRegistration kRegistration("store", "Run and supervise one etcd member",
                                        ConfigureStore);

}  // namespace
}  // namespace wavelength
