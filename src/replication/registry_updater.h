#pragma once

#include <atomic>
#include <mutex>
#include <set>

#include "catalog/title_registry.h"
#include "replication/replication_context.h"
#include "replication/title_follower.h"

namespace wavelength {

// Applies the title records to a controller's registry, and caches the files that this needs.
// Thread-safe.
class RegistryUpdater {
 public:
  // Both arguments must outlive this.
  RegistryUpdater(ReplicationContext& context, TitleRegistry& registry)
      : context_(context), registry_(registry), follower_(context.store) {}

  // Applies the newest changes, and blocks meanwhile. Returns the delay before the next call.
  Duration RunStep();

  // Whether every record has been processed once.
  bool is_ready() const { return is_ready_; }

  // Downloads the files of `version` other than its media, unless they are cached.
  Status CacheVersion(pb::VersionRecord version, const OriginAddressMap& origins) const;

 private:
  // Returns whether every version was available.
  bool ApplyRecord(const pb::TitleRecord& record);

  ReplicationContext& context_;
  TitleRegistry& registry_;
  std::atomic<bool> is_ready_ = false;
  std::mutex mutex_;  // Guards the following members.
  TitleFollower follower_;
  std::unordered_map<std::string, std::set<uint64_t>> versions_by_title_id_;  // As last applied.
  FailureLog failures_;
};

}  // namespace wavelength
