#include <boost/json.hpp>
#include <memory>

#include "cli/cluster_options.h"
#include "cli/command.h"
#include "protocol/json_text.h"
#include "replication/publisher.h"

namespace wavelength {
namespace {

struct BackupOptions {
  ClusterOptions cluster;
  std::string file;
  bool prints_json = false;
};

std::shared_ptr<BackupOptions> AddBackupOptions(CLI::App& command) {
  auto options = std::make_shared<BackupOptions>();
  command.add_option("FILE", options->file, "The backup file")->required();
  AddClusterOptions(command, options->cluster);
  AddJsonFlag(command, options->prints_json);
  return options;
}

CommandAction ConfigureBackup(CLI::App& command) {
  return [options = AddBackupOptions(command)]() -> Status {
    WL_ASSIGN_OR_RETURN(const ClusterAccess cluster, ResolveClusterAccess(options->cluster));
    WL_ASSIGN_OR_RETURN(const int title_count, SaveBackupFile(cluster, options->file));
    if (options->prints_json) {
      fmt::print("{}\n", FormatJson(boost::json::object{{"title_count", title_count}}));
    } else {
      fmt::print("Saved the records of {} titles to {}\n", title_count, options->file);
    }
    return {};
  };
}

CommandAction ConfigureRestore(CLI::App& command) {
  return [options = AddBackupOptions(command)]() -> Status {
    WL_ASSIGN_OR_RETURN(const ClusterAccess cluster, ResolveClusterAccess(options->cluster));
    WL_ASSIGN_OR_RETURN(const RestoreSummary summary, RestoreBackupFile(cluster, options->file));
    if (options->prints_json) {
      fmt::print("{}\n",
                 FormatJson(boost::json::object{{"title_count", summary.title_count},
                                                {"restored_count", summary.restored_count}}));
    } else {
      fmt::print("Restored {} titles; {} were already published\n", summary.restored_count,
                 summary.title_count - summary.restored_count);
    }
    return {};
  };
}

const CommandRegistration kBackup("backup", "Save the store's title records to a new file",
                                  ConfigureBackup);
const CommandRegistration kRestore("restore", "Publish the titles of a backup that the store lacks",
                                   ConfigureRestore);

}  // namespace
}  // namespace wavelength
