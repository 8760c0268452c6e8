#include "controller/driver/settings/settings_publisher.h"

#include "base/periodic_thread.h"
#include "replication/origin_broadcast.h"

namespace wavelength {
namespace {

constexpr Duration kCatalogInterval = 250ms;
// For the origins that were down or absent at a command.
constexpr Duration kRevocationInterval = 10s;
constexpr Duration kRestoreTimeout = 15s;
constexpr Duration kRestorePollInterval = 50ms;

pb::OperatorRecord MakeCommand(pb::OperatorRecord::Kind kind, const std::string& target,
                               bool is_enabled) {
  pb::OperatorRecord command;
  command.set_kind(kind);
  command.set_target(target);
  command.set_is_enabled(is_enabled);
  return command;
}

}  // namespace

// Each step repeats a write that has failed.
SettingsPublisher::SettingsPublisher(const ControllerConfig& self, const LeaderDirectory& leaders,
                                     const CoreRunner& core, const SettingsView& settings,
                                     SettingsReconciler& reconciler, ControllerTitles& titles)
    : self_(self),
      leaders_(leaders),
      core_(core),
      settings_(settings),
      reconciler_(reconciler),
      titles_(titles),
      catalog_thread_(StartPeriodicThread([this](const std::stop_token&) {
        if (!IsPublisher()) return kCatalogInterval;
        std::ignore = PublishDrains();
        std::ignore = PublishTakedowns();
        return kCatalogInterval;
      })),
      revocation_thread_(StartPeriodicThread([this](const std::stop_token&) {
        if (IsPublisher()) std::ignore = PublishRevocations(kCopyTimeout);
        return kRevocationInterval;
      })) {}

Status SettingsPublisher::PublishSetting(const pb::OperatorRecord& setting) {
  if (self_.shard != 0) return {};
  if (setting.kind() == pb::OperatorRecord::REVOKE_NODE)
    return PublishRevocations(kCopyTimeout) ? Status() : PublishRevocations(kRepeatedCopyTimeout);
  titles_.RefreshRegistry();  // It tells which records are marked already.
  WL_RETURN_IF_ERROR(PublishTakedowns());
  return titles_.SendTakedown(setting.target(), setting.is_enabled());
}

Result<std::vector<std::string>> SettingsPublisher::RestoreRevocations(
    const std::set<std::string>& names) {
  std::vector<pb::OperatorRecord> commands;
  commands.reserve(names.size());
  for (const std::string& name : names)
    commands.push_back(MakeCommand(pb::OperatorRecord::REVOKE_NODE, name, /*is_enabled=*/true));
  WL_ASSIGN_OR_RETURN(std::vector<std::string> added, reconciler_.RestoreCommands(commands));
  WL_RETURN_IF_ERROR(WaitForSettings(pb::OperatorRecord::REVOKE_NODE));
  return added;
}

// PublishTakedowns marks a published record while the takedown is in force, and its removal of that
// mark prevents any adoption. So an undo must be in force before its record is adopted, and a
// takedown should not be.
Result<std::vector<std::string>> SettingsPublisher::RestoreTakedowns(
    const RecoveredTakedowns& takedowns) {
  constexpr auto kKind = pb::OperatorRecord::TAKE_DOWN_TITLE;
  std::vector<pb::OperatorRecord> enabling_commands;
  std::vector<pb::OperatorRecord> undos;
  for (const auto& [title_id, state] : takedowns) {
    (state.is_taken_down ? enabling_commands : undos)
        .emplace_back(MakeCommand(kKind, title_id, state.is_taken_down))
        .set_restored_revision(state.setting_revision);
  }
  if (!undos.empty()) {
    WL_RETURN_IF_ERROR(reconciler_.RestoreCommands(undos));
    WL_RETURN_IF_ERROR(WaitForSettings(kKind));
  }
  WL_RETURN_IF_ERROR(reconciler_.RestoreCommands(enabling_commands));
  WL_ASSIGN_OR_RETURN(const auto commands, reconciler_.ReadCommands(kKind));
  std::vector<std::string> title_ids;
  for (const pb::OperatorRecord& command : commands) {
    if (command.is_enabled() && command.has_restored_revision())
      title_ids.push_back(command.target());
  }
  return title_ids;
}

Status SettingsPublisher::WaitForSettings(pb::OperatorRecord::Kind kind) {
  const auto is_in_force = [&](const pb::OperatorRecord& command) {
    if (!command.is_enabled() && !command.has_restored_revision()) return true;
    return settings_.HasSetting(kind, command.target()) == command.is_enabled();
  };
  const Instant deadline = ReadClock() + kRestoreTimeout;
  for (; ReadClock() < deadline; std::this_thread::sleep_for(kRestorePollInterval)) {
    WL_ASSIGN_OR_RETURN(const auto commands, reconciler_.ReadCommands(kind));
    if (std::ranges::all_of(commands, is_in_force)) return {};
  }
  return MakeError(ErrorCode::kUnavailable,
                   "the revocations or takedowns are stored, but shard {} has not logged them yet",
                   self_.shard);
}

bool SettingsPublisher::IsPublisher() const {
  return leaders_.FindLeader(0) == &self_ && leaders_.CheckLogProgress() && core_.CheckReplay();
}

// The titles of a revoked origin are copied as those of a drained one are.
Status SettingsPublisher::PublishDrains() {
  std::vector<std::string> names = settings_.ListTargets(pb::OperatorRecord::DRAIN_NODE);
  std::ranges::copy(settings_.ListTargets(pb::OperatorRecord::REVOKE_NODE),
                    std::back_inserter(names));
  return titles_.SetDrainedNodes(names);
}

Status SettingsPublisher::PublishTakedowns() {
  const std::scoped_lock lock(takedown_mutex_);
  return titles_.SetTakenDownTitles(settings_.ListTargets(pb::OperatorRecord::TAKE_DOWN_TITLE));
}

Status SettingsPublisher::PublishRevocations(Duration timeout) {
  const std::scoped_lock lock(revocation_mutex_);
  WL_ASSIGN_OR_RETURN(const pb::Revocations revocations, reconciler_.ReadRevocations());
  if (revocations.is_revoked_by_node().empty()) return {};
  return titles_.SendRevocations(revocations, timeout);
}

}  // namespace wavelength
