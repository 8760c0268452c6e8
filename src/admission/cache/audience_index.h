#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <set>

#include "admission/stream.h"

namespace wavelength {

// The viewers of one title in one region, by their clock origins.
struct Audience {
  // Every cohort's span is a multiple of this.
  static constexpr Duration kBinDuration = 16s;

  std::shared_ptr<const PlacedTitle> title;
  const Region* region = nullptr;
  int64_t viewer_count = 0;
  // By the start of a bin, and PlannedStream::demanded_rendition.
  boost::container::flat_map<std::pair<LedgerTime, uint32_t>, int32_t> viewer_counts;
  boost::container::small_vector<int32_t, 4> rendition_counts;  // Their sums by rendition.
};

// Counts the streams that play or are about to. One that is not playing counts as if it had
// started with its last change.
class AudienceIndex {
 public:
  using Key = std::pair<uint64_t, uint32_t>;  // A title version and a region index.

  // With fewer viewers, two copies cost more than they save.
  static constexpr int64_t kMinViewerCount = 8;

  // A StreamTable::Listener.
  void CountReservation(const PlannedStream& stream, int sign);
  const Audience* Find(Key key) const;
  // Those with at least kMinViewerCount.
  const std::set<Key>& large_keys() const { return large_keys_; }

 private:
  boost::unordered_flat_map<Key, Audience> audiences_;
  std::set<Key> large_keys_;
};

}  // namespace wavelength
