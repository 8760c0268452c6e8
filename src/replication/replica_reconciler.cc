#include "replication/replica_reconciler.h"

#include <spdlog/spdlog.h>

#include "replication/title_manifest.h"
#include "replication/title_record.h"

namespace wavelength {
namespace {

constexpr Duration kPollInterval = 500ms;
// Streams leave a damaged replica once the record names it, so damage does not wait for a poll.
constexpr Duration kLocalPollInterval = 50ms;
constexpr Duration kRegistrationInterval = 1min;

}  // namespace

ReplicaReconciler::ReplicaReconciler(ReplicationContext& context, pb::OriginAddress origin,
                                     ReplicaCopier& copier, PublicationLog& log)
    : context_(context),
      origin_(std::move(origin)),
      copier_(copier),
      log_(log),
      catalog_(context, origin_.name()),
      follower_(std::bind_front(&CatalogClient::ReadUpdate, &catalog_)),
      monitor_(context.client) {}

Duration ReplicaReconciler::RunStep() {
  follower_.EnqueueTitles(context_.directory.TakeChangedTitleIds());
  if (!follower_.has_queued_records() && ReadClock() < next_poll_time_) return kLocalPollInterval;
  // Records that may be stale justify no deletion.
  if (!failures_.CheckStatus(PollStore(), "read the title records")) return kPollInterval;
  next_poll_time_ = ReadClock() + kPollInterval;
  follower_.ProcessQueue(std::bind_front(&ReplicaReconciler::ReconcileTitle, this));
  SendReports();
  failures_.CheckStatus(log_.Sync(), "write the publication log");
  return follower_.has_queued_records() ? 0ms : kLocalPollInterval;
}

Status ReplicaReconciler::PollStore() {
  const auto is_registered = [this] {
    return follower_.roster().addresses.contains(origin_.name());
  };
  if (ReadClock() >= next_registration_time_ || !is_registered()) {
    WL_RETURN_IF_ERROR(catalog_.RegisterOrigin(origin_));
    next_registration_time_ = ReadClock() + kRegistrationInterval;
    context_.directory.RemoveStaleIncomingFiles();
  }
  WL_RETURN_IF_ERROR(follower_.PollStore());
  UpdatePlacements();
  if (is_registered()) return {};
  return MakeError(ErrorCode::kUnavailable, "this origin's registration has expired");
}

void ReplicaReconciler::UpdatePlacements() {
  OriginRoster roster = follower_.roster();
  placement_ = roster.MakePlacement(context_.config);
  OriginAddressMap peers = roster.addresses;
  peers.erase(origin_.name());
  if (follower_.has_records()) monitor_.SetOrigins(std::move(peers));
  if (std::set<std::string> names = monitor_.GetSilentOrigins(); names != silent_origins_) {
    spdlog::info("The silent origins are now [{}]", fmt::join(names, ", "));
    silent_origins_ = std::move(names);
    follower_.EnqueueAllTitles();
  }
  for (const std::string& name : silent_origins_) roster.drained_names.insert(name);
  live_placement_ = roster.MakePlacement(context_.config);
}

bool ReplicaReconciler::ReconcileTitle(const pb::TitleRecord& record) {
  log_.AddRecord(record);
  CancelObsoleteCopies(record);
  pb::TitleRecord corrected = record;
  const pb::ReplicaReport report = MakeReport(record);
  ApplyReplicaReport(corrected, origin_.name(), report, follower_.roster());
  if (corrected.SerializeAsString() != record.SerializeAsString()) {
    QueueReport(report);
    return false;
  }
  bool is_settled = true;
  for (const pb::VersionRecord& version : record.versions()) {
    is_settled &=
        ReconcileVersion(version, version.manifest().version() == record.current_version());
  }
  return is_settled;
}

void ReplicaReconciler::CancelObsoleteCopies(const pb::TitleRecord& record) {
  auto copy = retired_copies_.lower_bound({record.title_id(), 0});
  while (copy != retired_copies_.end() && copy->first == record.title_id()) {
    if (FindVersion(record, copy->second)) {
      ++copy;
    } else {
      copier_.CancelCopy(copy->second);
      copy = retired_copies_.erase(copy);
    }
  }
}

void ReplicaReconciler::QueueReport(const pb::ReplicaReport& report) {
  size_t size = report.ByteSizeLong();
  for (const pb::ReplicaReport& queued : queued_reports_) size += queued.ByteSizeLong();
  if (size > kLargeRecordSize || queued_reports_.size() == TitleStore::kMaxUpdatedRecordCount)
    SendReports();
  queued_reports_.push_back(report);
}

// ReconcileTitle is called again for these titles, which repeats a report that has failed.
void ReplicaReconciler::SendReports() {
  if (queued_reports_.empty()) return;
  failures_.CheckStatus(catalog_.ReportReplicas(std::exchange(queued_reports_, {})),
                        "update the title records");
  next_poll_time_ = {};
}

bool ReplicaReconciler::ReconcileVersion(const pb::VersionRecord& version, bool is_current) {
  const uint64_t number = version.manifest().version();
  const ReplicaState state = context_.directory.GetState(version.manifest());
  const bool is_held = state != ReplicaState::kAbsent;
  const bool is_surplus = is_held && is_current && IsSurplus(version);
  const bool needs_copy = is_held      ? state != ReplicaState::kIntact && !is_surplus
                          : is_current ? ShouldHold(version)
                                       : ShouldCopyRetiredVersion(version);
  if (needs_copy) {
    OriginAddressMap sources;
    for (const std::string& name : ListHolders(version)) {
      const auto source = follower_.roster().addresses.find(name);
      if (source != follower_.roster().addresses.end() && name != origin_.name() &&
          !silent_origins_.contains(name)) {
        sources.insert(*source);
      }
    }
    copier_.RequestCopy(version, std::move(sources));
    if (!is_current) retired_copies_.emplace(version.manifest().title_id(), number);
  } else {
    copier_.CancelCopy(number);
  }
  if (is_held && (is_surplus || !is_current)) return DeleteAfterRetention(version, is_current);
  context_.directory.CancelExpiry(number);
  return true;
}

bool ReplicaReconciler::DeleteAfterRetention(const pb::VersionRecord& version, bool is_current) {
  const pb::TitleManifest& manifest = version.manifest();
  const Instant expiry = ReadClock() + context_.config.catalog.retention;
  if (!context_.directory.ScheduleExpiry(manifest.version(), expiry)) return false;
  // A record may list an origin that has just lost its disk.
  const auto confirms_replica = [&](const std::string& name) {
    return context_.client.HasReplica(follower_.roster().addresses.at(name), manifest);
  };
  if (is_current && !std::ranges::all_of(SelectAssignedOrigins(version), confirms_replica))
    return false;
  spdlog::info("Deleting {} {}", is_current ? "surplus" : "retired", DescribeVersion(manifest));
  copier_.CancelCopy(manifest.version());
  failures_.CheckStatus(context_.directory.RemoveIfExpired(manifest.version()), "delete a replica");
  return false;  // The record may still list this origin.
}

pb::ReplicaReport ReplicaReconciler::MakeReport(const pb::TitleRecord& record) const {
  pb::ReplicaReport report;
  report.set_title_id(record.title_id());
  // This origin may have been down during a restore, the store was lost and never restored, or a
  // publication has overtaken the last poll.
  std::optional<pb::TitleRecord> newer = log_.FindNewerRecord(record);
  // The holders that make this copy surplus may have left the record that the report will change.
  const bool is_outdated = newer && !record.has_restored_revision();
  const auto add_replicas = [&](const pb::TitleRecord& source, uint64_t current_version) {
    for (const pb::VersionRecord& version : source.versions()) {
      const uint64_t number = version.manifest().version();
      ReplicaState state = context_.directory.GetState(version.manifest());
      if (state != ReplicaState::kAbsent && number == current_version && !is_outdated &&
          IsSurplus(version))
        state = ReplicaState::kAbsent;
      pb::ReplicaReport::Replica& replica = (*report.mutable_replicas_by_version())[number];
      replica.set_has_intact_media(state > ReplicaState::kMediaDamaged);
      replica.set_is_damaged(state != ReplicaState::kAbsent && state != ReplicaState::kIntact);
    }
  };
  if (newer) report.set_logged_revision(newer->revision());
  if (!record.has_restored_revision()) newer.reset();
  if (newer && newer->ByteSizeLong() > kLargeRecordSize) {  // The report must fit a request.
    for (pb::VersionRecord& version : *newer->mutable_versions()) {
      if (version.manifest().version() == newer->current_version()) continue;
      version.clear_origins();
      version.clear_damaged_origins();
    }
    EraseDeletedVersions(*newer);
  }
  add_replicas(record, newer ? newer->current_version() : record.current_version());
  if (newer) {
    add_replicas(*newer, newer->current_version());
    *report.mutable_recovered_record() = *newer;
  }
  return report;
}

std::vector<std::string> ReplicaReconciler::SelectAssignedOrigins(
    const pb::VersionRecord& version) const {
  return placement_.SelectOrigins(version.manifest().title_id(),
                                  context_.config.catalog.replica_count);
}

bool ReplicaReconciler::ShouldHold(const pb::VersionRecord& version) const {
  if (std::ranges::count(SelectAssignedOrigins(version), origin_.name()) > 0) return true;
  if (silent_origins_.empty()) return false;
  std::vector<std::string> candidates =
      live_placement_.SelectOrigins(version.manifest().title_id(), SIZE_MAX);
  const auto holder_count = static_cast<int>(std::erase_if(
      candidates, [&](const std::string& name) { return HasIntactReplica(version, name); }));
  const int missing_count =
      std::min(context_.config.catalog.replica_count, kMinDurableReplicaCount) - holder_count;
  const auto has_source = std::ranges::any_of(ListHolders(version), [&](const std::string& name) {
    return !silent_origins_.contains(name);
  });
  const auto candidate = std::ranges::find(candidates, origin_.name());
  return has_source && candidate != candidates.end() &&
         candidate - candidates.begin() < missing_count;
}

// A drained origin never copies, so the copies end when the drained ones have expired.
bool ReplicaReconciler::ShouldCopyRetiredVersion(const pb::VersionRecord& version) const {
  const OriginRoster& roster = follower_.roster();
  if (roster.drained_names.contains(origin_.name())) return false;
  bool has_drained_source = false;
  int undrained_count = 0;
  for (const std::string& name : version.origins()) {
    if (!roster.addresses.contains(name) || silent_origins_.contains(name) ||
        !HasIntactReplica(version, name)) {
      continue;
    }
    const bool is_drained = roster.drained_names.contains(name);
    has_drained_source |= is_drained;
    undrained_count += !is_drained;
  }
  const int min_count = std::min(context_.config.catalog.replica_count, kMinDurableReplicaCount);
  return has_drained_source && undrained_count < min_count &&
         std::ranges::count(live_placement_.SelectOrigins(version.manifest().title_id(), min_count),
                            origin_.name()) > 0;
}

bool ReplicaReconciler::IsSurplus(const pb::VersionRecord& version) const {
  return !follower_.roster().drained_names.contains(origin_.name()) &&
         std::ranges::all_of(SelectAssignedOrigins(version), [&](const std::string& name) {
           return name != origin_.name() && HasIntactReplica(version, name) &&
                  !silent_origins_.contains(name);
         });
}

}  // namespace wavelength
