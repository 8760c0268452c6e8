#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>

#include "protocol/stream_api.h"

namespace wavelength {

// Stream IDs, each of which is kept for `retention` after its first insertion.
class RecentStreamSet {
 public:
  explicit RecentStreamSet(Duration retention) : retention_(retention) {}

  void InsertStream(StreamId id, Instant now) {
    if (ids_.insert(id).second) expiries_.emplace_back(now + retention_, id);
  }

  void EraseExpired(Instant now) {
    for (; !expiries_.empty() && expiries_.front().first <= now; expiries_.pop_front()) {
      ids_.erase(expiries_.front().second);
    }
  }

  bool contains(StreamId id) const { return ids_.contains(id); }

 private:
  const Duration retention_;
  boost::unordered_flat_set<StreamId> ids_;
  std::deque<std::pair<Instant, StreamId>> expiries_;  // The earliest first.
};

}  // namespace wavelength
