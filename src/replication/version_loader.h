#pragma once

#include <map>
#include <mutex>

#include "replication/replication_context.h"

namespace wavelength {

// Gets the files of title versions, other than their media, from the origins to a controller.
// Silent origins together delay one download and not each. Thread-safe.
class VersionLoader {
 public:
  // `context` must outlive this.
  explicit VersionLoader(ReplicationContext& context) : context_(context) {}

  // Null if neither the cache nor the memory has the version. Does no I/O.
  std::shared_ptr<const Title> FindTitle(uint64_t version) const;

  // Downloads the files unless they are cached intact. Asks no origin that has been silent after
  // `min_silence_time`. If the disk refuses them, it fails, but FindTitle returns the version.
  Status CacheVersion(pb::VersionRecord version, const OriginAddressMap& origins,
                      Instant min_silence_time);

  // Tries CacheVersion with the origins that answer, unless an earlier attempt has failed: then
  // RetryDownloads repeats it. Returns whether the files are cached.
  bool RequestVersion(const pb::VersionRecord& version, const OriginAddressMap& origins);
  void RetryDownloads(const OriginAddressMap& origins, const std::stop_token& stop);

  void EraseVersion(uint64_t version);

 private:
  struct ProbeResult {
    Instant expiry;
    bool is_slow = false;
  };

  // Probes in parallel those of several holders that have no current ProbeResult.
  void ProbeHolders(const pb::VersionRecord& version, OriginAddressMap origins);
  // The holders to ask, in order.
  std::vector<std::string> SelectSources(const pb::VersionRecord& version,
                                         Instant min_silence_time) const;
  Status LoadIntoMemory(const pb::TitleManifest& manifest, const pb::OriginAddress& origin);
  void RecordResult(const pb::VersionRecord& version, const Status& status);

  ReplicationContext& context_;
  mutable std::mutex mutex_;  // Guards the following members; never held during I/O.
  std::map<std::string, Instant> silence_times_;      // By origin.
  std::map<std::string, ProbeResult> probe_results_;  // By origin.
  std::map<uint64_t, pb::VersionRecord> failed_versions_;
  std::map<uint64_t, std::shared_ptr<const Title>> titles_in_memory_;
  FailureLog failures_;
};

}  // namespace wavelength
