#include "controller/driver/settings/settings_reconciler.h"

#include "controller/core/calls/problems.h"

namespace wavelength {
namespace {

constexpr Duration kPollInterval = 250ms;
constexpr Duration kStartPollInterval = 50ms;  // While plays wait for the settings.
constexpr int kMaxWriteAttemptCount = 5;

Problem MakeStoreProblem(const Error& error) {
  return MakeTransientProblem(ProblemReason::kStoreUnavailable, error.message);
}

bool IsInForce(const pb::OperatorRecord& command,
               const std::map<SettingKey, pb::OperatorRecord>& settings) {
  const auto setting = settings.find(GetSettingKey(command));
  if (setting == settings.end()) return !command.is_enabled();
  return command.is_enabled() && setting->second.rate_bps() == command.rate_bps();
}

// False if `stored` is an operator's command.
bool IsLaterRestoredCommand(const pb::OperatorRecord& command, const pb::OperatorRecord& stored) {
  return stored.has_restored_revision() &&
         std::pair(command.restored_revision(), command.is_enabled()) >
             std::pair(stored.restored_revision(), stored.is_enabled());
}

}  // namespace

std::optional<Problem> SettingsReconciler::ExecuteCommand(pb::OperatorRecord command,
                                                          bool accepts_unknown_target) {
  const std::scoped_lock lock(mutex_);
  if (const Status status = store_.ReadCommands(); !status) return MakeStoreProblem(status.error());
  if (auto problem = accepts_unknown_target ? std::nullopt : CheckTarget(command)) return problem;
  // The relay of a repeated drain may no longer answer.
  if (const SettingKey key = GetSettingKey(command);
      command.is_enabled() && IsStoredAndEnabled(key))
    command.set_is_idle(command.is_idle() || store_.commands().at(key).is_idle());
  if (auto problem = StoreCommand(command)) return problem;
  if (command.kind() == pb::OperatorRecord::TAKE_DOWN_TITLE) std::ignore = UndoObsoletePins();
  return RunBlocking(core_.ApplySetting(command)).problem;
}

Result<pb::Revocations> SettingsReconciler::ReadRevocations() {
  const std::scoped_lock lock(mutex_);
  WL_RETURN_IF_ERROR(store_.ReadCommands());
  pb::Revocations revocations;
  for (const auto& [key, command] : store_.commands()) {
    if (command.kind() != pb::OperatorRecord::REVOKE_NODE) continue;
    (*revocations.mutable_is_revoked_by_node())[command.target()] = command.is_enabled();
    (*revocations.mutable_unix_time_us_by_node())[command.target()] = store_.read_time().count();
  }
  return revocations;
}

Result<std::vector<std::string>> SettingsReconciler::RestoreCommands(
    const std::vector<pb::OperatorRecord>& commands) {
  const std::scoped_lock lock(mutex_);
  WL_RETURN_IF_ERROR(store_.ReadCommands());
  std::vector<std::string> targets;
  for (const pb::OperatorRecord& command : commands) {
    const auto stored = store_.commands().find(GetSettingKey(command));
    const bool is_needed = stored == store_.commands().end()
                               ? command.is_enabled()
                               : IsLaterRestoredCommand(command, stored->second);
    if (!is_needed) continue;
    WL_RETURN_IF_ERROR(store_.WriteCommand(command));
    targets.push_back(command.target());
  }
  return targets;
}

Result<std::vector<pb::OperatorRecord>> SettingsReconciler::ReadCommands(
    pb::OperatorRecord::Kind kind) {
  const std::scoped_lock lock(mutex_);
  WL_RETURN_IF_ERROR(store_.ReadCommands());
  std::vector<pb::OperatorRecord> commands;
  for (const auto& [key, command] : store_.commands()) {
    if (command.kind() == kind) commands.push_back(command);
  }
  return commands;
}

std::map<std::string, bool> SettingsReconciler::GetIdleStatesOfDrainedNodes() {
  const std::scoped_lock lock(mutex_);
  std::map<std::string, bool> states;
  for (const auto& [key, command] : store_.commands()) {
    if (command.kind() == pb::OperatorRecord::DRAIN_NODE && command.is_enabled())
      states[command.target()] = command.is_idle();
  }
  return states;
}

Status SettingsReconciler::SetIdleState(const std::string& name, bool is_idle) {
  const std::scoped_lock lock(mutex_);
  const SettingKey key{pb::OperatorRecord::DRAIN_NODE, name};
  if (!IsStoredAndEnabled(key)) return {};
  pb::OperatorRecord command = store_.commands().at(key);
  command.set_is_idle(is_idle);
  return store_.WriteCommand(command);
}

std::optional<Problem> SettingsReconciler::CheckTarget(const pb::OperatorRecord& command) {
  std::optional<Problem> problem;
  const Status status =
      core_.InspectCore([&](ControllerCore& core) { problem = core.CheckTarget(command); });
  if (!status) return MakeTransientProblem(ProblemReason::kOverloaded, status.error().message);
  if (!problem || problem->reason != ProblemReason::kUnknownResource) return problem;
  // Another shard has known the target. A title that was once pinned can have been removed.
  const SettingKey key = GetSettingKey(command);
  const bool is_pin = command.kind() == pb::OperatorRecord::PIN_TITLE && command.is_enabled();
  if (is_pin ? IsStoredAndEnabled(key) : store_.commands().contains(key)) return std::nullopt;
  return problem;
}

// An append between the read and the write proves that this controller led after the read. Every
// command writes its key, so a former leader's write fails if a later command has been confirmed.
std::optional<Problem> SettingsReconciler::StoreCommand(const pb::OperatorRecord& command) {
  for (int attempt = 1;; ++attempt) {
    if (auto problem = RunBlocking(core_.LogEvents({})).problem) return problem;
    const Status status = store_.WriteCommand(command);
    if (status) return std::nullopt;
    if (status.error().code != ErrorCode::kConflict || attempt == kMaxWriteAttemptCount) {
      return MakeStoreProblem(status.error());
    }
  }
}

// The leader's core undoes these pins in its log, where ReconcileSettings would restore them.
Status SettingsReconciler::UndoObsoletePins() {
  const TitleRegistry& registry = titles_.registry();
  std::vector<pb::OperatorRecord> undos;
  for (const auto& [key, command] : store_.commands()) {
    if (command.kind() != pb::OperatorRecord::PIN_TITLE || !command.is_enabled()) continue;
    const std::string& id = command.target();
    const auto is_removed = [&] {
      return !registry.HasCurrentVersion(id) && registry.HasTitle(id);
    };
    // The pin may follow a publication that the registry lacks.
    if (is_removed()) titles_.RefreshRegistry();
    if (is_removed() || IsStoredAndEnabled({pb::OperatorRecord::TAKE_DOWN_TITLE, id})) {
      undos.emplace_back(command).set_is_enabled(false);
    }
  }
  for (const pb::OperatorRecord& undo : undos) WL_RETURN_IF_ERROR(store_.WriteCommand(undo));
  return {};
}

Status SettingsReconciler::ReconcileSettings() {
  WL_RETURN_IF_ERROR(store_.ReadCommands());
  bool is_leader = false;
  SettingMap logged;
  WL_RETURN_IF_ERROR(core_.InspectCore([&](ControllerCore& core) {
    is_leader = core.is_leader();
    for (pb::OperatorRecord& setting : core.ListSettings()) {
      logged[GetSettingKey(setting)].Swap(&setting);
    }
  }));
  if (is_leader) {
    // Release 0.2.0 kept the settings only in the logs.
    for (const auto& [key, setting] : logged) {
      if (!store_.commands().contains(key)) WL_RETURN_IF_ERROR(store_.WriteCommand(setting));
    }
    WL_RETURN_IF_ERROR(UndoObsoletePins());
  }
  for (const auto& [key, command] : store_.commands()) {
    if (IsInForce(command, logged)) continue;
    if (!is_leader) return {};
    if (const auto problem = RunBlocking(core_.ApplySetting(command)).problem) {
      return Error{ErrorCode::kUnavailable, problem->detail};
    }
  }
  core_.MarkSettingsLoaded();
  return {};
}

bool SettingsReconciler::IsStoredAndEnabled(const SettingKey& key) const {
  const auto command = store_.commands().find(key);
  return command != store_.commands().end() && command->second.is_enabled();
}

Duration SettingsReconciler::RunStep() {
  const std::scoped_lock lock(mutex_);
  const Status status = ReconcileSettings();
  if (status || status.error().code != ErrorCode::kConflict) {
    failures_.CheckStatus(status, "copy the operator's settings to the log");
  }
  return core_.are_settings_loaded() ? kPollInterval : kStartPollInterval;
}

}  // namespace wavelength
