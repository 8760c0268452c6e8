#include "controller/driver/api/play_policy.h"

#include <boost/asio/ip/address.hpp>
#include <boost/asio/ip/network_v6.hpp>

namespace wavelength {
namespace {

namespace ip = boost::asio::ip;

constexpr int kAddressBitCount = 128;
constexpr int kMappedPrefixLength = 96;
constexpr int kHouseholdPrefixLength = 64;  // An IPv6 host can choose the other bits freely.

ip::address_v6 ParseAddress(const std::string& text) {
  boost::system::error_code error;
  const ip::address address = ip::make_address(text, error);
  return address.is_v6() ? address.to_v6() : ip::make_address_v6(ip::v4_mapped, address.to_v4());
}

std::array<unsigned char, 16> GetPrefix(const ip::address_v6& address, int length) {
  return ip::network_v6(address, length).network().to_bytes();
}

std::string FormatQuotaSubject(const std::string& text) {
  const ip::address_v6 address = ParseAddress(text);
  const int length = address.is_v4_mapped() ? kAddressBitCount : kHouseholdPrefixLength;
  const auto prefix = GetPrefix(address, length);
  return {prefix.begin(), prefix.end()};
}

}  // namespace

PlayPolicy::PlayPolicy(const std::vector<RegionConfig>& regions) {
  if (!regions.empty()) first_region_ = regions.front().name;
  for (const RegionConfig& region : regions) {
    indexes_by_region_[region.name] = shards_.size();
    shards_.push_back(region.shard);
    for (const std::string& subnet : region.subnets) {
      const size_t slash = subnet.find('/');
      const bool is_v4 = subnet.find(':') == std::string::npos;
      const int length = std::stoi(subnet.substr(slash + 1)) + (is_v4 ? kMappedPrefixLength : 0);
      regions_by_subnet_[length].emplace(GetPrefix(ParseAddress(subnet.substr(0, slash)), length),
                                         region.name);
    }
  }
}

Status PlayPolicy::CompleteCall(const Signer& signer, const PlayCaller& caller,
                                StreamCall& call) const {
  if (caller.viewer) call.viewer = *caller.viewer;
  if (call.region.empty()) {
    WL_ASSIGN_OR_RETURN(call.region, FindRegion(caller.ip));
  }
  const std::string subject = caller.viewer ? call.viewer : FormatQuotaSubject(caller.ip);
  const auto hash_subject = [&](const Signer& key) {
    return key.HashMessage("quota", subject) | 1;
  };
  const uint32_t shard = GetShard(call.region);
  const auto derive_stream_id = [&](const Signer& key) {
    const std::string identity =
        fmt::format("{}\n{}\n{}", hash_subject(key), caller.idempotency_key, call.viewer);
    return MakeStreamId(shard, key.HashMessage("idempotency", identity));
  };
  call.quota_key = hash_subject(signer);
  call.stream_id = derive_stream_id(signer);
  for (const Signer* key = signer.alternate(); key; key = key->alternate()) {
    call.alternate_stream_ids.push_back(derive_stream_id(*key));
  }
  return {};
}

std::optional<size_t> PlayPolicy::FindRegionIndex(const std::string& region) const {
  const auto entry = indexes_by_region_.find(region);
  return entry == indexes_by_region_.end() ? std::nullopt : std::optional(entry->second);
}

uint32_t PlayPolicy::GetShard(const std::string& region) const {
  const std::optional<size_t> index = FindRegionIndex(region);
  return index ? shards_[*index] : 0;
}

Result<std::string> PlayPolicy::FindRegion(const std::string& ip) const {
  if (regions_by_subnet_.empty()) return first_region_;
  const ip::address_v6 address = ParseAddress(ip);
  for (const auto& [length, regions] : regions_by_subnet_) {
    const auto region = regions.find(GetPrefix(address, length));
    if (region != regions.end()) return region->second;
  }
  return MakeInvalidArgument("region is required, because no region's subnets contain {}", ip);
}

}  // namespace wavelength
