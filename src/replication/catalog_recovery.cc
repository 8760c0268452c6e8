#include "replication/catalog_recovery.h"

#include "replication/rights_record.h"
#include "replication/title_record.h"

namespace wavelength {
namespace {

using Difference = pb::RestoreDifference;

Status CheckFence(const TitleStore& store, uint64_t expected_fence) {
  WL_ASSIGN_OR_RETURN(const uint64_t fence, store.ReadFence());
  if (fence == expected_fence) return {};
  return MakeError(ErrorCode::kConflict,
                   "a later `ingest` or `restore` has begun, and may have removed a title of the "
                   "backup; repeat the restore to publish that title again");
}

// Whether `recovered` is the restored `record` with the revision that ReadBackup gives it.
bool IsBackupOfRecord(const pb::TitleRecord& recovered, const pb::TitleRecord& record) {
  const pb::VersionRecord* version = FindVersion(record, record.current_version());
  const pb::VersionRecord* recovered_version = FindVersion(recovered, recovered.current_version());
  return recovered.revision() == record.revision() + 1 && !recovered.is_taken_down() && version &&
         recovered_version && recovered.current_version() == record.current_version() &&
         DecodeRights(recovered.rights()) == DecodeRights(record.rights()) &&
         recovered_version->label().SerializeAsString() == version->label().SerializeAsString();
}

// Each field of the rights from the newest record that has it. An `ingest` between the loss of the
// store and its restore makes the newest record, but with only the fields that it states.
pb::TitleRights RecoverRights(const pb::TitleRecord& record,
                              std::map<uint64_t, pb::TitleRights> rights_by_revision) {
  OverlayRights(rights_by_revision[record.revision()], record.rights());
  pb::TitleRights rights;
  for (const auto& [revision, later_rights] : rights_by_revision)
    OverlayRights(rights, later_rights);
  return rights;
}

}  // namespace

Status RemoveOutdatedTitles(const TitleStore& store, const RecoveredTakedowns& takedowns) {
  for (const auto& [title_id, state] : takedowns) {
    if (!state.is_taken_down) continue;
    const uint64_t revision = state.revision;
    WL_RETURN_IF_ERROR(store.UpdateRecord(title_id, [&](pb::TitleRecord& record) {
      if (IsRestoredRecord(record) && !record.is_taken_down() && record.revision() < revision)
        record.clear_current_version();
    }));
  }
  return {};
}

CatalogRecovery::CatalogRecovery(const pb::StoreBackup& backup) {
  for (const pb::VersionRecord& version : backup.titles()) {
    pb::TitleRecord record;
    record.set_title_id(version.manifest().title_id());
    record.set_revision(version.revision());
    SetCurrentVersion(record, version);
    if (version.has_rights()) SetRights(record, version.rights());
    AddRecord(record);
    titles_[record.title_id()].backup = version;
  }
  for (pb::TitleRecord record : backup.withdrawn_titles()) {
    if (!record.versions().empty()) {
      pb::VersionRecord& version =
          titles_[record.title_id()].taken_down_version.emplace(record.versions(0));
      if (record.has_rights()) *version.mutable_rights() = record.rights();
    }
    if (record.is_taken_down()) titles_[record.title_id()].taken_down_revision = record.revision();
    record.clear_versions();
    AddRecord(record);
  }
}

void CatalogRecovery::AddInventory(const std::string& origin,
                                   const pb::OriginInventory& inventory) {
  answering_origins_.insert(origin);
  for (const pb::TitleRecord& record : inventory.records()) AddRecord(record);
  for (const pb::TitleManifest& replica : inventory.replicas()) {
    titles_[replica.title_id()].holders_by_version[replica.version()].insert(origin);
  }
}

void CatalogRecovery::AddRecord(const pb::TitleRecord& record) {
  Evidence& evidence = titles_[record.title_id()];
  // Changes by release 0.1.1 have equal revisions. An origin then overrides the backup.
  if (!evidence.newest_record || !IsNewerRecord(*evidence.newest_record, record)) {
    evidence.newest_record = record;
    if (evidence.taken_down_revision == record.revision())
      evidence.newest_record->set_is_taken_down(true);
  }
  std::optional<pb::TitleRecord>& restored = evidence.newest_restored_record;
  if (IsRestoredRecord(record) && (!restored || IsNewerRecord(record, *restored)))
    restored = record;
  if (record.has_rights())
    OverlayRights(evidence.rights_by_revision[record.revision()], record.rights());
  for (const pb::VersionRecord& version : record.versions()) {
    evidence.recorded_versions.try_emplace(version.manifest().version(), version);
  }
}

Result<RecoveredTakedowns> CatalogRecovery::ListTakedowns(const TitleStore& store) const {
  WL_ASSIGN_OR_RETURN(TitleChanges stored, store.ReadChanges(std::nullopt));
  std::map<std::string, pb::TitleRecord> records;
  for (pb::TitleRecord& record : stored.records) records[record.title_id()].Swap(&record);
  RecoveredTakedowns takedowns;
  for (const auto& [title_id, evidence] : titles_) {
    if (!evidence.newest_record) continue;
    const pb::TitleRecord& record = records[title_id];
    const pb::TitleRecord& newest = *evidence.newest_record;
    const std::optional<pb::TitleRecord>& restored = evidence.newest_restored_record;
    // Every record that follows a restored one has a restored_revision, except in backup.titles().
    const bool precedes_restore =
        !newest.has_restored_revision() &&
        !(evidence.backup && evidence.backup->revision() == newest.revision());
    const bool prefers_restored =
        precedes_restore && restored && HasUndatedTakedown(record, *restored);
    AddRecoveredTakedown(record, prefers_restored ? *restored : newest, takedowns);
  }
  return takedowns;
}

Result<pb::RestoreReply> CatalogRecovery::WriteRecords(
    const TitleStore& store, const PublicationListener& listener, std::optional<uint64_t> fence,
    const std::function<bool(const std::string&)>& is_taken_down) const {
  pb::RestoreReply reply;
  for (auto title = titles_.begin(); title != titles_.end();) {
    std::set<std::string> title_ids;
    for (; title != titles_.end() && title_ids.size() < TitleStore::kMaxUpdatedRecordCount;
         ++title) {
      title_ids.insert(title->first);
    }
    std::map<std::string, Outcome> outcomes;
    Status fence_status;
    WL_RETURN_IF_ERROR(store.UpdateRecords(title_ids, [&](pb::TitleRecord& record) {
      Outcome& outcome = outcomes[record.title_id()];
      outcome = RecoverRecord(record, titles_.at(record.title_id()));
      // The removal may be later than this request.
      if (outcome.is_republished && fence && fence_status) fence_status = CheckFence(store, *fence);
      if (outcome.is_republished && !fence_status) outcome = {.record = record};
      record = outcome.record;
    }));
    for (const auto& [title_id, outcome] : outcomes) {
      ReportDifferences(outcome, titles_.at(title_id), is_taken_down && is_taken_down(title_id),
                        reply);
      if (!outcome.is_changed) continue;
      listener(outcome.record);
      reply.set_restored_count(reply.restored_count() + (outcome.record.current_version() != 0));
    }
    WL_RETURN_IF_ERROR(fence_status);
  }
  return reply;
}

CatalogRecovery::Outcome CatalogRecovery::RecoverRecord(pb::TitleRecord record,
                                                        const Evidence& evidence) const {
  Outcome outcome;
  outcome.is_changed = evidence.newest_record &&
                       !IsBackupOfRecord(*evidence.newest_record, record) &&
                       AdoptRecoveredRecord(record, *evidence.newest_record);
  const pb::TitleRights rights = RecoverRights(record, evidence.rights_by_revision);
  const bool lacks_rights = DecodeRights(rights) != DecodeRights(record.rights());
  const std::optional<pb::VersionRecord>& taken_down = evidence.taken_down_version;
  const bool is_takedown_undone = taken_down && !record.is_taken_down() &&
                                  FindVersion(record, taken_down->manifest().version());
  const std::optional<pb::VersionRecord>& backup =
      is_takedown_undone ? taken_down : evidence.backup;
  // Repeating the restore of a lost store must not undo a removal.
  outcome.is_republished =
      record.current_version() == 0 && backup &&
      (!record.has_restored_revision() || backup->revision() > record.restored_revision());
  if (outcome.is_republished || lacks_rights) {
    if (outcome.is_republished) SetCurrentVersion(record, *backup);
    if (lacks_rights) SetRights(record, rights);
    AdvanceRevision(record);
    outcome.is_changed = true;
  }
  if (outcome.is_changed) {
    for (pb::VersionRecord& version : *record.mutable_versions()) UpdateOrigins(version, evidence);
  }
  // Origins delete only the versions that a record names as retired.
  for (const auto& [number, version] : evidence.recorded_versions) {
    if (FindVersion(record, number) || !evidence.holders_by_version.contains(number)) continue;
    UpdateOrigins(*record.add_versions() = version, evidence);
  }
  EraseDeletedVersions(record);
  outcome.record = std::move(record);
  return outcome;
}

void CatalogRecovery::UpdateOrigins(pb::VersionRecord& version, const Evidence& evidence) const {
  std::set<std::string> origins = ListHolders(version);
  std::erase_if(origins,
                [&](const std::string& name) { return answering_origins_.contains(name); });
  const auto holders = evidence.holders_by_version.find(version.manifest().version());
  if (holders != evidence.holders_by_version.end()) {
    origins.insert(holders->second.begin(), holders->second.end());
  }
  version.mutable_origins()->Assign(origins.begin(), origins.end());
  version.clear_damaged_origins();  // Each origin corrects its own entry.
}

void CatalogRecovery::ReportDifferences(const Outcome& outcome, const Evidence& evidence,
                                        bool is_taken_down, pb::RestoreReply& reply) {
  const pb::TitleRecord& record = outcome.record;
  const auto add_difference = [&](Difference::Kind kind, uint64_t version) {
    Difference& difference = *reply.add_differences();
    difference.set_title_id(record.title_id());
    difference.set_kind(kind);
    difference.set_version(version);
  };
  const uint64_t number = record.current_version();
  const pb::VersionRecord* current = FindVersion(record, number);
  const std::optional<pb::VersionRecord>& backup =
      evidence.backup ? evidence.backup : evidence.taken_down_version;
  if (!current) {
    if (backup) add_difference(Difference::WITHDRAWN, backup->manifest().version());
  } else if (outcome.is_republished) {
    add_difference(Difference::REPUBLISHED, number);
  } else if (!backup) {
    add_difference(Difference::ADDED, number);
  } else if (number != backup->manifest().version()) {
    add_difference(Difference::REPLACED, number);
  } else if (current->label().SerializeAsString() != backup->label().SerializeAsString()) {
    add_difference(Difference::RENAMED, number);
  }
  if (current && backup && DecodeRights(record.rights()) != DecodeRights(backup->rights()))
    add_difference(Difference::RIGHTS, number);
  if (current && is_taken_down) add_difference(Difference::WITHDRAWN, number);
  if (current && !evidence.holders_by_version.contains(number)) {
    add_difference(Difference::NO_REPLICA, number);
  }
  for (const auto& [version, holders] : evidence.holders_by_version) {
    if (!FindVersion(record, version)) add_difference(Difference::UNRECORDED, version);
  }
}

}  // namespace wavelength
