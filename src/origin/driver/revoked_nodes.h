#pragma once

#include <map>
#include <mutex>

#include "protocol/node.pb.h"

namespace wavelength {

// The nodes that each shard has revoked. Thread-safe.
class RevokedNodes {
 public:
  // Returns whether `command` has changed them.
  bool HandleCommand(const pb::NodeCommand& command) {
    if (!command.has_revoked_nodes()) return false;
    const std::lock_guard lock(mutex_);
    names_by_shard_[command.shard()] = command.revoked_nodes();
    return true;
  }

  bool Contains(const std::string& name) const {
    const std::lock_guard lock(mutex_);
    return std::ranges::any_of(names_by_shard_, [&](const auto& entry) {
      return std::ranges::count(entry.second.names(), name) > 0;
    });
  }

 private:
  mutable std::mutex mutex_;
  std::map<uint32_t, pb::NodeNames> names_by_shard_;
};

}  // namespace wavelength
