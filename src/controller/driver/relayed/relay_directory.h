#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "protocol/node.pb.h"

namespace wavelength {

// The relays that can pass calls to this controller. Thread-safe.
class RelayDirectory {
 public:
  // Lists the relay for as long as `hello` has an owner.
  void AddRelay(const std::shared_ptr<const pb::NodeHello>& hello) {
    const std::lock_guard lock(mutex_);
    relays_by_region_[hello->region()][hello->name()] = hello;
  }

  // By name.
  std::map<std::string, std::string> ListUrls(const std::string& region) const {
    std::map<std::string, std::string> urls;
    const std::lock_guard lock(mutex_);
    const auto relays = relays_by_region_.find(region);
    if (relays == relays_by_region_.end()) return urls;
    for (const auto& [name, entry] : relays->second) {
      if (const auto hello = entry.lock()) urls.emplace(name, hello->url());
    }
    return urls;
  }

 private:
  mutable std::mutex mutex_;
  std::map<std::string, std::map<std::string, std::weak_ptr<const pb::NodeHello>>>
      relays_by_region_;
};

}  // namespace wavelength
