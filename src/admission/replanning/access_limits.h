#pragma once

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
  // Ends the expired limits, and appends the streams that have just been found above theirs.
  void SelectStreams(std::vector<StreamId>& ids);
  // Returns true if the stream exceeds its limit, whether or not a downgrade was possible.
  bool EnforceLimit(ReportedStream& reported);

 private:
  struct Limit {
    Rate rate;
    LedgerTime expiry{};
  };

  Ledger& ledger_;
  StreamTable& streams_;
  StreamPlacer& placer_;
  std::map<StreamId, Limit> limits_;
  std::set<std::pair<LedgerTime, StreamId>> expiries_;
  std::vector<StreamId> exceeding_ids_;
};

}  // namespace wavelength
