#include <memory>

#include "cli/cluster_options.h"
#include "cli/command.h"
#include "replication/publisher.h"

namespace wavelength {
namespace {

struct BackupOptions {
  ClusterOptions cluster;
  std::string file;
};

std::shared_ptr<BackupOptions> AddBackupOptions(CLI::App& command) {
  auto options = std::make_shared<BackupOptions>();
  command.add_option("file", options->file, "The backup file")->required();
  AddClusterOptions(command, options->cluster);
  return options;
}

CommandAction ConfigureBackup(CLI::App& command) {
  return [options = AddBackupOptions(command)]() -> Status {
    WL_ASSIGN_OR_RETURN(const ClusterAccess cluster, ResolveClusterAccess(options->cluster));
    WL_ASSIGN_OR_RETURN(const int title_count, SaveBackupFile(cluster, options->file));
    fmt::print("Saved the records of {} titles to {}\n", title_count, options->file);
    return {};
  };
}

CommandAction ConfigureRestore(CLI::App& command) {
  return [options = AddBackupOptions(command)]() -> Status {
    WL_ASSIGN_OR_RETURN(const ClusterAccess cluster, ResolveClusterAccess(options->cluster));
    WL_ASSIGN_OR_RETURN(const RestoreSummary summary, RestoreBackupFile(cluster, options->file));
    fmt::print("Restored {} titles; {} were already published\n", summary.restored_count,
               summary.title_count - summary.restored_count);
    return {};
  };
}

const CommandRegistration kBackup("backup", "Save the store's title records to a new file",
                                  ConfigureBackup);
const CommandRegistration kRestore("restore", "Publish the titles of a backup that the store lacks",
                                   ConfigureRestore);

}  // namespace
}  // namespace wavelength
