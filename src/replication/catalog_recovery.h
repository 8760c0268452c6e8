#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>

#include "replication/title_record.h"
#include "replication/title_store.h"

namespace wavelength {

// Removes each restored, unmarked title that a later record in `takedowns` takes down, as the
// adoption of that record will. Call before storing the settings: after the leader's mark, the
// adoption would leave the title published. Blocks.
Status RemoveOutdatedTitles(const TitleStore& store, const RecoveredTakedowns& takedowns);

// Merges a backup and the origins' inventories into the store; see docs/store.md. The newest
// revision of each title wins, except over a change that an operator has made in the store.
class CatalogRecovery {
 public:
  explicit CatalogRecovery(const pb::StoreBackup& backup);

  void AddInventory(const std::string& origin, const pb::OriginInventory& inventory);

  // The takedowns and undos in the newest evidence. Blocks.
  Result<RecoveredTakedowns> ListTakedowns(const TitleStore& store) const;

  // Returns the count of titles that it published, and every difference from the backup. Blocks.
  // Undoes a removal only while the store's fence is `fence`, and otherwise fails with kConflict.
  // A published title for which `is_taken_down` holds is reported as withdrawn.
  Result<pb::RestoreReply> WriteRecords(
      const TitleStore& store, const PublicationListener& listener,
      std::optional<uint64_t> fence = {},
      const std::function<bool(const std::string& title_id)>& is_taken_down = {}) const;

 private:
  // What is known of one title outside the store.
  struct Evidence {
    std::optional<pb::VersionRecord> backup;
    std::optional<pb::VersionRecord> taken_down_version;  // At the time of the backup.
    // The backup's revision, if the takedown was in force. The record's mark can lag behind that.
    std::optional<uint64_t> taken_down_revision;
    std::optional<pb::TitleRecord> newest_record;
    std::optional<pb::TitleRecord> newest_restored_record;
    std::map<uint64_t, pb::TitleRights> rights_by_revision;
    std::map<uint64_t, pb::VersionRecord> recorded_versions;
    std::map<uint64_t, std::set<std::string>> holders_by_version;
  };

  struct Outcome {
    pb::TitleRecord record;
    bool is_changed = false;  // In more than its retired versions.
    bool is_republished = false;
  };

  void AddRecord(const pb::TitleRecord& record);
  Outcome RecoverRecord(pb::TitleRecord record, const Evidence& evidence) const;
  // Lists the origins that hold the version, and those of its list that did not answer.
  void UpdateOrigins(pb::VersionRecord& version, const Evidence& evidence) const;
  static void ReportDifferences(const Outcome& outcome, const Evidence& evidence,
                                bool is_taken_down, pb::RestoreReply& reply);

  std::map<std::string, Evidence> titles_;  // By ID.
  std::set<std::string> answering_origins_;
};

}  // namespace wavelength
