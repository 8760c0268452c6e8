#pragma once

#include "replication/replication_context.h"

namespace wavelength {

// An origin's access to the title records, through the CatalogServer of any shard's leader. Every
// method blocks. Not thread-safe.
class CatalogClient {
 public:
  // `context` must outlive this.
  CatalogClient(ReplicationContext& context, std::string origin_name);

  Status RegisterOrigin(const pb::OriginAddress& address);
  Result<pb::CatalogUpdate> ReadUpdate(const pb::CatalogQuery& query);
  // Of different titles, at most TitleStore::kMaxUpdatedRecordCount.
  Status ReportReplicas(std::span<const pb::ReplicaReport> reports);

 private:
  Result<HttpResponse> PostMessage(std::string_view resource, std::string body);

  ReplicationContext& context_;
  const std::string origin_name_;
  size_t controller_index_;  // Modulo the number of controllers.
};

}  // namespace wavelength
