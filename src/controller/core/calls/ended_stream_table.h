#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "admission/network_types.h"
#include "protocol/reservation.pb.h"
#include "protocol/stream_api.h"
#include "protocol/timing.h"

namespace wavelength {

// The streams whose ends determine the answers to repeated and delayed calls. A standby builds it
// from the log, so a takeover changes no answer.
class EndedStreamTable {
 public:
  // `call_sequence` is that of the stream's last record.
  void RecordEnd(StreamId id, pb::ChangeCause cause, uint32_t call_sequence, LedgerTime now) {
    if (cause == pb::CAUSE_QUEUE_TIMEOUT) timeouts_.InsertEnd(id, call_sequence, now);
    if (cause == pb::CAUSE_STOP) stops_.InsertEnd(id, call_sequence, now);
  }

  void EraseExpired(LedgerTime now) {
    timeouts_.EraseExpired(now);
    stops_.EraseExpired(now);
  }

  bool HasTimedOut(StreamId id) const { return timeouts_.ends.contains(id); }
  bool IsStopped(StreamId id) const { return stops_.ends.contains(id); }
  // Whether a play with `sequence` is a delayed attempt that a numbered stop has followed.
  bool IsPlaySuperseded(StreamId id, uint32_t sequence) const {
    const auto stop = stops_.ends.find(id);
    return stop != stops_.ends.end() && sequence < stop->second.call_sequence;
  }

 private:
  struct End {
    LedgerTime expiry;
    uint32_t call_sequence;
  };

  // Each stream is kept for `retention` after its last end.
  struct RecentEnds {
    void InsertEnd(StreamId id, uint32_t call_sequence, LedgerTime now) {
      ends[id] = {now + retention, call_sequence};
      expiries.emplace_back(now + retention, id);
    }

    void EraseExpired(LedgerTime now) {
      for (; !expiries.empty() && expiries.front().first <= now; expiries.pop_front()) {
        const auto end = ends.find(expiries.front().second);
        if (end != ends.end() && end->second.expiry <= now) ends.erase(end);
      }
    }

    Duration retention;
    boost::unordered_flat_map<StreamId, End> ends;
    std::deque<std::pair<LedgerTime, StreamId>> expiries;  // The earliest first.
  };

  RecentEnds timeouts_{5min};
  RecentEnds stops_{kVanishTimeout};
};

}  // namespace wavelength
