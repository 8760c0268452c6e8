#pragma once

#include <array>
#include <map>
#include <optional>

#include "base/cluster_config.h"
#include "protocol/stream_api.h"
#include "protocol/tokens.h"

namespace wavelength {

// What a play request shows about its sender.
struct PlayCaller {
  std::string ip;
  std::optional<std::string> viewer;  // Of its viewer token, if tokens are required.
  std::string idempotency_key;
};

// Derives the parts of a play call that depend on its sender. Immutable.
class PlayPolicy {
 public:
  explicit PlayPolicy(const std::vector<RegionConfig>& regions);

  // Sets the stream IDs and quota_key, the viewer if tokens are required, and an empty region.
  Status CompleteCall(const Signer& signer, const PlayCaller& caller, StreamCall& call) const;

  // The region of a caller that names none.
  Result<std::string> FindRegion(const std::string& ip) const;
  // Absent if the configuration lacks the region.
  std::optional<size_t> FindRegionIndex(const std::string& region) const;
  // Shard 0 knows whether a relay of a region that this configuration lacks has since joined.
  uint32_t GetShard(const std::string& region) const;

 private:
  using Address = std::array<unsigned char, 16>;  // IPv6, or IPv4-mapped.

  std::map<std::string, size_t> indexes_by_region_;
  std::vector<uint32_t> shards_;  // By region index.
  // By prefix length, longest first.
  std::map<int, std::map<Address, std::string>, std::greater<>> regions_by_subnet_;
  std::string first_region_;
};

}  // namespace wavelength
