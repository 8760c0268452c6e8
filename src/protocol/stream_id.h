#pragma once

#include <cstdint>

namespace wavelength {

// Identifies a stream inside the cluster: the shard in the top 8 bits, then 56 random bits. It is
// not a credential; viewers see it only together with its signature.
using StreamId = uint64_t;

inline constexpr int kStreamIdShardShift = 56;

constexpr StreamId MakeStreamId(uint32_t shard, uint64_t random_bits) {
  return uint64_t{shard} << kStreamIdShardShift | random_bits >> (64 - kStreamIdShardShift);
}

constexpr uint32_t GetShardOfStream(StreamId id) {
  return static_cast<uint32_t>(id >> kStreamIdShardShift);
}

}  // namespace wavelength
