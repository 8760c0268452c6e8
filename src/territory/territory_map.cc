#include "territory/territory_map.h"

#include <boost/algorithm/string/case_conv.hpp>

#include "base/file.h"
#include "base/quoted_text.h"
#include "territory/country_database.h"

namespace wavelength {
namespace {

constexpr Bytes kMaxSubnetFileSize = 256_MiB;

using DatabaseCache = std::map<std::filesystem::path, RangesByCountry>;

Status AddFileRanges(const std::filesystem::path& path, std::vector<AddressRange>& ranges) {
  WL_ASSIGN_OR_RETURN(const std::string text, ReadFile(path, kMaxSubnetFileSize));
  const Result<std::vector<AddressRange>> parsed = ParseAddressFile(text);
  if (!parsed) return parsed.error().WithContext(path.string());
  if (parsed->empty()) return MakeInvalidArgument("{} lists no address", path.string());
  ranges.insert(ranges.end(), parsed->begin(), parsed->end());
  return {};
}

Status AddCountryRanges(const TerritoryConfig& territory, DatabaseCache& databases,
                        std::vector<AddressRange>& ranges) {
  if (!databases.contains(territory.maxmind_file)) {
    WL_ASSIGN_OR_RETURN(databases[territory.maxmind_file],
                        ReadCountryDatabase(territory.maxmind_file));
  }
  const RangesByCountry& database = databases.at(territory.maxmind_file);
  for (const std::string& code : territory.countries) {
    const auto country = database.find(boost::to_upper_copy(code));
    if (country == database.end()) {
      return MakeInvalidArgument(
          "no network has the country.iso_code {}; expected an ISO 3166-1 code like \"GB\"",
          QuoteText(code));
    }
    ranges.insert(ranges.end(), country->second.begin(), country->second.end());
  }
  return {};
}

Result<AddressSet> LoadAddresses(const TerritoryConfig& territory, DatabaseCache& databases) {
  WL_ASSIGN_OR_RETURN(std::vector<AddressRange> ranges, ParseAddressRanges(territory.subnets));
  if (!territory.subnet_file.empty())
    WL_RETURN_IF_ERROR(AddFileRanges(territory.subnet_file, ranges));
  if (!territory.maxmind_file.empty()) {
    const Status status = AddCountryRanges(territory, databases, ranges);
    if (!status) return status.error().WithContext(territory.maxmind_file.string());
  }
  return AddressSet(std::move(ranges));
}

}  // namespace

Result<TerritoryMap> TerritoryMap::Load(const std::vector<TerritoryConfig>& territories) {
  TerritoryMap map;
  DatabaseCache databases;
  for (const TerritoryConfig& territory : territories) {
    Result<AddressSet> addresses = LoadAddresses(territory, databases);
    if (!addresses) return addresses.error().WithContext("territory " + QuoteText(territory.name));
    map.addresses_by_name_[territory.name] = std::move(*addresses);
  }
  return map;
}

std::vector<std::string> TerritoryMap::ListTerritories(std::string_view ip) const {
  std::vector<std::string> names;
  if (addresses_by_name_.empty()) return names;
  const std::optional<IpAddress> address = ParseIpAddress(ip);
  for (const auto& [name, addresses] : addresses_by_name_) {
    if (address && addresses.Contains(*address)) names.push_back(name);
  }
  return names;
}

bool TerritoryMap::Contains(const std::string& territory, std::string_view ip) const {
  const auto entry = addresses_by_name_.find(territory);
  const std::optional<IpAddress> address = ParseIpAddress(ip);
  return entry != addresses_by_name_.end() && address && entry->second.Contains(*address);
}

Result<ReloadableTerritoryMap> LoadReloadableTerritoryMap(const ClusterConfig& config) {
  return Reloadable<TerritoryMap>::Load(
      [territories = config.territories] { return TerritoryMap::Load(territories); });
}

}  // namespace wavelength
