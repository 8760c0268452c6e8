#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <set>

#include "catalog/title_registry.h"
#include "replication/replication_context.h"
#include "replication/title_follower.h"
#include "replication/version_loader.h"

namespace wavelength {

// A registry is current for this long after the start of a read of the store. A change is confirmed
// to its publisher only once each standby has loaded it or this time has passed.
inline constexpr Duration kRegistryLifetime = 2s;

// Applies the title records and the placement of the generated titles to a controller's registry,
// and caches the files that this needs. Thread-safe.
class RegistryUpdater {
 public:
  // Registers `generated_titles`. The reference arguments must outlive this.
  RegistryUpdater(ReplicationContext& context, const TitleStore& store, TitleRegistry& registry,
                  TitleList generated_titles);

  // Applies the newest changes and repairs the cache, and blocks meanwhile. Returns the delay
  // before the next call.
  Duration RunStep();
  // Repeats the downloads that have failed, on another thread than RunStep. Returns the same.
  Duration RetryDownloads(const std::stop_token& stop);

  const TitleRegistry& registry() const { return registry_; }
  // Whether the last step has left records that it had no time for.
  bool has_queued_records() const { return has_queued_records_; }
  // Whether every record has been processed once.
  bool is_ready() const { return is_ready_; }
  // Until then, the registry has every change that is older than kRegistryLifetime.
  Instant expiry() const { return expiry_; }
  // As last read from the store. They do not block.
  OriginRoster GetRoster() const;
  std::set<std::string> GetTakenDownTitleIds() const;
  bool HasRecord(const std::string& title_id) const;
  // The origins of each retired version, except those with a damaged replica.
  std::vector<std::vector<std::string>> ListRetiredVersionHolders() const;

  // Downloads the files of `version` other than its media, unless they are cached intact. The title
  // is only in memory if the disk refuses them, and is null if they do not have it.
  Result<std::shared_ptr<const Title>> LoadVersion(const pb::VersionRecord& version,
                                                   const OriginRoster& roster);

 private:
  // Every configured origin can serve them, so they move without a copy.
  void PlaceGeneratedTitles(const std::set<std::string>& drained_origins);
  // Returns whether every version is cached intact.
  bool ApplyRecord(const pb::TitleRecord& record);
  void RegisterVersions(const pb::TitleRecord& record);

  ReplicationContext& context_;
  TitleRegistry& registry_;
  const TitleList generated_titles_;
  std::atomic<bool> is_ready_ = false;
  std::atomic<bool> has_queued_records_ = false;
  std::atomic<Instant> expiry_ = Instant::min();
  VersionLoader loader_{context_};
  mutable std::mutex view_mutex_;  // Guards the next four members; never held during I/O.
  OriginRoster roster_;
  std::set<std::string> taken_down_title_ids_;
  std::set<std::string> recorded_title_ids_;
  std::multimap<std::string, std::vector<std::string>> retired_holders_by_title_id_;
  std::mutex mutex_;  // Guards the following members.
  TitleFollower follower_;
  std::unordered_map<std::string, std::set<uint64_t>> versions_by_title_id_;  // As last applied.
  OriginAddressMap sources_;  // The registered and the configured origins.
  FailureLog failures_;
};

}  // namespace wavelength
