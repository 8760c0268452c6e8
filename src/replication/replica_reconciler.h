#pragma once

#include "replication/catalog_client.h"
#include "replication/publication_log.h"
#include "replication/replica_copier.h"
#include "replication/replication_context.h"
#include "replication/silent_origin_detector.h"
#include "replication/title_follower.h"

namespace wavelength {

// Makes one origin's disk and the title records agree: has the versions that placement assigns to
// it copied and the damaged ones repaired, lists it in the records of those that it holds, and
// deletes retired and surplus ones after the retention time. It never deletes a version that the
// store does not know, because the store may have been lost. Not thread-safe.
class ReplicaReconciler {
 public:
  // The reference arguments must outlive this.
  ReplicaReconciler(ReplicationContext& context, pb::OriginAddress origin, ReplicaCopier& copier,
                    PublicationLog& log);

  // Blocks on a controller. Returns the delay before the next call.
  Duration RunStep();

 private:
  Status PollStore();
  void UpdatePlacements();
  // Each returns whether nothing is left to do.
  bool ReconcileTitle(const pb::TitleRecord& record);
  bool ReconcileVersion(const pb::VersionRecord& version, bool is_current);
  bool DeleteAfterRetention(const pb::VersionRecord& version, bool is_current);

  // Cancels the copies of retired versions that have left `record`.
  void CancelObsoleteCopies(const pb::TitleRecord& record);
  void QueueReport(const pb::ReplicaReport& report);
  void SendReports();
  // What this origin knows better than the store.
  pb::ReplicaReport MakeReport(const pb::TitleRecord& record) const;
  std::vector<std::string> SelectAssignedOrigins(const pb::VersionRecord& version) const;
  // Whether this origin is assigned the version, or is the next one for a version that silent
  // origins have left with too few copies.
  bool ShouldHold(const pb::VersionRecord& version) const;
  // Whether a drain leaves the retired version with too few copies for a stream and its backup, and
  // this origin ranks first or second for it.
  bool ShouldCopyRetiredVersion(const pb::VersionRecord& version) const;
  // Whether the version is assigned to other origins, which all answer and have it intact. A
  // drained origin keeps its replicas, because the drain may be undone.
  bool IsSurplus(const pb::VersionRecord& version) const;

  ReplicationContext& context_;
  const pb::OriginAddress origin_;
  ReplicaCopier& copier_;
  PublicationLog& log_;
  CatalogClient catalog_;
  TitleFollower follower_;
  SilentOriginDetector monitor_;
  std::set<std::string> silent_origins_;
  ReplicaPlacement placement_;
  ReplicaPlacement live_placement_;  // Without the silent origins.
  // The title ID and version of each copy that was requested for a retired version.
  std::set<std::pair<std::string, uint64_t>> retired_copies_;
  std::vector<pb::ReplicaReport> queued_reports_;
  Instant next_poll_time_;
  Instant next_registration_time_;
  FailureLog failures_;
};

}  // namespace wavelength
