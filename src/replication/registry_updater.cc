#include "replication/registry_updater.h"

#include "base/quoted_text.h"
#include "replication/title_manifest.h"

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
  if (!failures_.CheckStatus(follower_.PollStore(), "read the title records")) return kPollInterval;
  if (const OriginRoster former = GetRoster(); former != follower_.roster()) {
    const std::set<std::string>& drained_names = follower_.roster().drained_names;
    if (drained_names != former.drained_names) PlaceGeneratedTitles(drained_names);
    const std::scoped_lock view_lock(view_mutex_);
    roster_ = follower_.roster();
  }
  follower_.ProcessQueue(std::bind_front(&RegistryUpdater::ApplyRecord, this));
  unloaded_title_count_ = std::ssize(unloaded_title_ids_);
  has_queued_records_ = follower_.has_queued_records();
  if (has_queued_records_) return kBusyInterval;
  is_ready_ = true;
  return kPollInterval;
}

OriginRoster RegistryUpdater::GetRoster() const {
  const std::scoped_lock lock(view_mutex_);
  return roster_;
}

std::set<std::string> RegistryUpdater::GetTakenDownTitleIds() const {
  const std::scoped_lock lock(view_mutex_);
  return taken_down_title_ids_;
}

Status RegistryUpdater::CacheVersion(pb::VersionRecord version, const OriginRoster& roster) const {
  auto& files = *version.mutable_manifest()->mutable_files();
  files.erase(std::ranges::remove_if(files, IsMediaFileName, &pb::TitleFile::name).begin(),
              files.end());
  if (context_.directory.GetState(version.manifest()) == ReplicaState::kIntact) return {};
  return context_.client.DownloadVersion(
      version, roster.WithConfiguredOrigins(context_.config).addresses, context_.directory);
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
  bool is_complete = true;
  std::set<uint64_t> versions;
  std::vector<PlacedTitle> retired_versions;
  unloaded_title_ids_.erase(record.title_id());
  {
    const std::scoped_lock lock(view_mutex_);
    taken_down_title_ids_.erase(record.title_id());
    if (record.is_taken_down()) taken_down_title_ids_.insert(record.title_id());
  }
  for (const pb::VersionRecord& version : record.versions()) {
    const uint64_t number = version.manifest().version();
    const bool is_current = number == record.current_version();
    versions.insert(number);
    is_complete &=
        failures_.CheckStatus(CacheVersion(version, follower_.roster()),
                              fmt::format("fetch title {}", QuoteText(record.title_id())));
    PlacedTitle placed{context_.directory.FindTitle(number),
                       {version.origins().begin(), version.origins().end()},
                       {version.damaged_origins().begin(), version.damaged_origins().end()}};
    if (version.has_label()) placed.label = {version.label().name(), version.label().description()};
    if (!placed.title) {
      if (is_current && !registry_.FindById(record.title_id()))
        unloaded_title_ids_.insert(record.title_id());
    } else if (is_current) {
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
