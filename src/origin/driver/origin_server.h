#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <string_view>
#include <vector>

#include "base/cluster_config.h"
#include "origin/driver/denylist.h"
#include "origin/driver/origin_worker.h"

namespace wavelength {

// A running origin. It serves on threads of its own until it is destroyed.
class OriginServer {
 public:
  // Starts the origin of `cluster` that is called `name`, with its replicas.
  static Result<std::unique_ptr<OriginServer>> Start(const ClusterConfig& cluster,
                                                     std::string_view name);
  static Result<std::unique_ptr<OriginServer>> StartWithTitles(
      const ClusterConfig& cluster, const OriginConfig& config,
      std::unique_ptr<OriginTitles> titles);
  ~OriginServer();

 private:
  OriginServer(const OriginConfig& config, std::unique_ptr<OriginTitles> titles);

  Status StartListeners(const OriginConfig& config);
  // A RevocationCheck.
  bool IsReaderRefused(std::string_view name) const;
  Status AuthorizeRelay(const ReadConnection& connection, const AuthenticatedPeer& peer) const;
  Task<> HandleConnection(StreamSocket socket, AuthenticatedPeer peer);
  void HandleCommand(const CommandHandle& command);
  void UpdateMetrics(MetricRegistry& metrics);

  std::unique_ptr<OriginTitles> titles_;
  MediaLibrary library_;
  LinkPacer pacer_;
  OriginCounters counters_;
  Denylist revoked_nodes_;
  // Of the last leader that has issued tokens. Used only by HandleCommand.
  std::map<uint32_t, uint64_t> issuer_epochs_by_shard_;
  std::atomic<Instant> tokenless_reads_end_time_{Instant::min()};
  std::unique_ptr<DataNode> node_;
  std::vector<std::unique_ptr<OriginWorker>> workers_;
  size_t accepted_count_ = 0;  // Used on the thread of data_server_.
  std::unique_ptr<TcpServer> data_server_;
};

}  // namespace wavelength
