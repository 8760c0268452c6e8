#pragma once

#include "net/http_router.h"
#include "replication/registry_updater.h"

namespace wavelength {

// A controller's routes that change the title records; see docs/replication.md. Thread-safe. It and
// its arguments must outlive the server that runs the routes.
class PublicationServer {
 public:
  PublicationServer(ReplicationContext& context, RegistryUpdater& updater)
      : context_(context), updater_(updater) {}

  void AddRoutes(HttpRouter& router);

 private:
  Result<HttpResponse> GetUploadPlan(const ServerRequest& request);
  Result<HttpResponse> PublishVersion(const ServerRequest& request);
  Result<HttpResponse> RemovePublication(const ServerRequest& request);
  Result<HttpResponse> RefreshRegistry(const ServerRequest& request);
  Result<HttpResponse> GetBackup(const ServerRequest& request);
  Result<HttpResponse> RestoreTitles(const ServerRequest& request);

  Result<OriginAddressMap> ListOrigins() const;
  // Returns once every reachable controller has applied the changes made so far.
  void RefreshControllers();

  ReplicationContext& context_;
  RegistryUpdater& updater_;
};

}  // namespace wavelength
