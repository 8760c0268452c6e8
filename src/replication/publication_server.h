#pragma once

#include "net/http_router.h"
#include "replication/registry_updater.h"
#include "replication/title_record.h"

namespace wavelength {

// A controller's routes that change the title records; see docs/replication.md. Thread-safe. It and
// its arguments must outlive the server that runs the routes.
class PublicationServer {
 public:
  PublicationServer(ReplicationContext& context, RegistryUpdater& updater)
      : context_(context), updater_(updater) {}

  void AddRoutes(HttpRouter& router, PublicationListener listener);

  // Changes the title's record as a new revision. Blocks.
  Status MarkTakedown(const std::string& title_id, bool is_taken_down);

 private:
  Result<HttpResponse> GetUploadPlan(const ServerRequest& request);
  Result<HttpResponse> PublishVersion(const ServerRequest& request);
  Result<HttpResponse> ChangeLabel(const ServerRequest& request);
  Result<HttpResponse> RemovePublication(const ServerRequest& request);
  Result<HttpResponse> RefreshRegistry(const ServerRequest& request);
  Result<HttpResponse> GetBackup(const ServerRequest& request);
  Task<Result<HttpResponse>> ReceiveBackup(ServerRequest& request);
  Result<HttpResponse> RestoreTitles(const std::filesystem::path& backup_path);

  Result<OriginRoster> ReadRoster() const;
  // Applies `modify` to the title's record as a new revision, unless it fails and changes nothing.
  // Returns once the reachable controllers and the title's reachable origins have the record.
  Status ChangePublication(const std::string& title_id,
                           const std::function<Status(pb::TitleRecord&)>& modify);
  // So that the change survives the loss of the store.
  void LogOnOrigins(const pb::TitleRecord& record);
  // Returns once every reachable controller has applied the changes made so far.
  void RefreshControllers();

  ReplicationContext& context_;
  RegistryUpdater& updater_;
  PublicationListener listener_;
};

}  // namespace wavelength
