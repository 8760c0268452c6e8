#pragma once

#include "controller/driver/leader_directory.h"
#include "controller/driver/settings/settings_reconciler.h"
#include "controller/driver/settings_view.h"

namespace wavelength {

// Origins do not read the log, and are the backup of the store. The leader of shard 0 therefore
// copies its drains and takedowns to the catalog, and the revocations to the origins' disks; on
// other controllers this does nothing. Thread-safe. The arguments must outlive it.
class SettingsPublisher {
 public:
  SettingsPublisher(const ControllerConfig& self, const LeaderDirectory& leaders,
                    const CoreRunner& core, const SettingsView& settings,
                    SettingsReconciler& reconciler, ControllerTitles& titles);

  // Blocks until `setting`, a takedown or a revocation that is in force, survives a loss of the
  // store. Fails if no origin stores it.
  Status PublishSetting(const pb::OperatorRecord& setting);

  // These implement the ControllerHooks that restore settings.
  Result<std::vector<std::string>> RestoreRevocations(const std::set<std::string>& names);
  Result<std::vector<std::string>> RestoreTakedowns(const RecoveredTakedowns& takedowns);
  // Blocks until this shard has the store's settings of `kind`, and its restored undos, in force.
  // The other shards follow by polling.
  Status WaitForSettings(pb::OperatorRecord::Kind kind);

 private:
  bool IsPublisher() const;
  Status PublishDrains();
  Status PublishTakedowns();
  Status PublishRevocations(Duration timeout);

  const ControllerConfig& self_;
  const LeaderDirectory& leaders_;
  const CoreRunner& core_;
  const SettingsView& settings_;
  SettingsReconciler& reconciler_;
  ControllerTitles& titles_;
  // Each is held from the read of the settings until their copy, so that the copy never goes back.
  std::mutex takedown_mutex_;
  std::mutex revocation_mutex_;
  std::jthread catalog_thread_;
  std::jthread revocation_thread_;
};

}  // namespace wavelength
