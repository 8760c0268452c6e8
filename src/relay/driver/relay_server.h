#pragma once

#include <memory>
#include <string_view>
#include <vector>

#include "base/cluster_config.h"
#include "node/core/link_pacer.h"
#include "protocol/tokens.h"
#include "relay/driver/call_gateway.h"
#include "relay/driver/heartbeat_verifier.h"
#include "relay/driver/relay_worker.h"
#include "relay/driver/retired_key_file.h"
#include "relay/driver/segment_http.h"
#include "territory/territory_map.h"

namespace wavelength {

// A running relay. It serves on threads of its own until it is destroyed.
class RelayServer {
 public:
  // Starts the relay of `cluster` that is called `name`.
  static Result<std::unique_ptr<RelayServer>> Start(const ClusterConfig& cluster,
                                                    std::string_view name);
  ~RelayServer();

 private:
  RelayServer(const RelayConfig& config, double byte_scale);

  Status CreateNode(const ClusterConfig& cluster, const RelayConfig& config);
  Status StartWorkers(const RelayConfig& config);
  Status StartNode(const std::filesystem::path& data_directory);
  void HandleCommand(const CommandHandle& command);
  Task<HttpResponse> HandleMediaRequest(ServerRequest& request);
  Task<HttpResponse> ServeSegment(ServerRequest& request, const MediaToken& token, Instant now);
  Task<HttpResponse> HandleViewerCall(const ViewerRoute& route, ServerRequest& request);
  void HandleMediaStop(const HttpRequest& request,
                       const std::shared_ptr<ViewerConnection>& connection);
  // Takes the connection of `request`. The response also has `call_fields`. With a `loan`, the
  // connection is persistent.
  void ServeMedia(ServerRequest& request, const MediaRequest& media_request,
                  HttpHeaders call_fields = {}, std::shared_ptr<SocketLoan> loan = nullptr,
                  std::optional<CmafVideoBody::Options> cmaf = {});
  Signer GetSigner() const;
  // The refusal of a request from outside the territory of its token.
  std::optional<HttpResponse> CheckTerritory(const ServerRequest& request,
                                             const MediaToken& token) const;
  void UpdateMetrics(MetricRegistry& metrics);

  const Bytes filler_size_;
  LinkPacer filler_pacer_;
  std::string key_path_;
  RelayResources resources_;
  PoolMemory memory_;
  ReloadableTerritoryMap territories_;
  HeartbeatVerifier heartbeat_verifier_;
  std::shared_ptr<RetiredKeyFile> retired_keys_;
  const std::shared_ptr<AudioSegmentStore> audio_store_ = std::make_shared<AudioSegmentStore>();
  SegmentRoutes segment_routes_;
  std::unique_ptr<DataNode> node_;
  std::unique_ptr<CallGateway> gateway_;
  std::unique_ptr<SegmentRedirector> segment_redirector_;
  std::vector<std::unique_ptr<RelayWorker>> workers_;
};

}  // namespace wavelength
