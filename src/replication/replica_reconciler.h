#pragma once

#include <set>
#include <stop_token>

#include "replication/replication_context.h"
#include "replication/title_follower.h"

namespace wavelength {

// Makes one origin's disk and the title records agree: copies the versions that placement assigns
// to it, lists it in the records of those that it holds, and deletes retired and surplus ones after
// the retention time. It never deletes a version that the store does not know, because the store
// may have been lost. Not thread-safe.
class ReplicaReconciler {
 public:
  // `context` must outlive this.
  ReplicaReconciler(ReplicationContext& context, pb::OriginAddress origin);

  // Blocks for the copy of about one title. Returns the delay before the next call.
  Duration RunStep(const std::stop_token& stop);

 private:
  Status PollStore();
  // Each returns whether nothing is left to do.
  bool ReconcileTitle(const pb::TitleRecord& record, const std::stop_token& stop);
  bool CopyIfAssigned(const pb::VersionRecord& version, const std::stop_token& stop);
  bool DeleteAfterRetention(const pb::VersionRecord& version, bool is_current);

  void UpdateOriginLists(pb::TitleRecord& record) const;
  std::vector<std::string> SelectAssignedOrigins(const pb::VersionRecord& version) const;
  // Whether the version is assigned to other origins, which all hold it.
  bool IsSurplus(const pb::VersionRecord& version) const;

  ReplicationContext& context_;
  const pb::OriginAddress origin_;
  TitleFollower follower_;
  Instant next_registration_time_;
  FailureLog failures_;
};

}  // namespace wavelength
