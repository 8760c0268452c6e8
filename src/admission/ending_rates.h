#pragma once

#include <array>
#include <boost/container/flat_map.hpp>
#include <memory>

#include "admission/network_types.h"

namespace wavelength {

// The total rate of the streams that end within each present or future second of ledger time. Each
// change of a stream updates several of these, so an update must not wait for a cache miss.
class EndingRates {
 public:
  // `rate` is negative for a removal. `now` must not decrease.
  void AddRate(LedgerTime end_time, Rate rate, LedgerTime now) {
    if (end_time / kChunkDuration < now / kChunkDuration) return;
    auto chunk = chunks_.find(end_time / kChunkDuration);
    if (chunk == chunks_.end()) {
      chunks_.erase(chunks_.begin(), chunks_.lower_bound(now / kChunkDuration));
      chunk = chunks_.emplace(end_time / kChunkDuration, std::make_unique<Chunk>()).first;
    }
    (*chunk->second)[GetIndex(end_time)] += rate;
  }

  // `time` must be no earlier than the last `now`.
  Rate GetRate(LedgerTime time) const {
    const auto chunk = chunks_.find(time / kChunkDuration);
    return chunk == chunks_.end() ? Rate() : (*chunk->second)[GetIndex(time)];
  }

 private:
  static constexpr size_t kChunkSize = 512;
  static constexpr Duration kChunkDuration = std::chrono::seconds(kChunkSize);
  using Chunk = std::array<Rate, kChunkSize>;

  static size_t GetIndex(LedgerTime time) { return static_cast<size_t>(time / 1s) % kChunkSize; }

  boost::container::flat_map<int64_t, std::unique_ptr<Chunk>> chunks_;
};

}  // namespace wavelength
