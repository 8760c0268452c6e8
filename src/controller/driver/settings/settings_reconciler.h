#pragma once

#include "controller/driver/core_runner.h"
#include "controller/driver/settings/setting_store.h"
#include "replication/replication_context.h"

namespace wavelength {

// Keeps the operator's settings in this shard's log equal to those in the SettingStore, which
// decides. A shard thus gets the commands that it has missed, or that precede it. Thread-safe;
// every method blocks.
class SettingsReconciler {
 public:
  // `core` and `titles` must outlive it.
  SettingsReconciler(EtcdClient etcd, CoreRunner& core, ControllerTitles& titles)
      : core_(core), titles_(titles), store_(std::move(etcd)) {}

  // On the leader: stores `command` and logs it. Unless `accepts_unknown_target`, this shard or
  // another must know the target.
  std::optional<Problem> ExecuteCommand(pb::OperatorRecord command, bool accepts_unknown_target);

  // Those of the store, undone ones included.
  Result<pb::Revocations> ReadRevocations();
  Result<std::vector<pb::OperatorRecord>> ReadCommands(pb::OperatorRecord::Kind kind);
  // Stores each of `commands` that enables a setting about which the store has no command, or that
  // has a later restored_revision than the stored one. Returns their targets.
  Result<std::vector<std::string>> RestoreCommands(const std::vector<pb::OperatorRecord>& commands);

  // OperatorRecord.is_idle of each drained node, as of the last read of the store.
  std::map<std::string, bool> GetIdleStatesOfDrainedNodes();
  // Changes that field, unless the node is no longer drained.
  Status SetIdleState(const std::string& name, bool is_idle);

  // Returns the delay before the next call.
  Duration RunStep();

 private:
  using SettingMap = std::map<SettingKey, pb::OperatorRecord>;

  // These require a lock of mutex_.
  std::optional<Problem> CheckTarget(const pb::OperatorRecord& command);
  std::optional<Problem> StoreCommand(const pb::OperatorRecord& command);
  Status UndoObsoletePins();
  Status ReconcileSettings();
  bool IsStoredAndEnabled(const SettingKey& key) const;

  CoreRunner& core_;
  ControllerTitles& titles_;
  // Held from a read of the store until the log has what was read, so that the log never goes back.
  std::mutex mutex_;
  SettingStore store_;
  FailureLog failures_;
};

}  // namespace wavelength
