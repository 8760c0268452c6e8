#pragma once

#include "admission/stream_table.h"

namespace wavelength {

// Yields the entries of a table in portions, so that each is seen about twice a second.
class StreamScan {
 public:
  // Visiting this many entries twice a second takes under 1% of the core thread.
  static constexpr size_t kSlowCountPerPeriod = 50'000;

  // Calls `visit` with each due entry that has a path and no pending change, until it returns
  // false. `visit` must not insert or erase a stream.
  void VisitEntries(StreamTable& table, LedgerTime now, auto visit,
                    size_t max_count_per_period = SIZE_MAX) {
    const std::span<StreamTableEntry> entries = table.entries();
    VisitIndexes(entries.size(), now, max_count_per_period, [&](size_t index) {
      return !IsVisitable(entries[index]) || visit(entries[index]);
    });
  }

  // The same, but only about `max_unflagged_count` entries without a replan flag are due in each
  // period. The others cost one byte each. `visit` also gets a reference to the entry's flag.
  void VisitFlaggedEntries(StreamTable& table, LedgerTime now, auto visit,
                           size_t max_unflagged_count = kSlowCountPerPeriod) {
    const std::span<StreamTableEntry> entries = table.entries();
    const std::span<uint8_t> flags = table.replan_flags();
    VisitIndexes(entries.size(), now, SIZE_MAX, [&](size_t index) {
      if (index == 0) {
        sweep_begin_ += max_unflagged_count;
        if (sweep_begin_ >= entries.size()) sweep_begin_ = 0;
      }
      const bool is_swept = index >= sweep_begin_ && index < sweep_begin_ + max_unflagged_count;
      return (flags[index] == 0 && !is_swept) || !IsVisitable(entries[index]) ||
             visit(entries[index], flags[index]);
    });
  }

 private:
  static constexpr Duration kPeriod = 500ms;
  static constexpr size_t kMinCount = 256;

  static bool IsVisitable(const StreamTableEntry& entry) {
    return entry.has_path && !entry.is_pending;
  }

  void VisitIndexes(size_t size, LedgerTime now, size_t max_count_per_period, auto visit) {
    const Duration elapsed = std::min(kPeriod, now - std::exchange(last_time_, now));
    const auto count_per_period = static_cast<int64_t>(std::min(size, max_count_per_period));
    size_t due_count =
        std::min<size_t>(size, due_count_ + count_per_period * elapsed / kPeriod + kMinCount);
    size_t index = index_;
    while (due_count > 0) {
      --due_count;
      if (++index >= size) index = 0;
      if (!visit(index)) break;
    }
    index_ = index;
    due_count_ = due_count;
  }

  size_t index_ = 0;
  size_t due_count_ = 0;
  size_t sweep_begin_ = 0;  // The first entry that this pass visits without a flag.
  LedgerTime last_time_{};
};

}  // namespace wavelength
