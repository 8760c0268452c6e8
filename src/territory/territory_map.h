#pragma once

#include <map>
#include <memory>

#include "base/address_set.h"
#include "base/cluster_config.h"
#include "net/reloadable.h"

namespace wavelength {

// The addresses of each [[territory]]; see docs/rights.md. Immutable.
class TerritoryMap {
 public:
  // Fails if a file is unreadable or has no address, or if a database lacks a country.
  static Result<TerritoryMap> Load(const std::vector<TerritoryConfig>& territories);

  // The names of those that contain `ip`. None contains a text that is no IP address.
  std::vector<std::string> ListTerritories(std::string_view ip) const;
  // False for an unknown territory.
  bool Contains(const std::string& territory, std::string_view ip) const;

 private:
  std::map<std::string, AddressSet> addresses_by_name_;
};

// It reads the files again on SIGHUP.
using ReloadableTerritoryMap = std::shared_ptr<const Reloadable<TerritoryMap>>;
Result<ReloadableTerritoryMap> LoadReloadableTerritoryMap(const ClusterConfig& config);

}  // namespace wavelength
