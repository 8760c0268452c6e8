#pragma once

#include <algorithm>
#include <map>
#include <mutex>
#include <set>
#include <shared_mutex>
#include <string>

namespace wavelength {

// The nodes or titles that a node must not serve: the union of one list from each shard.
// Thread-safe.
class Denylist {
 public:
  void SetNames(uint32_t shard, const auto& names) {
    const std::lock_guard lock(mutex_);
    names_by_shard_[shard] = NameSet(names.begin(), names.end());
  }

  bool Contains(std::string_view name) const {
    const std::shared_lock lock(mutex_);
    return std::ranges::any_of(names_by_shard_,
                               [&](const auto& entry) { return entry.second.contains(name); });
  }

 private:
  using NameSet = std::set<std::string, std::less<>>;

  mutable std::shared_mutex mutex_;
  std::map<uint32_t, NameSet> names_by_shard_;
};

}  // namespace wavelength
