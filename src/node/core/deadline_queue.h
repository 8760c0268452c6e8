#pragma once

#include <algorithm>
#include <tuple>
#include <vector>

#include "base/units.h"

namespace wavelength {

// Yields values earliest deadline first, and those with equal deadlines in insertion order.
template <typename Value>
class DeadlineQueue {
 public:
  bool empty() const { return heap_.empty(); }
  size_t size() const { return heap_.size(); }

  // Instant::max() if the queue is empty.
  Instant GetEarliestDeadline() const { return empty() ? Instant::max() : heap_.front().deadline; }

  void Push(Instant deadline, Value value) {
    heap_.push_back({deadline, push_count_++, std::move(value)});
    std::push_heap(heap_.begin(), heap_.end());
  }

  Value Pop() {
    std::pop_heap(heap_.begin(), heap_.end());
    Value value = std::move(heap_.back().value);
    heap_.pop_back();
    return value;
  }

 private:
  struct Entry {
    Instant deadline;
    uint64_t sequence;
    Value value;

    bool operator<(const Entry& other) const {
      return std::tie(deadline, sequence) > std::tie(other.deadline, other.sequence);
    }
  };

  std::vector<Entry> heap_;
  uint64_t push_count_ = 0;
};

}  // namespace wavelength
