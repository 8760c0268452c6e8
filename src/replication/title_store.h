#pragma once

#include <functional>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "protocol/title.pb.h"
#include "replication/origin_roster.h"
#include "store/etcd_client.h"

namespace wavelength {

struct TitleChanges {
  std::vector<pb::TitleRecord> records;  // A later one supersedes an earlier one of the same title.
  uint64_t change_count = 0;             // The argument of the next ReadChanges.
};

using CatalogPageReader = std::function<Result<pb::CatalogUpdate>(const pb::CatalogQuery&)>;

// Merges the pages of the records written after the first `change_count` changes.
Result<pb::CatalogUpdate> ReadAllPages(const CatalogPageReader& read_page,
                                       std::optional<uint64_t> change_count);

// The title records and origin registrations in etcd; see docs/store.md. Every method blocks.
// Thread-safe; copies share their connections.
class TitleStore {
 public:
  using RecordModifier = std::function<void(pb::TitleRecord&)>;

  // A record takes two of the 128 operations that etcd allows in a transaction.
  static constexpr size_t kMaxUpdatedRecordCount = 60;

  explicit TitleStore(EtcdClient etcd) : etcd_(std::move(etcd)) {}

  // Applies `modify` to each title's record, which is empty at first. Each record changes
  // atomically, and `modify` runs again if another writer or AdvanceFence intervenes.
  Status UpdateRecords(std::set<std::string> title_ids, const RecordModifier& modify) const;
  Status UpdateRecord(const std::string& title_id, const RecordModifier& modify) const {
    return UpdateRecords({title_id}, modify);
  }

  // Returns a copy for one request, whose updates also store each publication and removal as an
  // event. Unless ClearEvents follows once they are logged, AbandonedEventReporter logs them.
  TitleStore TrackEvents() const;
  Status ClearEvents() const;

  // Empty, except for its ID, if the title has none.
  Result<pb::TitleRecord> ReadRecord(const std::string& title_id) const;

  // A request states the fence that its sender has read, so a new value invalidates all that are
  // still in transit. A value that `modify` reads holds until its update commits.
  Result<uint64_t> ReadFence() const;
  Result<uint64_t> AdvanceFence() const;

  // Has only `confirmation` and `store_revision`.
  Result<pb::PublicationState> ReadConfirmation(const std::string& title_id) const;
  // Raises each field of the title's confirmation to that of `confirmation`. Returns false, and
  // changes nothing, unless the title's record has `revision`. Like AdvanceFence, it makes a
  // concurrent `modify` run again.
  Result<bool> AddConfirmation(const std::string& title_id, uint64_t revision,
                               const pb::TitleConfirmation& confirmation) const;

  // The records written after the first `change_count` changes. All records if that is absent or
  // too far in the past.
  Result<TitleChanges> ReadChanges(std::optional<uint64_t> change_count) const;

  // One page of the same changes. The last page also has the roster.
  Result<pb::CatalogUpdate> ReadUpdate(const pb::CatalogQuery& query) const;

  // A registration that is not repeated expires after 30 minutes; the other origins then replace
  // that origin's replicas.
  Status RegisterOrigin(const pb::OriginAddress& origin) const;
  Result<OriginRoster> ReadRoster() const;
  // Drained origins are assigned no title. Writes only if `origins` differs from the stored list.
  Status SetDrainedOrigins(const pb::DrainedOrigins& origins) const;

 private:
  Result<pb::CatalogUpdate> ReadRecordPage(const pb::CatalogQuery& query) const;
  // Commits the first records that fit one transaction, and erases their IDs.
  Status TryUpdateRecords(std::set<std::string>& title_ids, const RecordModifier& modify) const;
  template <typename Message>
  Result<std::vector<Message>> ReadMessages(const EtcdQuery& query) const;

  EtcdClient etcd_;
  std::string event_prefix_;  // Empty unless it tracks events.
};

}  // namespace wavelength
