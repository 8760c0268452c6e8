#pragma once

#include "net/http_router.h"
#include "replication/controller_hooks.h"
#include "replication/registry_updater.h"

namespace wavelength {

// A controller's routes that change the title records; see docs/replication.md. Thread-safe. It and
// its arguments must outlive the server that runs the routes.
class PublicationServer {
 public:
  PublicationServer(ReplicationContext& context, TitleStore store, RegistryUpdater& updater)
      : context_(context), store_(std::move(store)), updater_(updater) {}

  void AddRoutes(HttpRouter& router, ControllerHooks hooks);

  // Changes the title's record as a new revision. Blocks.
  Status MarkTakedown(const std::string& title_id, bool is_taken_down);
  // ControllerTitles documents these.
  Status SendTakedown(const std::string& title_id, bool is_taken_down);
  Status SendRevocations(const pb::Revocations& revocations, Duration timeout);

 private:
  using RecordChange = std::function<Status(pb::TitleRecord&)>;

  Result<HttpResponse> AdvanceFence(const ServerRequest& request);
  Result<HttpResponse> GetPublication(const ServerRequest& request);
  Result<HttpResponse> CheckRights(const ServerRequest& request);
  Result<HttpResponse> GetUploadPlan(const ServerRequest& request);
  Result<HttpResponse> PublishVersion(const ServerRequest& request);
  Result<HttpResponse> ConfirmPublication(const ServerRequest& request);
  Result<HttpResponse> RecordSource(const ServerRequest& request);
  Result<HttpResponse> ChangeLabel(const ServerRequest& request);
  Result<HttpResponse> RemovePublication(const ServerRequest& request);
  Result<HttpResponse> RefreshRegistry(const ServerRequest& request);
  Result<HttpResponse> GetBackup(const ServerRequest& request);
  Task<Result<HttpResponse>> ReceiveBackup(ServerRequest& request);
  Result<HttpResponse> RestoreTitles(const ServerRequest& request,
                                     const std::filesystem::path& backup_path);

  // Refuses an empty window, and a territory that the configuration lacks.
  Status ValidateRights(const pb::TitleRights& rights) const;
  Result<OriginRoster> ReadRoster() const;
  // Adds the configured origins to `registered`, and omits the revoked ones.
  OriginRoster SelectTrustedOrigins(const OriginRoster& registered) const;
  // An origin can take an upload before it has reached a leader. Unless it is registered, the
  // report of another origin would erase it from the record.
  Status RegisterHolders(const pb::VersionRecord& version, const OriginRoster& trusted) const;
  // A drain or a revocation does not lower it.
  int GetMinReplicaCount(const OriginRoster& roster) const;
  // Includes drained origins, last, only if the others are too few for that count.
  std::vector<std::string> RankUploadOrigins(OriginRoster roster,
                                             const std::string& title_id) const;
  // Asks the origins. Fails if too few of them answer for an upload to succeed.
  Result<bool> HasDurableReplicas(const pb::VersionRecord& version) const;
  // Refuses a version whose origins were drained or revoked during its upload.
  Status CheckHolders(const pb::VersionRecord& version) const;
  // Whether `record`, its confirmation and the fence are as the sender of `request` has read them,
  // if it states that.
  Result<bool> MatchesPrecondition(const ServerRequest& request,
                                   const pb::TitleRecord& record) const;
  // Applies `change` to the record of the request's title as a new revision, unless it fails or the
  // precondition does not hold. Returns once the shards' leaders and the title's reachable origins
  // have the record.
  Result<HttpResponse> ChangePublication(const ServerRequest& request, const RecordChange& change,
                                         std::string_view log_message);
  // So that the change survives the loss of the store. Fails unless an origin has the record.
  Status LogOnOrigins(const pb::TitleRecord& record);

  ReplicationContext& context_;
  const TitleStore store_;
  RegistryUpdater& updater_;
  ControllerHooks hooks_;
};

}  // namespace wavelength
