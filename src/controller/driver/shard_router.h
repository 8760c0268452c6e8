#pragma once

#include "controller/driver/leader_directory.h"
#include "net/cluster_secret.h"

namespace wavelength {

// Takes a request to the controller that can answer it. A request is forwarded at most once.
// Thread-safe; the arguments of the constructor must outlive it.
class ShardRouter {
 public:
  ShardRouter(const ClusterConfig& config, const ControllerConfig& self,
              const ClusterSecret& secret, const LeaderDirectory& leaders, HttpClient& client);

  // The address of the client, also if another controller forwarded its request.
  std::string GetClientIp(const ServerRequest& request) const;
  // How long the request has waited at the controller that the client called.
  Duration GetForwardingDelay(ServerRequest& request) const;
  // The round trip between the client and the controller that it called.
  Duration GetClientRoundTrip(ServerRequest& request) const;
  bool IsForwarded(const ServerRequest& request) const {
    return FindForwardedIp(request).has_value();
  }
  // The shards that a request about the whole cluster covers: only this one if it was forwarded.
  std::vector<uint32_t> ListShards(const ServerRequest& request) const;

  // Calls `handler` if this controller leads `shard`, and otherwise forwards the request. Repeats
  // either across a takeover, so the request must be idempotent. A request that `may_wait` in the
  // queue cannot take the last slots for forwarding.
  Task<HttpResponse> RouteToLeader(uint32_t shard, ServerRequest& request,
                                   const HttpHandler& handler, bool may_wait = false);
  // For queries, which any controller of `shard` can answer: prefers the leader, and tries
  // the next controller after a 503.
  Task<HttpResponse> RouteToShard(uint32_t shard, ServerRequest& request,
                                  const HttpHandler& handler);

 private:
  std::optional<std::string_view> FindForwardedIp(const ServerRequest& request) const;
  // Absent if the attempt should be repeated.
  Task<std::optional<HttpResponse>> TryLeader(uint32_t shard, ServerRequest& request,
                                              const HttpHandler& handler, bool may_wait);
  Task<Result<HttpResponse>> ForwardRequest(const ControllerConfig& target, ServerRequest& request,
                                            const HttpCallOptions& options, bool may_wait = false);

  const ClusterConfig& config_;
  const ControllerConfig& self_;
  const LeaderDirectory& leaders_;
  const ClusterSecret& secret_;
  HttpClient& client_;
  std::atomic<int> forwarded_count_ = 0;  // In progress.
};

}  // namespace wavelength
