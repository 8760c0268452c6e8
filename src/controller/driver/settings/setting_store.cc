#include "controller/driver/settings/setting_store.h"

#include "base/quoted_text.h"

namespace wavelength {
namespace {

constexpr char kCommandPrefix[] = "/wavelength/settings/";
constexpr char kChangeKey[] = "/wavelength/settings-change";  // Every write also puts this key.

std::string FormatKey(const pb::OperatorRecord& command) {
  return fmt::format("{}{}/{}", kCommandPrefix, static_cast<int>(command.kind()), command.target());
}

}  // namespace

Status SettingStore::ReadCommands() {
  WL_ASSIGN_OR_RETURN(const EtcdPage page, RunBlocking(etcd_.ReadPage({{kChangeKey}})));
  const EtcdRevision change_revision = page.entries.empty() ? 0 : page.entries[0].revision;
  if (change_revision == change_revision_) return {};
  std::map<SettingKey, pb::OperatorRecord> commands;
  std::map<SettingKey, EtcdRevision> revisions;
  const auto add_command = [&](const EtcdEntry& entry) -> Status {
    pb::OperatorRecord command;
    if (!command.ParseFromString(entry.value) || entry.key != FormatKey(command)) {
      return MakeError(ErrorCode::kDataLoss, "etcd key {} has a malformed value",
                       QuoteText(entry.key));
    }
    if (!pb::OperatorRecord::Kind_IsValid(command.kind())) return {};  // Of a later release.
    commands[GetSettingKey(command)] = command;
    revisions[GetSettingKey(command)] = entry.revision;
    return {};
  };
  WL_RETURN_IF_ERROR(RunBlocking(etcd_.VisitEntries(
      {.keys = EtcdKeyRange::FromPrefix(kCommandPrefix), .rejects_wrong_checksums = true},
      add_command)));
  commands_ = std::move(commands);
  revisions_ = std::move(revisions);
  change_revision_ = change_revision;
  read_time_ = ReadUnixTime();
  return {};
}

Status SettingStore::WriteCommand(const pb::OperatorRecord& command) {
  const std::string key = FormatKey(command);
  Status status = RunBlocking(etcd_.CommitTransaction(
      {.conditions = {{{key}, revisions_[GetSettingKey(command)]}},
       .puts = {MakeChecksummedEntry(key, command.SerializeAsString()), {kChangeKey, "1"}}}));
  if (status || status.error().code == ErrorCode::kConflict) WL_RETURN_IF_ERROR(ReadCommands());
  return status;
}

}  // namespace wavelength
