#include "replication/replica_reconciler.h"

#include <spdlog/spdlog.h>

#include "base/number_text.h"
#include "base/quoted_text.h"
#include "replication/placement.h"
#include "replication/title_manifest.h"

namespace wavelength {
namespace {

constexpr Duration kPollInterval = 500ms;
constexpr Duration kRegistrationInterval = 1min;

std::string DescribeVersion(const pb::TitleManifest& manifest) {
  return fmt::format("version {} of title {}", FormatHexWord(manifest.version()),
                     QuoteText(manifest.title_id()));
}

}  // namespace

ReplicaReconciler::ReplicaReconciler(ReplicationContext& context, pb::OriginAddress origin)
    : context_(context), origin_(std::move(origin)), follower_(context.store) {}

Duration ReplicaReconciler::RunStep(const std::stop_token& stop) {
  // Records that may be stale justify no deletion.
  if (!failures_.CheckStatus(PollStore(), "read the title records")) return kPollInterval;
  follower_.ProcessQueue(
      [&](const pb::TitleRecord& record) { return ReconcileTitle(record, stop); });
  return follower_.has_queued_records() ? 0ms : kPollInterval;
}

Status ReplicaReconciler::PollStore() {
  if (ReadClock() >= next_registration_time_ || !follower_.origins().contains(origin_.name())) {
    WL_RETURN_IF_ERROR(context_.store.RegisterOrigin(origin_));
    next_registration_time_ = ReadClock() + kRegistrationInterval;
    context_.directory.RemoveStaleIncomingFiles();
  }
  WL_RETURN_IF_ERROR(follower_.PollStore());
  if (follower_.origins().contains(origin_.name())) return {};
  return MakeError(ErrorCode::kUnavailable, "this origin's registration has expired");
}

bool ReplicaReconciler::ReconcileTitle(const pb::TitleRecord& record, const std::stop_token& stop) {
  pb::TitleRecord updated = record;
  UpdateOriginLists(updated);
  if (updated.SerializeAsString() != record.SerializeAsString()) {
    // The copy follows later, so that controllers first stop planning with missing replicas.
    failures_.CheckStatus(
        context_.store.UpdateRecord(record.title_id(),
                                    std::bind_front(&ReplicaReconciler::UpdateOriginLists, this)),
        "update a title record");
    return false;
  }
  bool is_settled = true;
  for (const pb::VersionRecord& version : record.versions()) {
    const bool is_current = version.manifest().version() == record.current_version();
    if (!context_.directory.FindTitle(version.manifest().version())) {
      is_settled &= !is_current || CopyIfAssigned(version, stop);
    } else if (is_current && !IsSurplus(version)) {
      context_.directory.CancelExpiry(version.manifest().version());
    } else {
      is_settled &= DeleteAfterRetention(version, is_current);
    }
  }
  return is_settled;
}

bool ReplicaReconciler::CopyIfAssigned(const pb::VersionRecord& version,
                                       const std::stop_token& stop) {
  if (std::ranges::count(SelectAssignedOrigins(version), origin_.name()) == 0) return true;
  if (follower_.has_queued_records()) return false;  // Their updates take far less time.
  const std::string description = DescribeVersion(version.manifest());
  if (failures_.CheckStatus(
          context_.client.DownloadVersion(version, follower_.origins(), context_.directory, stop),
          "copy " + description)) {
    spdlog::info("Copied {}", description);
  }
  return false;  // The record does not list this origin yet.
}

bool ReplicaReconciler::DeleteAfterRetention(const pb::VersionRecord& version, bool is_current) {
  const pb::TitleManifest& manifest = version.manifest();
  const Instant expiry = ReadClock() + context_.config.catalog.retention;
  if (!context_.directory.ScheduleExpiry(manifest.version(), expiry)) return false;
  // A record may list an origin that has just lost its disk.
  const auto confirms_replica = [&](const std::string& name) {
    return context_.client.HasReplica(follower_.origins().at(name).internal_url(), manifest);
  };
  if (is_current && !std::ranges::all_of(SelectAssignedOrigins(version), confirms_replica))
    return false;
  spdlog::info("Deleting {} {}", is_current ? "surplus" : "retired", DescribeVersion(manifest));
  failures_.CheckStatus(context_.directory.RemoveIfExpired(manifest.version()), "delete a replica");
  return false;  // The record may still list this origin.
}

void ReplicaReconciler::UpdateOriginLists(pb::TitleRecord& record) const {
  auto& versions = *record.mutable_versions();
  for (auto version = versions.begin(); version != versions.end();) {
    const bool is_current = version->manifest().version() == record.current_version();
    std::set<std::string> holders(version->origins().begin(), version->origins().end());
    holders.erase(origin_.name());
    if (context_.directory.FindTitle(version->manifest().version()) &&
        !(is_current && IsSurplus(*version))) {
      std::erase_if(holders, [&](const auto& name) { return !follower_.origins().contains(name); });
      holders.insert(origin_.name());
    }
    version->mutable_origins()->Assign(holders.begin(), holders.end());
    version = holders.empty() && !is_current ? versions.erase(version) : version + 1;
  }
}

std::vector<std::string> ReplicaReconciler::SelectAssignedOrigins(
    const pb::VersionRecord& version) const {
  return SelectReplicaOrigins(version.manifest().title_id(), ListOriginNames(follower_.origins()),
                              context_.config.catalog.replica_count);
}

bool ReplicaReconciler::IsSurplus(const pb::VersionRecord& version) const {
  return std::ranges::all_of(SelectAssignedOrigins(version), [&](const std::string& name) {
    return name != origin_.name() && std::ranges::count(version.origins(), name) > 0;
  });
}

}  // namespace wavelength
