#include "replication/title_store.h"

#include <random>
#include <set>
#include <thread>

#include "base/check.h"
#include "base/number_text.h"
#include "base/quoted_text.h"
#include "base/random.h"
#include "protocol/tokens.h"
#include "replication/abandoned_event_reporter.h"
#include "replication/rights_record.h"
#include "replication/title_manifest.h"
#include "replication/title_record.h"

namespace wavelength {
namespace {

constexpr char kRecordPrefix[] = "/wavelength/titles/";
constexpr char kChangePrefix[] = "/wavelength/title-changes/";
constexpr char kChangeCountKey[] = "/wavelength/title-change-count";
constexpr char kFenceKey[] = "/wavelength/title-fence";
constexpr char kConfirmationPrefix[] = "/wavelength/title-confirmations/";
constexpr char kOriginPrefix[] = "/wavelength/origins/";
constexpr char kDrainedOriginsKey[] = "/wavelength/drained-origins";

constexpr uint64_t kRetainedChangeCount = 4096;
constexpr int kMaxUpdateAttemptCount = 100;
constexpr Duration kConflictDelayStep = 10ms;
constexpr auto kRegistrationLifetime = 30min;
constexpr Duration kPageTimeout = 6s;
// Of the records in one transaction, which writes each twice. etcd accepts 1.5 MiB.
constexpr size_t kMaxTransactionRecordSize = 256 * 1024;

std::string FormatChangeKey(uint64_t index) { return kChangePrefix + FormatHexWord(index); }

struct ChangeCount {
  uint64_t value = 0;
  EtcdRevision key_revision = 0;
  EtcdRevision store_revision = 0;
};

Result<ChangeCount> ReadChangeCount(const EtcdClient& etcd) {
  WL_ASSIGN_OR_RETURN(const EtcdPage page, RunBlocking(etcd.ReadPage({{kChangeCountKey}})));
  if (page.entries.empty()) return ChangeCount{.store_revision = page.store_revision};
  WL_ASSIGN_OR_RETURN(const uint64_t value, ParseHash(page.entries[0].value));
  return ChangeCount{value, page.entries[0].revision, page.store_revision};
}

template <typename Message>
Status ParseEntry(const EtcdEntry& entry, Message& message) {
  if (message.ParseFromString(entry.value)) return {};
  return MakeError(ErrorCode::kDataLoss, "etcd key {} has a malformed value", QuoteText(entry.key));
}

// Writing the count again fails the updates that have read the entry's former value.
Status PutWithChangeCount(const EtcdClient& etcd, const ChangeCount& count, EtcdEntry entry) {
  return RunBlocking(etcd.CommitTransaction(
      {.conditions = {{{kChangeCountKey}, count.key_revision}},
       .puts = {std::move(entry), {kChangeCountKey, FormatHexWord(count.value)}}}));
}

Status RepeatOnConflict(const std::function<Status()>& commit) {
  Random random(ReadClock().time_since_epoch().count());
  for (int attempt = 1;; ++attempt) {
    const Status status = commit();
    if (status || status.error().code != ErrorCode::kConflict ||
        attempt == kMaxUpdateAttemptCount) {
      return status;
    }
    std::this_thread::sleep_for(kConflictDelayStep * random.DrawUniform(0, attempt));
  }
}

}  // namespace

Result<pb::CatalogUpdate> ReadAllPages(const CatalogPageReader& read_page,
                                       std::optional<uint64_t> change_count) {
  pb::CatalogQuery query;
  if (change_count) query.set_change_count(*change_count);
  WL_ASSIGN_OR_RETURN(pb::CatalogUpdate update, read_page(query));
  query.clear_change_count();
  while (!update.next_title_id().empty()) {
    query.set_first_title_id(std::exchange(*update.mutable_next_title_id(), ""));
    WL_ASSIGN_OR_RETURN(pb::CatalogUpdate page, read_page(query));
    // With the first page's count, the next call returns each record that has changed meanwhile.
    page.clear_change_count();
    update.MergeFrom(page);
  }
  return update;
}

template <typename Message>
Result<std::vector<Message>> TitleStore::ReadMessages(const EtcdQuery& query) const {
  std::vector<Message> messages;
  WL_RETURN_IF_ERROR(RunBlocking(etcd_.VisitEntries(
      query, [&](const EtcdEntry& entry) { return ParseEntry(entry, messages.emplace_back()); })));
  return messages;
}

Status TitleStore::UpdateRecords(std::set<std::string> title_ids,
                                 const RecordModifier& modify) const {
  WL_CHECK(title_ids.size() <= kMaxUpdatedRecordCount);
  while (!title_ids.empty())
    WL_RETURN_IF_ERROR(RepeatOnConflict([&] { return TryUpdateRecords(title_ids, modify); }));
  return {};
}

// Every update writes the change count, so an unmodified count implies unchanged records.
Status TitleStore::TryUpdateRecords(std::set<std::string>& title_ids,
                                    const RecordModifier& modify) const {
  WL_ASSIGN_OR_RETURN(const ChangeCount count, ReadChangeCount(etcd_));
  const EtcdKeyRange keys{kRecordPrefix + *title_ids.begin(),
                          kRecordPrefix + *title_ids.rbegin() + '\0'};
  // The IDs can be far apart. Those after one page are left to the next transaction.
  WL_ASSIGN_OR_RETURN(const EtcdPage page,
                      RunBlocking(etcd_.ReadPage({keys, kMaxUpdatedRecordCount * 4})));

  EtcdTransaction transaction{.conditions = {{{kChangeCountKey}, count.key_revision}}};
  // Starting at the time makes a count that a node has kept from a lost store too old to use.
  uint64_t new_count =
      count.value != 0 ? count.value : static_cast<uint64_t>(ReadUnixTime().count());
  size_t total_size = 0;
  pb::CatalogUpdate events;
  auto next_id = title_ids.begin();
  for (; next_id != title_ids.end(); ++next_id) {
    const std::string& title_id = *next_id;
    const std::string key = kRecordPrefix + title_id;
    if (page.has_more && key > page.entries.back().key) break;
    const auto existing = std::ranges::find(page.entries, key, &EtcdEntry::key);
    pb::TitleRecord record;
    if (existing != page.entries.end()) WL_RETURN_IF_ERROR(ParseEntry(*existing, record));
    WL_RETURN_IF_ERROR(CheckRecordFormat(record));
    record.set_title_id(title_id);
    const std::string old_value = record.SerializeAsString();
    const std::pair old_state(record.revision(), record.current_version());
    modify(record);
    if (record.SerializeAsString() == old_value) continue;
    WL_RETURN_IF_ERROR(CheckRecordFormat(record));  // A restore adopts records from origins.
    record.set_format_version(ChooseRecordFormatVersion(record));
    if (record.ByteSizeLong() > kLargeRecordSize) ClearRetiredLabels(record);
    const std::string new_value = record.SerializeAsString();
    total_size += new_value.size();
    if (total_size > kMaxTransactionRecordSize && !transaction.puts.empty()) break;
    transaction.puts.push_back(MakeChecksummedEntry(FormatChangeKey(new_count++), new_value));
    transaction.puts.push_back(MakeChecksummedEntry(key, new_value));
    if (old_state == std::pair(record.revision(), record.current_version())) continue;
    pb::TitleRecord& event = *events.add_records();
    event.set_title_id(title_id);
    event.set_current_version(record.current_version());
  }
  if (!event_prefix_.empty() && !events.records().empty()) {
    transaction.puts.push_back(
        MakeChecksummedEntry(event_prefix_ + FormatHexWord(new_count), events.SerializeAsString()));
  }
  if (!transaction.puts.empty()) {
    transaction.puts.push_back({kChangeCountKey, FormatHexWord(new_count)});
    if (new_count > kRetainedChangeCount) {
      transaction.deletions.push_back(
          {FormatChangeKey(0), FormatChangeKey(new_count - kRetainedChangeCount)});
    }
    WL_RETURN_IF_ERROR(RunBlocking(etcd_.CommitTransaction(std::move(transaction))));
  }
  title_ids.erase(title_ids.begin(), next_id);
  return {};
}

TitleStore TitleStore::TrackEvents() const {
  TitleStore copy = *this;
  copy.event_prefix_ = fmt::format("{}{}/", kUnloggedEventPrefix, GenerateSecret());
  return copy;
}

Status TitleStore::ClearEvents() const {
  WL_CHECK(!event_prefix_.empty());
  return RunBlocking(
      etcd_.CommitTransaction({.deletions = {EtcdKeyRange::FromPrefix(event_prefix_)}}));
}

Result<pb::TitleRecord> TitleStore::ReadRecord(const std::string& title_id) const {
  WL_ASSIGN_OR_RETURN(auto records, ReadMessages<pb::TitleRecord>({{kRecordPrefix + title_id}}));
  records.resize(1);
  records[0].set_title_id(title_id);
  WL_RETURN_IF_ERROR(CheckRecordFormat(records[0]));
  return std::move(records[0]);
}

Result<uint64_t> TitleStore::ReadFence() const {
  WL_ASSIGN_OR_RETURN(const EtcdPage page, RunBlocking(etcd_.ReadPage({{kFenceKey}})));
  if (page.entries.empty()) return 0;
  return ParseHash(page.entries[0].value);
}

Result<uint64_t> TitleStore::AdvanceFence() const {
  std::random_device device;
  const uint64_t fence = std::uniform_int_distribution<uint64_t>(1)(device);
  WL_RETURN_IF_ERROR(RepeatOnConflict([&]() -> Status {
    WL_ASSIGN_OR_RETURN(const ChangeCount count, ReadChangeCount(etcd_));
    return PutWithChangeCount(etcd_, count, {kFenceKey, FormatHexWord(fence)});
  }));
  return fence;
}

Result<pb::PublicationState> TitleStore::ReadConfirmation(const std::string& title_id) const {
  WL_ASSIGN_OR_RETURN(const EtcdPage page,
                      RunBlocking(etcd_.ReadPage({{kConfirmationPrefix + title_id}})));
  pb::PublicationState state;
  state.set_store_revision(page.store_revision);
  for (const EtcdEntry& entry : page.entries)
    WL_RETURN_IF_ERROR(ParseEntry(entry, *state.mutable_confirmation()));
  return state;
}

Result<bool> TitleStore::AddConfirmation(const std::string& title_id, uint64_t revision,
                                         const pb::TitleConfirmation& confirmation) const {
  bool has_revision = false;
  WL_RETURN_IF_ERROR(RepeatOnConflict([&]() -> Status {
    WL_ASSIGN_OR_RETURN(const ChangeCount count, ReadChangeCount(etcd_));
    WL_ASSIGN_OR_RETURN(const pb::TitleRecord record, ReadRecord(title_id));
    has_revision = record.revision() == revision;
    if (!has_revision) return {};
    WL_ASSIGN_OR_RETURN(const pb::PublicationState state, ReadConfirmation(title_id));
    // A command that began before the loss of a store can state a future revision.
    const auto merge_field = [&](auto get_field) {
      return std::max(std::invoke(get_field, state.confirmation()),
                      std::min(std::invoke(get_field, confirmation), state.store_revision()));
    };
    pb::TitleConfirmation merged;
    merged.set_version_store_revision(merge_field(&pb::TitleConfirmation::version_store_revision));
    merged.set_name_store_revision(merge_field(&pb::TitleConfirmation::name_store_revision));
    merged.set_description_store_revision(
        merge_field(&pb::TitleConfirmation::description_store_revision));
    merged.set_rights_store_revision(merge_field(&pb::TitleConfirmation::rights_store_revision));
    return PutWithChangeCount(etcd_, count,
                              {kConfirmationPrefix + title_id, merged.SerializeAsString()});
  }));
  return has_revision;
}

Result<TitleChanges> TitleStore::ReadChanges(std::optional<uint64_t> change_count) const {
  WL_ASSIGN_OR_RETURN(
      const pb::CatalogUpdate update,
      ReadAllPages(std::bind_front(&TitleStore::ReadRecordPage, this), change_count));
  return TitleChanges{{update.records().begin(), update.records().end()}, update.change_count()};
}

Result<pb::CatalogUpdate> TitleStore::ReadUpdate(const pb::CatalogQuery& query) const {
  WL_ASSIGN_OR_RETURN(pb::CatalogUpdate update, ReadRecordPage(query));
  if (!update.next_title_id().empty()) return update;
  // Read last, so that it includes each origin that registered before it changed a record.
  WL_ASSIGN_OR_RETURN(const OriginRoster roster, ReadRoster());
  for (const auto& [name, address] : roster.addresses) *update.add_origins() = address;
  for (const std::string& name : roster.drained_names) update.add_drained_origins(name);
  return update;
}

Result<pb::CatalogUpdate> TitleStore::ReadRecordPage(const pb::CatalogQuery& query) const {
  WL_ASSIGN_OR_RETURN(const ChangeCount count, ReadChangeCount(etcd_));
  pb::CatalogUpdate update;
  update.set_change_count(count.value);
  const bool has_all_changes = query.has_change_count() && query.change_count() <= count.value &&
                               count.value - query.change_count() <= kRetainedChangeCount;
  if (has_all_changes && query.change_count() == count.value) return update;
  // Reading all records can outlast etcd's history, so it uses no fixed revision.
  EtcdQuery range{.keys = EtcdKeyRange::FromPrefix(kRecordPrefix), .timeout = kPageTimeout};
  range.keys.begin += query.first_title_id();
  if (has_all_changes) {
    range.keys = {FormatChangeKey(query.change_count()), FormatChangeKey(count.value)};
    range.revision = count.store_revision;
  }
  const auto add_record = [&](const EtcdEntry& entry) -> Status {
    pb::TitleRecord& record = *update.add_records();
    WL_RETURN_IF_ERROR(ParseEntry(entry, record));
    return CheckRecordFormat(record);
  };
  if (has_all_changes) {
    WL_RETURN_IF_ERROR(RunBlocking(etcd_.VisitEntries(range, add_record)));
    return update;
  }
  WL_ASSIGN_OR_RETURN(const EtcdPage page, RunBlocking(etcd_.ReadPage(range)));
  for (const EtcdEntry& entry : page.entries) WL_RETURN_IF_ERROR(add_record(entry));
  if (page.has_more) update.set_next_title_id(update.records().rbegin()->title_id() + '\0');
  return update;
}

Status TitleStore::RegisterOrigin(const pb::OriginAddress& origin) const {
  return RunBlocking(etcd_.PutExpiring({kOriginPrefix + origin.name(), origin.SerializeAsString()},
                                       kRegistrationLifetime));
}

Result<OriginRoster> TitleStore::ReadRoster() const {
  WL_ASSIGN_OR_RETURN(const auto addresses,
                      ReadMessages<pb::OriginAddress>({EtcdKeyRange::FromPrefix(kOriginPrefix)}));
  WL_ASSIGN_OR_RETURN(const auto lists, ReadMessages<pb::DrainedOrigins>({{kDrainedOriginsKey}}));
  OriginRoster roster;
  for (const pb::OriginAddress& address : addresses) roster.addresses[address.name()] = address;
  if (!lists.empty()) roster.drained_names.insert(lists[0].names().begin(), lists[0].names().end());
  return roster;
}

Status TitleStore::SetDrainedOrigins(const pb::DrainedOrigins& origins) const {
  WL_ASSIGN_OR_RETURN(const EtcdPage page, RunBlocking(etcd_.ReadPage({{kDrainedOriginsKey}})));
  const EtcdEntry stored = page.entries.empty() ? EtcdEntry() : page.entries[0];
  if (stored.value == origins.SerializeAsString()) return {};
  return RunBlocking(
      etcd_.CommitTransaction({.conditions = {{{kDrainedOriginsKey}, stored.revision}},
                               .puts = {{kDrainedOriginsKey, origins.SerializeAsString()}}}));
}

}  // namespace wavelength
