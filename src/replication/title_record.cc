#include "replication/title_record.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "base/quoted_text.h"

namespace wavelength {
namespace {

uint64_t GetVersionNumber(const pb::VersionRecord& version) { return version.manifest().version(); }

// Exceeds the revision of every record.
constexpr uint64_t kAfterRestoreOffset = uint64_t{1} << 63;

// Whether the mark is the only change of `record` since a restore wrote it.
bool IsMarkedSinceRestore(const pb::TitleRecord& record) {
  return record.is_taken_down() && record.has_restored_revision() &&
         record.revision() == record.restored_revision() + 1;
}

}  // namespace

Status CheckRecordFormat(const pb::TitleRecord& record) {
  if (record.format_version() <= kTitleRecordFormatVersion) return {};
  return MakeInvalidArgument(
      "the record of title {} has format_version {}; this release reads up to {}",
      QuoteText(record.title_id()), record.format_version(), kTitleRecordFormatVersion);
}

Error MakeNotPublishedError(std::string_view title_id) {
  return MakeError(ErrorCode::kNotFound, "title {} is not published", QuoteText(title_id));
}

const pb::VersionRecord* FindVersion(const pb::TitleRecord& record, uint64_t version) {
  const auto found = std::ranges::find(record.versions(), version, GetVersionNumber);
  return found != record.versions().end() ? &*found : nullptr;
}

pb::VersionRecord* FindMutableVersion(pb::TitleRecord& record, uint64_t version) {
  const auto found = std::ranges::find(*record.mutable_versions(), version, GetVersionNumber);
  return found != record.mutable_versions()->end() ? &*found : nullptr;
}

void SetCurrentVersion(pb::TitleRecord& record, const pb::VersionRecord& version) {
  // Only the current version's source is read, and each retired one would enlarge the record.
  for (pb::VersionRecord& other : *record.mutable_versions()) other.clear_source();
  record.set_current_version(GetVersionNumber(version));
  pb::VersionRecord* existing = FindMutableVersion(record, record.current_version());
  pb::VersionRecord& current = existing ? *existing : *record.add_versions();
  std::set<std::string> origins(current.origins().begin(), current.origins().end());
  std::set<std::string> damaged(current.damaged_origins().begin(), current.damaged_origins().end());
  for (const std::string& origin : version.origins()) {
    origins.insert(origin);
    damaged.erase(origin);
  }
  current = version;
  current.clear_revision();
  current.clear_rights();
  current.mutable_origins()->Assign(origins.begin(), origins.end());
  current.mutable_damaged_origins()->Assign(damaged.begin(), damaged.end());
}

void ClearRetiredLabels(pb::TitleRecord& record) {
  for (pb::VersionRecord& version : *record.mutable_versions()) {
    if (GetVersionNumber(version) != record.current_version()) version.clear_label();
  }
}

// The count alone orders the revisions of one store. The time orders them after those of a store
// that was lost and never restored, unless a clock was wrong; ApplyReplicaReport corrects that.
void AdvanceRevision(pb::TitleRecord& record) {
  const uint64_t unix_time_us =
      std::chrono::system_clock::now().time_since_epoch() / std::chrono::microseconds(1);
  // restored_revision + 1 is reserved for the mark of a restored record.
  const uint64_t min_increment = IsRestoredRecord(record) ? 2 : 1;
  record.set_revision(std::max(record.revision() + min_increment, unix_time_us));
}

void SetTakedownMark(pb::TitleRecord& record, bool is_taken_down) {
  if (record.is_taken_down() == is_taken_down) return;
  if (IsRestoredRecord(record) && record.current_version() == 0) {
    IncrementRestoredRevision(record);
  } else if (IsRestoredRecord(record) && is_taken_down) {
    record.set_revision(record.revision() + 1);
  } else {
    AdvanceRevision(record);
  }
  record.set_is_taken_down(is_taken_down);
}

void IncrementRestoredRevision(pb::TitleRecord& record) {
  if (!IsRestoredRecord(record)) return;
  record.set_revision(record.revision() + 1);
  record.set_restored_revision(record.revision());
}

uint64_t SumConfirmation(const pb::TitleConfirmation& confirmation) {
  return confirmation.version_store_revision() + confirmation.name_store_revision() +
         confirmation.description_store_revision() + confirmation.rights_store_revision();
}

bool IsRestoredRecord(const pb::TitleRecord& record) {
  return IsMarkedSinceRestore(record) ||
         (record.has_restored_revision() && record.restored_revision() == record.revision());
}

bool IsNewerRecord(const pb::TitleRecord& record, const pb::TitleRecord& other) {
  if (record.revision() != other.revision()) return record.revision() > other.revision();
  // A backup of format version 2 has the revision of a takedown, but not the takedown.
  return record.is_taken_down() && !other.is_taken_down() && other.current_version() != 0;
}

bool AdoptRecoveredRecord(pb::TitleRecord& record, const pb::TitleRecord& recovered) {
  const bool is_empty =
      record.revision() == 0 && record.versions().empty() && !record.has_restored_revision();
  const bool is_outdated = IsRestoredRecord(record) && IsNewerRecord(recovered, record);
  if (!is_empty && !is_outdated) return false;
  const pb::TitleRecord former = std::exchange(record, recovered);
  record.set_restored_revision(record.revision());
  if (IsMarkedSinceRestore(former)) {
    record.set_is_taken_down(true);
    record.set_revision(record.revision() + 1);
  } else if (record.is_taken_down()) {
    record.clear_current_version();
  }
  for (const pb::VersionRecord& version : former.versions()) {
    if (!FindVersion(record, GetVersionNumber(version))) *record.add_versions() = version;
  }
  return true;
}

bool HasUndatedTakedown(const pb::TitleRecord& record, const pb::TitleRecord& recovered) {
  return recovered.is_taken_down() && IsRestoredRecord(recovered) &&
         recovered.revision() > record.revision();
}

void AddRecoveredTakedown(const pb::TitleRecord& record, const pb::TitleRecord& recovered,
                          RecoveredTakedowns& takedowns) {
  const bool is_current = recovered.is_taken_down()
                              ? recovered.revision() >= record.restored_revision()
                              : IsRestoredRecord(record) && IsNewerRecord(recovered, record);
  if (!is_current) return;
  uint64_t setting_revision = recovered.revision();
  if (recovered.has_restored_revision() && recovered.revision() > recovered.restored_revision()) {
    setting_revision |= kAfterRestoreOffset;
  } else if (HasUndatedTakedown(record, recovered)) {
    setting_revision = UINT64_MAX;
  }
  takedowns[recovered.title_id()] = {recovered.revision(), setting_revision,
                                     recovered.is_taken_down()};
}

void ApplyReplicaReport(pb::TitleRecord& record, const std::string& origin,
                        const pb::ReplicaReport& report, const OriginRoster& roster) {
  if (record.has_restored_revision() && report.recovered_record().title_id() == record.title_id()) {
    AdoptRecoveredRecord(record, report.recovered_record());
  }
  // The upper bound leaves room for later revisions.
  if (!IsRestoredRecord(record) && record.revision() < report.logged_revision() &&
      report.logged_revision() < INT64_MAX) {
    record.set_revision(report.logged_revision() + 1);
  }
  for (pb::VersionRecord& version : *record.mutable_versions()) {
    const auto entry = report.replicas_by_version().find(GetVersionNumber(version));
    if (entry == report.replicas_by_version().end()) continue;
    const pb::ReplicaReport::Replica& replica = entry->second;
    const bool is_held = replica.has_intact_media() || replica.is_damaged();
    const auto correct_list = [&](auto& list, bool includes_origin) {
      std::set<std::string> names(list.begin(), list.end());
      std::erase_if(names, [&](const std::string& name) {
        return name == origin || (is_held && !roster.addresses.contains(name));
      });
      if (includes_origin) names.insert(origin);
      list.Assign(names.begin(), names.end());
    };
    correct_list(*version.mutable_origins(), replica.has_intact_media());
    correct_list(*version.mutable_damaged_origins(), replica.is_damaged());
  }
  EraseDeletedVersions(record);
}

void EraseDeletedVersions(pb::TitleRecord& record) {
  auto& versions = *record.mutable_versions();
  const auto is_deleted = [&](const pb::VersionRecord& version) {
    return GetVersionNumber(version) != record.current_version() && ListHolders(version).empty();
  };
  versions.erase(std::ranges::remove_if(versions, is_deleted).begin(), versions.end());
}

std::set<std::string> ListHolders(const pb::VersionRecord& version) {
  std::set<std::string> holders(version.origins().begin(), version.origins().end());
  holders.insert(version.damaged_origins().begin(), version.damaged_origins().end());
  return holders;
}

bool HasIntactReplica(const pb::VersionRecord& version, const std::string& origin) {
  return std::ranges::count(version.origins(), origin) >
         std::ranges::count(version.damaged_origins(), origin);
}

}  // namespace wavelength
