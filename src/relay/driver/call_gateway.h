#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <unordered_map>
#include <vector>

#include "base/cluster_config.h"
#include "net/admitted_addresses.h"
#include "net/authentication.h"
#include "net/event_loop.h"
#include "net/http_router.h"
#include "net/rpc_connection.h"
#include "protocol/node.pb.h"
#include "protocol/relayed_call.pb.h"
#include "relay/core/call_forwarder.h"

namespace wavelength {

// Drives a CallForwarder: keeps a connection for calls to each controller of the relay's shard, on
// a thread of its own. Calls that arrive during a write share the next one. Thread-safe. It must
// outlive the tasks of ForwardCall.
class CallGateway final : CallForwarderEffects {
 public:
  CallGateway(pb::NodeHello hello, NodeCredentials credentials,
              std::vector<ControllerConfig> controllers);
  ~CallGateway();

  // Returns a controller's response to `request`, or a refusal.
  Task<HttpResponse> ForwardCall(CallClass call_class, ServerRequest& request);
  // The same for a call about an admitted stream that no HTTP server has received. `handler` is
  // called on the gateway's thread.
  using ResponseHandler = std::function<void(const HttpResponse&)>;
  void PostStreamCall(const HttpRequest& request, const std::string& peer_ip,
                      ResponseHandler handler);

  // See CallForwarder::HandleLeaderCommand.
  void HandleLeaderCommand(const ControllerConfig& controller, bool is_unreachable = false);

  // Whether a controller has named `peer_ip` as that of a viewer that this relay serves or backs
  // up.
  bool IsViewerAddress(std::string_view peer_ip) const {
    return viewer_addresses_.Contains(peer_ip);
  }

  int64_t forwarded_call_count() const { return forwarded_call_count_; }
  int64_t shed_call_count() const { return shed_call_count_; }

 private:
  struct PendingCall;

  // Absent once `is_abandoned`, which may be empty, has returned true.
  Task<std::optional<HttpResponse>> ExecuteCall(CallClass call_class, pb::RelayedRequest message,
                                                std::function<bool()> is_abandoned);
  Task<> ExecuteStreamCall(pb::RelayedRequest message, ResponseHandler handler);
  Task<> MaintainConnection(size_t controller_index);
  // Returns whether the controller accepted the connection.
  Task<bool> RunConnection(size_t controller_index, StreamSocket socket);
  Task<> SendClockReadings();
  Status HandleResponse(size_t controller_index, std::string_view data);

  // These require mutex_.
  void CompleteCall(ForwardedCallId id, HttpResponse response);
  void SendCall(size_t controller_index, ForwardedCallId id) override;
  void CancelCall(size_t controller_index, ForwardedCallId id) override;
  void RefuseCall(ForwardedCallId id, const Problem& problem) override;

  const pb::NodeHello hello_;
  const NodeCredentials credentials_;
  const std::vector<ControllerConfig> controllers_;
  std::atomic<int64_t> forwarded_call_count_ = 0;
  std::atomic<int64_t> shed_call_count_ = 0;
  AdmittedAddresses viewer_addresses_;
  std::mutex mutex_;  // Guards the next four members.
  CallForwarder forwarder_{controllers_.size(), *this};
  std::vector<std::shared_ptr<RpcConnection>> connections_{controllers_.size()};  // May be null.
  std::unordered_map<ForwardedCallId, PendingCall*> calls_;
  ForwardedCallId last_id_ = 0;
  EventLoop loop_{"calls"};
};

}  // namespace wavelength
