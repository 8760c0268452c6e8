#pragma once

#include <map>

#include "protocol/log.pb.h"
#include "store/etcd_client.h"

namespace wavelength {

using SettingKey = std::pair<pb::OperatorRecord::Kind, std::string>;  // With the target.

inline SettingKey GetSettingKey(const pb::OperatorRecord& command) {
  return {command.kind(), command.target()};
}

// The newest command of each kind and target, undone ones included, for all shards; see
// docs/store.md. Its methods block. Not thread-safe.
class SettingStore {
 public:
  explicit SettingStore(EtcdClient etcd) : etcd_(std::move(etcd)) {}

  // Makes commands() current.
  Status ReadCommands();
  const std::map<SettingKey, pb::OperatorRecord>& commands() const { return commands_; }
  // The Unix time of the read that first returned commands().
  Duration read_time() const { return read_time_; }

  // Replaces the command of its key, and calls ReadCommands. Fails with kConflict if that key has
  // changed since the last read, so that no delayed write can undo a later one.
  Status WriteCommand(const pb::OperatorRecord& command);

 private:
  EtcdClient etcd_;
  EtcdRevision change_revision_ = 0;  // Of the last write that commands_ has.
  Duration read_time_{};
  std::map<SettingKey, pb::OperatorRecord> commands_;
  std::map<SettingKey, EtcdRevision> revisions_;
};

}  // namespace wavelength
