#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <optional>

#include "admission/network_types.h"
#include "protocol/reservation.pb.h"
#include "protocol/stream_api.h"

namespace wavelength {

// The streams that a takedown, an availability window or the loss of their title has recently
// ended, so that their viewers learn the reason.
class TakedownTable {
 public:
  // Does nothing unless `cause` is one of those.
  void RecordEnd(StreamId id, pb::ChangeCause cause, LedgerTime now);
  void EraseExpired(LedgerTime now);

  std::optional<pb::ChangeCause> FindCause(StreamId id) const;
  const auto& causes() const { return causes_; }

 private:
  boost::unordered_flat_map<StreamId, pb::ChangeCause> causes_;
  std::deque<std::pair<LedgerTime, StreamId>> expiries_;  // The earliest first.
};

// `cause` is one that TakedownTable records.
Problem MakeTakedownProblem(pb::ChangeCause cause);

}  // namespace wavelength
