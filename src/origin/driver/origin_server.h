#pragma once

#include <memory>
#include <string_view>
#include <vector>

#include "base/cluster_config.h"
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
  OriginServer(const OriginConfig& config, double byte_scale, std::unique_ptr<OriginTitles> titles);

  Status StartListeners(const OriginConfig& config);
  Status AuthorizeRelay(const ReadConnection& connection, const AuthenticatedPeer& peer) const;
  Task<> HandleConnection(StreamSocket socket, AuthenticatedPeer peer);
  void HandleCommand(const CommandHandle& command);
  void UpdateMetrics(MetricRegistry& metrics);

  OriginDisk disk_;
  std::unique_ptr<OriginTitles> titles_;
  MediaLibrary library_;
  LinkPacer pacer_;
  OriginCounters counters_;
  std::unique_ptr<DataNode> node_;
  std::vector<std::unique_ptr<OriginWorker>> workers_;
  size_t accepted_count_ = 0;  // Used on the thread of data_server_.
  std::unique_ptr<TcpServer> data_server_;
};

}  // namespace wavelength
