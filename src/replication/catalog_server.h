#pragma once

#include <mutex>

#include "net/cluster_secret.h"
#include "net/http_router.h"
#include "replication/controller_hooks.h"
#include "replication/title_store.h"

namespace wavelength {

// A controller's routes for origins, which have no access to the store. An origin may read the
// title records, register its own address and report its own replicas. Thread-safe. It must outlive
// the server that runs the routes.
class CatalogServer {
 public:
  CatalogServer(TitleStore store, ClusterSecret secret)
      : store_(std::move(store)), secret_(std::move(secret)) {}

  void AddRoutes(HttpRouter& router, ControllerHooks hooks);

 private:
  using Handler = Result<HttpResponse> (CatalogServer::*)(const std::string& origin,
                                                          const std::string& body) const;

  Task<HttpResponse> ServeRequest(Handler handler, ServerRequest& request);
  // On success, the origin is in active_origins_.
  Status AdmitRequest(const ServerRequest& request);

  Result<HttpResponse> RegisterOrigin(const std::string& origin, const std::string& body) const;
  Result<HttpResponse> ReadUpdate(const std::string& origin, const std::string& body) const;
  Result<HttpResponse> RecordReplicas(const std::string& origin, const std::string& body) const;
  // Stores the takedowns and undos in the records of an origin that has missed a restore. The
  // origin repeats a report only until its record is adopted, so this must come first.
  Status RestoreTakedowns(const std::map<std::string, pb::ReplicaReport>& reports) const;

  const TitleStore store_;
  const ClusterSecret secret_;
  ControllerHooks hooks_;
  std::mutex mutex_;
  std::set<std::string> active_origins_;  // Those with a request in progress. Guarded by mutex_.
};

}  // namespace wavelength
