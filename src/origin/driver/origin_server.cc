#include "origin/driver/origin_server.h"

#include <spdlog/spdlog.h>

#include "capacity/link_rates.h"
#include "net/node_settings.h"

namespace wavelength {

Result<std::unique_ptr<OriginServer>> OriginServer::Start(const ClusterConfig& cluster,
                                                          std::string_view name) {
  WL_ASSIGN_OR_RETURN(const OriginConfig* config, FindConfigEntry(cluster.origins, "origin", name));
  WL_ASSIGN_OR_RETURN(auto titles, OriginTitles::Start(cluster, *config));
  return StartWithTitles(cluster, *config, std::move(titles));
}

Result<std::unique_ptr<OriginServer>> OriginServer::StartWithTitles(
    const ClusterConfig& cluster, const OriginConfig& config,
    std::unique_ptr<OriginTitles> titles) {
  std::unique_ptr<OriginServer> server(
      new OriginServer(config, cluster.byte_scale, std::move(titles)));
  DataNodeOptions options{.egress_pacer = &server->pacer_};
  options.hello.set_role(pb::ROLE_ORIGIN);
  options.hello.set_data_address(config.FormatAddress(config.data_port));
  WL_ASSIGN_OR_RETURN(server->node_, DataNode::Create(cluster, config, options));
  OriginDisk::Callbacks callbacks;
  if (cluster.measure_capacity) {
    callbacks = {std::bind_front(&OriginTitles::DrawMediaFile, server->titles_.get()),
                 std::bind_front(&DataNode::SetDiskCapacity, server->node_.get())};
  }
  WL_RETURN_IF_ERROR(server->disk_.Start(std::move(callbacks)));
  server->titles_->SetRangeLoader(std::bind_front(&OriginDisk::LoadInBackground, &server->disk_));
  for (int i = 0; i < config.worker_count; ++i) {
    server->workers_.push_back(std::make_unique<OriginWorker>(
        *server->node_, server->library_, server->disk_, server->pacer_, server->counters_));
  }
  WL_RETURN_IF_ERROR(server->StartListeners(config));
  return server;
}

OriginServer::OriginServer(const OriginConfig& config, double byte_scale,
                           std::unique_ptr<OriginTitles> titles)
    : disk_(ConvertWireRateToGoodput(config.egress), byte_scale),
      titles_(std::move(titles)),
      library_(*titles_),
      pacer_(ConvertWireRateToGoodput(config.egress)) {}

OriginServer::~OriginServer() {
  disk_.Stop();
  // HandleCommand uses workers_, which are destroyed before node_.
  if (node_) node_->Stop();
}

Status OriginServer::StartListeners(const OriginConfig& config) {
  WL_ASSIGN_OR_RETURN(
      data_server_,
      StartAuthenticatedServer(MakeListenOptions(config, config.data_port, node_->credentials()),
                               node_->credentials().cluster_secret, kReadKeyPath,
                               std::bind_front(&OriginServer::HandleConnection, this)));
  HttpRouter router;
  titles_->AddRoutes(
      router, std::bind_front(&Denylist::Contains, &node_->peer_authorizer().revoked_nodes()));
  return node_->Start(std::move(router), std::bind_front(&OriginServer::UpdateMetrics, this),
                      std::bind_front(&OriginServer::HandleCommand, this));
}

// An origin keeps no stream state, so a command tells it only the demand, the revocations and the
// takedowns.
void OriginServer::HandleCommand(const CommandHandle& command) {
  titles_->SetUnreservedEgress(node_->GetUnreservedEgress());
  if (!command->has_revoked_nodes()) return;
  library_.taken_down_titles().SetNames(command->shard(), command->taken_down_title_ids());
  for (const auto& worker : workers_)
    worker->CloseRevokedConnections(node_->peer_authorizer().revoked_nodes());
}

Status OriginServer::AuthorizeRelay(const ReadConnection& connection,
                                    const AuthenticatedPeer& peer) const {
  if (!peer.HasKey(FormatReadKeyPath(connection.relay_name)))
    return MakeError(ErrorCode::kPermissionDenied, "it has the key of another relay");
  // Every origin can derive that key, also a revoked one. A flat secret yields every token too.
  if (peer.key_path && VerifyReadToken(node_->credentials().cluster_secret, node_->name(),
                                       connection.read_token) != connection.relay_name) {
    return MakeError(ErrorCode::kPermissionDenied, "it lacks the read token of its name");
  }
  return {};
}

Task<> OriginServer::HandleConnection(StreamSocket socket, AuthenticatedPeer peer) {
  Result<ReadConnection> connection = co_await AcceptRelay(std::move(socket));
  if (const Status status = connection ? AuthorizeRelay(*connection, peer) : connection.error();
      !status) {
    spdlog::warn("refused the relay at {}: {}", peer.ip, status.error().message);
    co_return;
  }
  workers_[accepted_count_++ % workers_.size()]->PostConnection(
      std::move(*connection), node_->peer_authorizer().revoked_nodes());
}

void OriginServer::UpdateMetrics(MetricRegistry& metrics) {
  SetCounter(metrics, "origin_sent_bytes_total", "Media bytes sent", counters_.sent_byte_count);
  SetCounter(metrics, "origin_reads_total", "Range reads served", counters_.read_count);
  SetCounter(metrics, "origin_disk_reads_total", "Range reads that waited for the disk",
             counters_.disk_read_count);
  SetCounter(metrics, "origin_unavailable_reads_total", "Range reads that could not be served",
             counters_.unavailable_read_count);

  const ReplicaStatistics replicas = titles_->GetStatistics();
  const auto set_gauge = [&](const char* name, const char* help, int64_t value) {
    metrics.GetGauge(name, help).Set(static_cast<double>(value));
  };
  set_gauge("origin_replicas", "Title versions on the disk", replicas.replica_count);
  set_gauge("origin_damaged_replicas", "Replicas that await their repair",
            replicas.damaged_replica_count);
  set_gauge("origin_unverified_files", "Media files that have no block checksums yet",
            replicas.unverified_file_count);
  set_gauge("origin_pending_copies", "Replicas to copy or repair", replicas.pending_copy_count);
  SetCounter(metrics, "origin_damaged_files_total", "Files found damaged, truncated or missing",
             replicas.damaged_file_count);
  SetCounter(metrics, "origin_repairs_total", "Replicas repaired", replicas.repair_count);
  SetCounter(metrics, "origin_scrubbed_bytes_total", "Bytes verified in the background",
             replicas.scrubbed_byte_count);
}

}  // namespace wavelength
