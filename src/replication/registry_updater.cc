#include "replication/registry_updater.h"

#include "base/quoted_text.h"
#include "replication/title_manifest.h"

namespace wavelength {

Duration RegistryUpdater::RunStep() {
  constexpr Duration kPollInterval = 250ms;
  constexpr Duration kBusyInterval = 1ms;  // Lets another caller take the mutex.
  const std::scoped_lock lock(mutex_);
  if (!failures_.CheckStatus(follower_.PollStore(), "read the title records")) return kPollInterval;
  follower_.ProcessQueue(std::bind_front(&RegistryUpdater::ApplyRecord, this));
  if (follower_.has_queued_records()) return kBusyInterval;
  is_ready_ = true;
  return kPollInterval;
}

Status RegistryUpdater::CacheVersion(pb::VersionRecord version,
                                     const OriginAddressMap& origins) const {
  auto& files = *version.mutable_manifest()->mutable_files();
  files.erase(std::ranges::remove_if(files, IsMediaFileName, &pb::TitleFile::name).begin(),
              files.end());
  return context_.client.DownloadVersion(version, origins, context_.directory);
}

bool RegistryUpdater::ApplyRecord(const pb::TitleRecord& record) {
  bool is_complete = true;
  std::set<uint64_t> versions;
  std::vector<PlacedTitle> retired_versions;
  for (const pb::VersionRecord& version : record.versions()) {
    const uint64_t number = version.manifest().version();
    versions.insert(number);
    if (!context_.directory.FindTitle(number) &&
        !failures_.CheckStatus(
            CacheVersion(version, AddConfiguredOrigins(follower_.origins(), context_.config)),
            fmt::format("fetch title {}", QuoteText(record.title_id())))) {
      is_complete = false;
      continue;
    }
    PlacedTitle placed{context_.directory.FindTitle(number),
                       {version.origins().begin(), version.origins().end()}};
    if (number == record.current_version()) {
      registry_.Put(std::move(placed));
    } else {
      retired_versions.push_back(std::move(placed));
    }
  }
  // After the current version, so that a replaced title is never absent.
  for (PlacedTitle& placed : retired_versions) registry_.PutRetired(std::move(placed));

  for (const uint64_t former : std::exchange(versions_by_title_id_[record.title_id()], versions)) {
    if (versions.contains(former)) continue;
    registry_.Erase(former);
    context_.directory.ScheduleExpiry(former, ReadClock());
    failures_.CheckStatus(context_.directory.RemoveIfExpired(former), "delete cached files");
  }
  return is_complete;
}

}  // namespace wavelength
