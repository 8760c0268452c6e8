#include "replication/registry_updater.h"

#include <ranges>

#include "replication/rights_record.h"
#include "replication/title_manifest.h"
#include "replication/title_record.h"

namespace wavelength {

RegistryUpdater::RegistryUpdater(ReplicationContext& context, const TitleStore& store,
                                 TitleRegistry& registry, TitleList generated_titles)
    : context_(context),
      registry_(registry),
      generated_titles_(std::move(generated_titles)),
      follower_(std::bind_front(&TitleStore::ReadUpdate, store)) {
  PlaceGeneratedTitles({});
}

Duration RegistryUpdater::RunStep() {
  constexpr Duration kPollInterval = 250ms;
  constexpr Duration kBusyInterval = 1ms;  // Lets another caller take the mutex.
  const std::scoped_lock lock(mutex_);
  follower_.EnqueueTitles(context_.directory.TakeChangedTitleIds());
  const Instant read_time = ReadClock();
  if (!failures_.CheckStatus(follower_.PollStore(), "read the title records")) return kPollInterval;
  if (const OriginRoster former = GetRoster(); former != follower_.roster()) {
    const std::set<std::string>& drained_names = follower_.roster().drained_names;
    if (drained_names != former.drained_names) PlaceGeneratedTitles(drained_names);
    const std::scoped_lock view_lock(view_mutex_);
    roster_ = follower_.roster();
  }
  sources_ = follower_.roster().WithConfiguredOrigins(context_.config).addresses;
  follower_.ProcessQueue(std::bind_front(&RegistryUpdater::ApplyRecord, this));
  has_queued_records_ = follower_.has_queued_records();
  if (has_queued_records_) return kBusyInterval;
  expiry_ = read_time + kRegistryLifetime;
  is_ready_ = true;
  return kPollInterval;
}

Duration RegistryUpdater::RetryDownloads(const std::stop_token& stop) {
  loader_.RetryDownloads(GetRoster().WithConfiguredOrigins(context_.config).addresses, stop);
  return 500ms;
}

OriginRoster RegistryUpdater::GetRoster() const {
  const std::scoped_lock lock(view_mutex_);
  return roster_;
}

std::set<std::string> RegistryUpdater::GetTakenDownTitleIds() const {
  const std::scoped_lock lock(view_mutex_);
  return taken_down_title_ids_;
}

bool RegistryUpdater::HasRecord(const std::string& title_id) const {
  const std::scoped_lock lock(view_mutex_);
  return recorded_title_ids_.contains(title_id);
}

std::vector<std::vector<std::string>> RegistryUpdater::ListRetiredVersionHolders() const {
  const std::scoped_lock lock(view_mutex_);
  const auto holders = std::views::values(retired_holders_by_title_id_);
  return {holders.begin(), holders.end()};
}

Result<std::shared_ptr<const Title>> RegistryUpdater::LoadVersion(const pb::VersionRecord& version,
                                                                  const OriginRoster& roster) {
  const Status status = loader_.CacheVersion(
      version, roster.WithConfiguredOrigins(context_.config).addresses, ReadClock());
  std::shared_ptr<const Title> title = loader_.FindTitle(version.manifest().version());
  if (!status && !(title && status.error().code == ErrorCode::kIo)) return status.error();
  return title;
}

void RegistryUpdater::PlaceGeneratedTitles(const std::set<std::string>& drained_origins) {
  const ClusterConfig& config = context_.config;
  const ReplicaPlacement placement =
      OriginRoster{.drained_names = drained_origins}.WithConfiguredOrigins(config).MakePlacement(
          config);
  for (const auto& title : generated_titles_) {
    // A published title of the same ID takes precedence.
    if (versions_by_title_id_.contains(title->id())) continue;
    registry_.Put({title, placement.SelectOrigins(title->id(), config.catalog.replica_count)});
  }
}

bool RegistryUpdater::ApplyRecord(const pb::TitleRecord& record) {
  registry_.AddSpelling(record.title_id());
  registry_.SetRights(record.title_id(), DecodeRights(record.rights()));
  {
    const std::scoped_lock lock(view_mutex_);
    taken_down_title_ids_.erase(record.title_id());
    if (record.is_taken_down()) taken_down_title_ids_.insert(record.title_id());
    recorded_title_ids_.insert(record.title_id());
    retired_holders_by_title_id_.erase(record.title_id());
    for (const pb::VersionRecord& version : record.versions()) {
      if (version.manifest().version() == record.current_version()) continue;
      std::vector<std::string> holders;
      for (const std::string& name : version.origins()) {
        if (HasIntactReplica(version, name)) holders.push_back(name);
      }
      retired_holders_by_title_id_.emplace(record.title_id(), std::move(holders));
    }
  }
  bool is_complete = true;
  std::set<uint64_t> versions;
  for (const pb::VersionRecord& version : record.versions()) {
    versions.insert(version.manifest().version());
    is_complete &= loader_.RequestVersion(version, sources_);
  }
  RegisterVersions(record);

  for (const uint64_t former : std::exchange(versions_by_title_id_[record.title_id()], versions)) {
    if (versions.contains(former)) continue;
    registry_.Erase(former);
    loader_.EraseVersion(former);
    context_.directory.ScheduleExpiry(former, ReadClock());
    failures_.CheckStatus(context_.directory.RemoveIfExpired(former), "delete cached files");
  }
  return is_complete;
}

void RegistryUpdater::RegisterVersions(const pb::TitleRecord& record) {
  const std::string& id = record.title_id();
  std::shared_ptr<const PlacedTitle> substitute;  // It plays until the current version is loaded.
  bool is_loaded = true;
  std::vector<PlacedTitle> retired_versions;
  for (const pb::VersionRecord& version : record.versions()) {
    const uint64_t number = version.manifest().version();
    PlacedTitle placed{loader_.FindTitle(number),
                       {version.origins().begin(), version.origins().end()},
                       {version.damaged_origins().begin(), version.damaged_origins().end()}};
    if (version.has_label()) placed.label = {version.label().name(), version.label().description()};
    placed.replica_count = context_.config.catalog.replica_count;
    if (number != record.current_version()) {
      if (placed.title) retired_versions.push_back(std::move(placed));
    } else if (placed.title) {
      registry_.Put(std::move(placed));
    } else {
      is_loaded = false;
      substitute = registry_.FindById(id);
      placed.title = std::make_shared<Title>(
          TitleIndexEntry{.metadata = {.id = id, .name = id}, .version = number}, WordSpan(),
          nullptr);
      placed.has_media_files =
          std::ranges::any_of(version.manifest().files(), IsMediaFileName, &pb::TitleFile::name);
      registry_.PutUnloaded(std::move(placed));
    }
  }
  if (is_loaded) registry_.EraseUnloaded(id);
  // After the current version, so that a replaced title is never absent.
  for (PlacedTitle& placed : retired_versions) {
    if (substitute && substitute->title->version() == placed.title->version()) {
      registry_.Put(std::move(placed));
    } else {
      registry_.PutRetired(std::move(placed));
    }
  }
}

}  // namespace wavelength
