#include "controller/driver/settings_view.h"

#include <mutex>

namespace wavelength {

void SettingsView::HandleBatch(const pb::LogBatch& batch) {
  const std::lock_guard lock(mutex_);
  if (batch.starts_snapshot()) snapshot_settings_.emplace();
  for (const pb::LogRecord& record : batch.records()) {
    if (!record.has_operator_command()) continue;
    const pb::OperatorRecord& command = record.operator_command();
    const auto apply_command = [&](SettingSet& settings) {
      settings.erase({command.kind(), command.target()});
      if (command.is_enabled()) settings.emplace(command.kind(), command.target());
    };
    apply_command(settings_);
    if (snapshot_settings_) apply_command(*snapshot_settings_);
  }
  if (batch.snapshot_start_sequence() != 0 && snapshot_settings_) {
    settings_ = *std::exchange(snapshot_settings_, std::nullopt);
  }
}

bool SettingsView::HasSetting(pb::OperatorRecord::Kind kind, const std::string& target) const {
  const std::shared_lock lock(mutex_);
  return settings_.contains({kind, target});
}

std::vector<std::string> SettingsView::ListTargets(pb::OperatorRecord::Kind kind) const {
  std::vector<std::string> targets;
  const std::shared_lock lock(mutex_);
  for (const auto& [setting_kind, target] : settings_) {
    if (setting_kind == kind) targets.push_back(target);
  }
  return targets;
}

}  // namespace wavelength
