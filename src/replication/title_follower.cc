#include "replication/title_follower.h"

namespace wavelength {
namespace {

constexpr Duration kTimeSlice = 500ms;
constexpr Duration kRetryDelay = 1s;

}  // namespace

Status TitleFollower::PollStore() {
  WL_ASSIGN_OR_RETURN(pb::CatalogUpdate update, ReadAllPages(read_page_, change_count_));
  OriginRoster roster;
  for (const pb::OriginAddress& origin : update.origins()) roster.addresses[origin.name()] = origin;
  roster.drained_names.insert(update.drained_origins().begin(), update.drained_origins().end());
  change_count_ = update.change_count();
  for (pb::TitleRecord& record : *update.mutable_records()) {
    Entry& entry = entries_[record.title_id()];
    entry.record = std::move(record);
    EnqueueEntry(entry, /*is_urgent=*/true);
  }
  if (roster != roster_) EnqueueAllTitles();
  roster_ = std::move(roster);
  return {};
}

void TitleFollower::EnqueueTitles(const std::set<std::string>& title_ids) {
  for (const std::string& title_id : title_ids) {
    const auto entry = entries_.find(title_id);
    if (entry != entries_.end()) EnqueueEntry(entry->second, /*is_urgent=*/true);
  }
}

void TitleFollower::EnqueueAllTitles() {
  for (auto& [title_id, entry] : entries_) EnqueueEntry(entry, /*is_urgent=*/false);
}

void TitleFollower::ProcessQueue(const Handler& handler) {
  const Instant start = ReadClock();
  while (ReadClock() - start < kTimeSlice) {
    Entry* entry = nullptr;
    if (!queue_.empty()) {
      entry = queue_.front();
      entry->is_queued = false;
      queue_.pop_front();
    } else if (!retries_.empty() && retries_.front().first <= start) {
      entry = retries_.front().second;
      entry->awaits_retry = false;
      retries_.pop_front();
    } else {
      return;
    }
    if (!handler(entry->record) && !std::exchange(entry->awaits_retry, true)) {
      retries_.emplace_back(ReadClock() + kRetryDelay, entry);
    }
  }
}

void TitleFollower::EnqueueEntry(Entry& entry, bool is_urgent) {
  if (std::exchange(entry.is_queued, true)) return;
  queue_.insert(is_urgent ? queue_.begin() : queue_.end(), &entry);
}

}  // namespace wavelength
