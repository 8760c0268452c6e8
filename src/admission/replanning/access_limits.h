#pragma once

#include <deque>
#include <map>
#include <set>

#include "admission/replanning/reported_stream.h"

namespace wavelength {

// Lowers the best rendition of the streams whose viewers' own links are slow. A limit is not in the
// log: the relay repeats it while it holds, and only the downgrades that it causes are recorded.
class AccessLimits {
 public:
  // The arguments must outlive this object.
  AccessLimits(Ledger& ledger, StreamTable& streams, StreamPlacer& placer)
      : ledger_(ledger), streams_(streams), placer_(placer) {}

  // Takes the rate that the stream's relay has measured.
  void SetLimit(StreamId id, Rate rate);
  // 0 if the stream has no limit.
  Rate GetLimit(StreamId id) const;
  // Ends the expired limits, and appends up to `max_count` streams that have been found above
  // theirs, in the order of their reports.
  void SelectStreams(std::vector<StreamId>& ids, size_t max_count);
  // Returns true if the stream exceeds its limit, whether or not a downgrade was possible.
  bool EnforceLimit(ReportedStream& reported);

 private:
  struct Limit {
    Rate rate;
    LedgerTime expiry{};
    bool is_exceeding = false;  // The stream is in exceeding_ids_.
  };

  Ledger& ledger_;
  StreamTable& streams_;
  StreamPlacer& placer_;
  std::map<StreamId, Limit> limits_;
  std::set<std::pair<LedgerTime, StreamId>> expiries_;
  std::deque<StreamId> exceeding_ids_;
};

}  // namespace wavelength
