#include "replication/title_follower.h"

namespace wavelength {
namespace {

constexpr Duration kTimeSlice = 500ms;
constexpr Duration kRetryDelay = 1s;

}  // namespace

Status TitleFollower::PollStore() {
  WL_ASSIGN_OR_RETURN(TitleChanges changes, store_.ReadChanges(change_count_));
  // Read second, so that it includes each origin that registered before it changed a record.
  WL_ASSIGN_OR_RETURN(OriginRoster roster, store_.ReadRoster());
  change_count_ = changes.change_count;
  for (pb::TitleRecord& record : changes.records) {
    Entry& entry = entries_[record.title_id()];
    entry.record = std::move(record);
    EnqueueEntry(entry, /*is_urgent=*/true);
  }
  if (roster != roster_) {
    for (auto& [title_id, entry] : entries_) EnqueueEntry(entry, /*is_urgent=*/false);
  }
  roster_ = std::move(roster);
  return {};
}

void TitleFollower::EnqueueTitles(const std::set<std::string>& title_ids) {
  for (const std::string& title_id : title_ids) {
    const auto entry = entries_.find(title_id);
    if (entry != entries_.end()) EnqueueEntry(entry->second, /*is_urgent=*/true);
  }
}

void TitleFollower::ProcessQueue(const Handler& handler) {
  const Instant start = ReadClock();
  while (ReadClock() - start < kTimeSlice) {
    Entry* entry = nullptr;
    if (!queue_.empty()) {
      entry = queue_.front();
      entry->is_queued = false;
      queue_.pop_front();
    } else if (!deferred_.empty() && deferred_.front().first <= start) {
      entry = deferred_.front().second;
      entry->is_deferred = false;
      deferred_.pop_front();
    } else {
      return;
    }
    if (!handler(entry->record) && !std::exchange(entry->is_deferred, true)) {
      deferred_.emplace_back(ReadClock() + kRetryDelay, entry);
    }
  }
}

void TitleFollower::EnqueueEntry(Entry& entry, bool is_urgent) {
  if (std::exchange(entry.is_queued, true)) return;
  queue_.insert(is_urgent ? queue_.begin() : queue_.end(), &entry);
}

}  // namespace wavelength
