#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/result.h"
#include "protocol/title.pb.h"
#include "replication/origin_roster.h"

// Operations on the record of one title.
namespace wavelength {

inline constexpr uint32_t kTitleRecordFormatVersion = 3;
// In bytes. A request to a node may have twice as many by default.
inline constexpr size_t kLargeRecordSize = 32 * 1024;

// Refuses the record of a later release.
Status CheckRecordFormat(const pb::TitleRecord& record);

// Is called with the new record after each publication, removal and change of a label, on any
// thread. Must not block.
using PublicationListener = std::function<void(const pb::TitleRecord&)>;

Error MakeNotPublishedError(std::string_view title_id);

// Null if the record has no such version.
const pb::VersionRecord* FindVersion(const pb::TitleRecord& record, uint64_t version);
pb::VersionRecord* FindMutableVersion(pb::TitleRecord& record, uint64_t version);

// Makes `version` the current one. Its origins have verified every file, and are added to any that
// the record lists for it. The record keeps its rights.
void SetCurrentVersion(pb::TitleRecord& record, const pb::VersionRecord& version);

// The name and description of a retired version are then those of its catalog file.
void ClearRetiredLabels(pb::TitleRecord& record);

// Call with each publication, removal and change of a label.
void AdvanceRevision(pb::TitleRecord& record);

// Advances the revision if the mark changes. Except at the undo for a published title, a restored
// record stays a restored one, which the newer record of an origin that has missed the restore can
// still replace.
void SetTakedownMark(pb::TitleRecord& record, bool is_taken_down);

// Adds 1 to the revision of a restored record, which stays a restored one. Ignores other records.
void IncrementRestoredRevision(pb::TitleRecord& record);

// Rises with each change of `confirmation`, whose fields never fall.
uint64_t SumConfirmation(const pb::TitleConfirmation& confirmation);

// Whether a restore wrote `record`, which has not changed since, except by a takedown.
bool IsRestoredRecord(const pb::TitleRecord& record);

// Whether `record` is a later state of the title than `other`.
bool IsNewerRecord(const pb::TitleRecord& record, const pb::TitleRecord& other);

// If `record` is a restored one and `recovered` is newer, replaces it and keeps its versions as
// retired ones. An empty record is always replaced. A mark that `record` got after the restore
// stays. Otherwise a title that was taken down becomes a removed one, and keeps its mark. Returns
// whether it was replaced.
bool AdoptRecoveredRecord(pb::TitleRecord& record, const pb::TitleRecord& recovered);

// The state of a title's takedown at a revision of its record in a lost store.
struct RecoveredTakedown {
  uint64_t revision = 0;
  // Orders the restored settings of a title. A change that followed a restore is above those that
  // followed none, and any other undated takedown has UINT64_MAX, which no recovered undo exceeds.
  uint64_t setting_revision = 0;
  bool is_taken_down = false;
};
using RecoveredTakedowns = std::map<std::string, RecoveredTakedown>;  // By title ID.

// Whether `recovered` is a marked, restored record of a lost store, and not a copy of `record`, the
// current store's. Its revision does not tell when an operator last gave the takedown.
bool HasUndatedTakedown(const pb::TitleRecord& record, const pb::TitleRecord& recovered);

// Adds the state in `recovered`, unless a later one was restored into `record`, the store's. The
// absence of a mark counts only if `recovered` replaces `record`: a mark can lag behind its
// setting.
void AddRecoveredTakedown(const pb::TitleRecord& record, const pb::TitleRecord& recovered,
                          RecoveredTakedowns& takedowns);

// Lists `origin` in the versions that `report` names as it says, and changes the entry of another
// origin only to erase one that `roster` lacks from a version that `origin` holds. Raises the
// revision above one that the origin has from a lost store.
void ApplyReplicaReport(pb::TitleRecord& record, const std::string& origin,
                        const pb::ReplicaReport& report, const OriginRoster& roster);

// Erases the retired versions that no origin holds.
void EraseDeletedVersions(pb::TitleRecord& record);

// The origins that have any of the version's files.
std::set<std::string> ListHolders(const pb::VersionRecord& version);
bool HasIntactReplica(const pb::VersionRecord& version, const std::string& origin);

}  // namespace wavelength
