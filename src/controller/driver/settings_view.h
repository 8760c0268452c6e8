#pragma once

#include <optional>
#include <set>
#include <shared_mutex>

#include "protocol/log.pb.h"

namespace wavelength {

// The operator settings in force in this controller's shard, for threads other than the core's.
// Thread-safe.
class SettingsView {
 public:
  // Takes the durable batches in order. Those that were trimmed may be missing.
  void HandleBatch(const pb::LogBatch& batch);

  bool HasSetting(pb::OperatorRecord::Kind kind, const std::string& target) const;
  // Sorted.
  std::vector<std::string> ListTargets(pb::OperatorRecord::Kind kind) const;

 private:
  using SettingSet = std::set<std::pair<int, std::string>>;  // Kinds and targets.

  mutable std::shared_mutex mutex_;
  SettingSet settings_;
  // Built from the start of a snapshot. It lacks the settings that a missing batch has undone.
  std::optional<SettingSet> snapshot_settings_;
};

}  // namespace wavelength
