#include "territory/country_database.h"

#include <maxminddb.h>
#include <netinet/in.h>

#include <algorithm>
#include <cstring>
#include <memory>
#include <unordered_map>

namespace wavelength {
namespace {

constexpr int kAddressBitCount = 128;
constexpr int kIpv4PrefixLength = 96;
// A tree has one network more than it has nodes, and MaxMind links its IPv4 part at four prefixes.
// A tree with twice as many networks has a cycle, and its scan might never end.
constexpr uint64_t kMaxNetworksPerNode = 8;

Error MakeDatabaseError(int status) {
  return MakeInvalidArgument("not a readable MaxMind database: {}", MMDB_strerror(status));
}

// Returns false after the last address.
bool IncrementAddress(IpAddress& address) {
  return std::any_of(address.rbegin(), address.rend(), [](auto& byte) { return ++byte != 0; });
}

class DatabaseScanner {
 public:
  explicit DatabaseScanner(MMDB_s& database) : database_(database) {}

  // `range` has only IPv4 or only IPv6 addresses.
  Status ScanRange(const AddressRange& range) {
    IpAddress address = range.first;
    do {
      if (++network_count_ > kMaxNetworksPerNode * (database_.metadata.node_count + uint64_t{1}))
        return MakeDatabaseError(MMDB_CORRUPT_SEARCH_TREE_ERROR);
      WL_ASSIGN_OR_RETURN(MMDB_lookup_result_s network, FindNetwork(address));
      const int prefix_length =
          network.netmask + (database_.metadata.ip_version == 4 ? kIpv4PrefixLength : 0);
      IpAddress last = address;
      for (int bit = prefix_length; bit < kAddressBitCount; ++bit) last[bit / 8] |= 0x80 >> bit % 8;
      last = std::min(last, range.last);
      if (network.found_entry) WL_RETURN_IF_ERROR(AddNetwork({address, last}, network.entry));
      address = last;
    } while (address < range.last && IncrementAddress(address));
    return {};
  }

  RangesByCountry TakeRanges() { return std::move(ranges_by_country_); }

 private:
  Result<MMDB_lookup_result_s> FindNetwork(const IpAddress& address) const {
    sockaddr_in ipv4{.sin_family = AF_INET};
    std::memcpy(&ipv4.sin_addr, &address[kIpv4PrefixLength / 8], sizeof(ipv4.sin_addr));
    sockaddr_in6 ipv6{.sin6_family = AF_INET6};
    std::memcpy(&ipv6.sin6_addr, address.data(), address.size());
    int status = MMDB_SUCCESS;
    const MMDB_lookup_result_s network =
        MMDB_lookup_sockaddr(&database_,
                             IsIpv4Address(address) ? reinterpret_cast<const sockaddr*>(&ipv4)
                                                    : reinterpret_cast<const sockaddr*>(&ipv6),
                             &status);
    if (status != MMDB_SUCCESS) return MakeDatabaseError(status);
    return network;
  }

  Status AddNetwork(const AddressRange& range, MMDB_entry_s& entry) {
    const auto [cached, is_new] = ranges_by_offset_.try_emplace(entry.offset);
    if (is_new) {
      MMDB_entry_data_s code{};
      const int status = MMDB_get_value(&entry, &code, "country", "iso_code", nullptr);
      if (status != MMDB_SUCCESS && status != MMDB_LOOKUP_PATH_DOES_NOT_MATCH_DATA_ERROR)
        return MakeDatabaseError(status);
      if (code.has_data && code.type == MMDB_DATA_TYPE_UTF8_STRING)
        cached->second = &ranges_by_country_[std::string(code.utf8_string, code.data_size)];
    }
    if (cached->second) cached->second->push_back(range);
    return {};
  }

  MMDB_s& database_;
  uint64_t network_count_ = 0;
  RangesByCountry ranges_by_country_;
  // By the offset of a data record. Null if that names no country.
  std::unordered_map<uint32_t, std::vector<AddressRange>*> ranges_by_offset_;
};

}  // namespace

Result<RangesByCountry> ReadCountryDatabase(const std::filesystem::path& path) {
  MMDB_s database{};
  if (const int status = MMDB_open(path.c_str(), MMDB_MODE_MMAP, &database); status != MMDB_SUCCESS)
    return MakeDatabaseError(status);
  const std::unique_ptr<MMDB_s, decltype(&MMDB_close)> closer(&database, MMDB_close);
  DatabaseScanner scanner(database);
  WL_RETURN_IF_ERROR(scanner.ScanRange(ParseAddressRange("0.0.0.0/0").value()));
  if (database.metadata.ip_version == 6) {
    // The lower addresses include the IPv4-compatible and the IPv4-mapped ones.
    WL_RETURN_IF_ERROR(scanner.ScanRange(
        ParseAddressRange("::1:0:0:0-ffff:ffff:ffff:ffff:ffff:ffff:ffff:ffff").value()));
  }
  return scanner.TakeRanges();
}

}  // namespace wavelength
