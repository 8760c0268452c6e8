#include "replication/version_loader.h"

#include <random>

#include "catalog/catalog_format.h"
#include "replication/silent_origin_detector.h"
#include "replication/title_manifest.h"
#include "replication/title_record.h"

namespace wavelength {
namespace {

// An origin whose download fails after this long is silent.
constexpr Duration kMinSilence = 1s;
// For this long after that, only RetryDownloads asks it.
constexpr Duration kSilenceRetention = 1min;
// An origin that has answered a probe is not probed again for this long.
constexpr Duration kProbeRetention = 1s;

pb::VersionRecord OmitMediaFiles(pb::VersionRecord version) {
  auto& files = *version.mutable_manifest()->mutable_files();
  files.erase(std::ranges::remove_if(files, IsMediaFileName, &pb::TitleFile::name).begin(),
              files.end());
  return version;
}

}  // namespace

std::shared_ptr<const Title> VersionLoader::FindTitle(uint64_t version) const {
  std::unique_lock lock(mutex_);
  if (const auto entry = titles_in_memory_.find(version); entry != titles_in_memory_.end()) {
    return entry->second;
  }
  lock.unlock();
  return context_.directory.FindTitle(version);
}

Status VersionLoader::CacheVersion(pb::VersionRecord version, const OriginAddressMap& origins,
                                   Instant min_silence_time) {
  version = OmitMediaFiles(std::move(version));
  const pb::TitleManifest& manifest = version.manifest();
  if (context_.directory.GetState(manifest) == ReplicaState::kIntact) return {};
  WL_RETURN_IF_ERROR(ValidateManifest(manifest));
  ProbeHolders(version, origins);
  Status status = MakeError(ErrorCode::kUnavailable, "no origin that holds it answers");
  for (const std::string& name : SelectSources(version, min_silence_time)) {
    const auto origin = origins.find(name);
    if (origin == origins.end()) continue;
    const Instant start_time = ReadClock();
    status = context_.client.DownloadVersion(version, {*origin}, context_.directory);
    const bool is_disk_failure = !status && status.error().code == ErrorCode::kIo;
    if (status || (is_disk_failure && LoadIntoMemory(manifest, origin->second))) {
      const std::scoped_lock lock(mutex_);
      silence_times_.erase(name);
      probe_results_[name] = {ReadClock() + kProbeRetention};
      break;
    }
    const std::scoped_lock lock(mutex_);
    if (ReadClock() - start_time >= kMinSilence) silence_times_[name] = ReadClock();
  }
  return status;
}

bool VersionLoader::RequestVersion(const pb::VersionRecord& version,
                                   const OriginAddressMap& origins) {
  const uint64_t number = version.manifest().version();
  std::unique_lock lock(mutex_);
  if (const auto failed = failed_versions_.find(number); failed != failed_versions_.end()) {
    failed->second = version;
    return false;
  }
  lock.unlock();
  const Status status = CacheVersion(version, origins, ReadClock() - kSilenceRetention);
  lock.lock();
  if (!status) failed_versions_[number] = version;
  RecordResult(version, status);
  return status.has_value();
}

void VersionLoader::RetryDownloads(const OriginAddressMap& origins, const std::stop_token& stop) {
  const Instant start_time = ReadClock();
  std::unique_lock lock(mutex_);
  for (const auto& [number, version] : std::map(failed_versions_)) {
    if (stop.stop_requested()) return;
    lock.unlock();
    const Status status = CacheVersion(version, origins, start_time);
    lock.lock();
    RecordResult(version, status);
  }
}

void VersionLoader::EraseVersion(uint64_t version) {
  const std::scoped_lock lock(mutex_);
  failed_versions_.erase(version);
  titles_in_memory_.erase(version);
}

void VersionLoader::ProbeHolders(const pb::VersionRecord& version, OriginAddressMap origins) {
  const std::set<std::string> holders = ListHolders(version);
  if (holders.size() < 2) return;
  std::unique_lock lock(mutex_);
  std::erase_if(probe_results_,
                [](const auto& entry) { return entry.second.expiry < ReadClock(); });
  std::erase_if(origins, [&](const auto& entry) {
    return !holders.contains(entry.first) || probe_results_.contains(entry.first);
  });
  lock.unlock();
  const std::set<std::string> slow_origins =
      SelectOriginsByProbe(origins, [&](const pb::OriginAddress& origin) {
        return !context_.client.IsReachable(origin, {}, kMinSilence);
      });
  lock.lock();
  for (const auto& [name, address] : origins) {
    const bool is_slow = slow_origins.contains(name);
    probe_results_[name] = {ReadClock() + (is_slow ? kSilenceRetention : kProbeRetention), is_slow};
  }
}

std::vector<std::string> VersionLoader::SelectSources(const pb::VersionRecord& version,
                                                      Instant min_silence_time) const {
  const std::set<std::string> holders = ListHolders(version);
  std::vector<std::string> names(holders.begin(), holders.end());
  std::ranges::shuffle(names, std::mt19937(std::random_device()()));
  const std::scoped_lock lock(mutex_);
  const auto get_silence_time = [this](const std::string& name) {
    const auto entry = silence_times_.find(name);
    return entry == silence_times_.end() ? Instant::min() : entry->second;
  };
  std::erase_if(names, [&](const auto& name) { return get_silence_time(name) > min_silence_time; });
  std::ranges::stable_sort(names, {}, [&](const std::string& name) {
    const auto probe = probe_results_.find(name);
    const bool is_slow = probe != probe_results_.end() && probe->second.is_slow;
    return std::tuple(get_silence_time(name), is_slow, !HasIntactReplica(version, name));
  });
  return names;
}

Status VersionLoader::LoadIntoMemory(const pb::TitleManifest& manifest,
                                     const pb::OriginAddress& origin) {
  const uint64_t version = manifest.version();
  if (const auto title = FindTitle(version); title && title->VerifyChecksums()) return {};
  for (const pb::TitleFile& file : manifest.files()) {
    if (!file.name().ends_with(kCatalogFileExtension)) continue;
    WL_ASSIGN_OR_RETURN(const std::string bytes, context_.client.FetchFile(version, file, origin));
    const auto words = std::make_shared<std::vector<uint64_t>>(bytes.size() / sizeof(uint64_t));
    bytes.copy(reinterpret_cast<char*>(words->data()), std::span(*words).size_bytes());
    WL_ASSIGN_OR_RETURN(const TitleList titles, DecodeCatalog(*words, words));
    if (titles.size() != 1 || titles[0]->version() != version) continue;
    WL_RETURN_IF_ERROR(titles[0]->VerifyChecksums());
    const std::scoped_lock lock(mutex_);
    titles_in_memory_[version] = titles[0];
    return {};
  }
  return MakeError(ErrorCode::kDataLoss, "no catalog file has {}", DescribeVersion(manifest));
}

// Requires a lock of mutex_.
void VersionLoader::RecordResult(const pb::VersionRecord& version, const Status& status) {
  if (status) {
    failed_versions_.erase(version.manifest().version());
  } else {
    failures_.CheckStatus(status, "cache " + DescribeVersion(version.manifest()));
  }
}

}  // namespace wavelength
