#pragma once

#include <deque>
#include <functional>
#include <unordered_map>

#include "replication/title_store.h"

namespace wavelength {

// A node's copy of the title records, and the queue of those that it has yet to act on. Its methods
// block. Not thread-safe.
class TitleFollower {
 public:
  // Brings the node in line with a record. Returns false to be called again after a delay.
  using Handler = std::function<bool(const pb::TitleRecord&)>;

  explicit TitleFollower(CatalogPageReader read_page) : read_page_(std::move(read_page)) {}

  // Reads the store. Queues the changed records first, and all others if the origins have changed.
  Status PollStore();

  // Queues the titles' records first, if they are known.
  void EnqueueTitles(const std::set<std::string>& title_ids);
  // Queues every record last.
  void EnqueueAllTitles();

  // Handles queued records until none is left or a fraction of a second has passed.
  void ProcessQueue(const Handler& handler);

  bool has_records() const { return !entries_.empty(); }
  bool has_queued_records() const { return !queue_.empty(); }
  const OriginRoster& roster() const { return roster_; }

 private:
  struct Entry {
    pb::TitleRecord record;
    bool is_queued = false;
    bool awaits_retry = false;
  };

  void EnqueueEntry(Entry& entry, bool is_urgent);

  const CatalogPageReader read_page_;
  std::optional<uint64_t> change_count_;
  OriginRoster roster_;
  std::unordered_map<std::string, Entry> entries_;  // By title ID. Never erased.
  std::deque<Entry*> queue_;
  std::deque<std::pair<Instant, Entry*>> retries_;  // By the time of the next attempt.
};

}  // namespace wavelength
