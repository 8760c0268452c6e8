#include <boost/json.hpp>
#include <memory>

#include "base/number_text.h"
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

// The name and the explanation of each pb::RestoreDifference::Kind.
constexpr std::array<std::pair<std::string_view, std::string_view>,
                     pb::RestoreDifference::Kind_ARRAYSIZE>
    kDifferenceTexts{{
        {"added", "published after the backup"},
        {"replaced", "a version newer than the backup's is published"},
        {"renamed", "its name or description changed after the backup"},
        {"withdrawn", "removed or taken down, and not restored"},
        {"republished", "removed after the backup, and now published again"},
        {"no_replica", "no origin that answered holds it; start its origins, or ingest it again"},
        {"unrecorded", "an origin holds a version that no record names; ingest it to publish it"},
        {"rights", "its availability window or territories changed after the backup"},
    }};

void PrintRestoreSummary(const RestoreSummary& summary, bool prints_json) {
  const pb::RestoreReply& reply = summary.reply;
  boost::json::array differences;
  for (const pb::RestoreDifference& difference : reply.differences()) {
    if (!pb::RestoreDifference::Kind_IsValid(difference.kind())) continue;
    const auto& [kind, explanation] = kDifferenceTexts.at(difference.kind());
    const std::string version = FormatHexWord(difference.version());
    differences.push_back({{"id", difference.title_id()}, {"kind", kind}, {"version", version}});
    if (!prints_json)
      fmt::print("{} {} (version {}): {}\n", kind, difference.title_id(), version, explanation);
  }
  const auto& origins = reply.unreachable_origins();
  const auto& revoked = reply.revoked_nodes();
  const auto& taken_down = reply.taken_down_titles();
  if (prints_json) {
    fmt::print("{}\n",
               FormatJson(boost::json::object{
                   {"title_count", summary.title_count},
                   {"restored_count", reply.restored_count()},
                   {"differences", differences},
                   {"revoked_nodes", boost::json::array(revoked.begin(), revoked.end())},
                   {"taken_down_titles", boost::json::array(taken_down.begin(), taken_down.end())},
                   {"unreachable_origins", boost::json::array(origins.begin(), origins.end())}}));
    return;
  }
  if (!revoked.empty()) fmt::print("Revoked again: {}\n", fmt::join(revoked, ", "));
  if (!taken_down.empty()) fmt::print("Taken down again: {}\n", fmt::join(taken_down, ", "));
  fmt::print("Restored {} titles; {} differences from the backup's {} titles\n",
             reply.restored_count(), differences.size(), summary.title_count);
  if (origins.empty()) return;
  fmt::print(
      "No answer from {}. Repeat the restore once they run: they may know of later changes\n",
      fmt::join(origins, ", "));
}

CommandAction ConfigureRestore(CLI::App& command) {
  return [options = AddBackupOptions(command)]() -> Status {
    WL_ASSIGN_OR_RETURN(const ClusterAccess cluster, ResolveClusterAccess(options->cluster));
    WL_ASSIGN_OR_RETURN(const RestoreSummary summary, RestoreBackupFile(cluster, options->file));
    PrintRestoreSummary(summary, options->prints_json);
    return {};
  };
}

const CommandRegistration kBackup("backup", "Save the store's title records to a new file",
                                  ConfigureBackup);
const CommandRegistration kRestore("restore",
                                   "Recover the title records from a backup and the origins",
                                   ConfigureRestore);

}  // namespace
}  // namespace wavelength
