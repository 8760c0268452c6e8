#pragma once

#include <array>

#include "controller/driver/api/api_context.h"
#include "protocol/api_codec.h"

namespace wavelength {

// For a request that may wait, while ServerRequest::IsServerBusy.
Problem MakeBusyServerProblem();

// Executes stream calls on this controller's core, and signs the replies. Thread-safe.
class StreamService {
 public:
  explicit StreamService(const ApiContext& context);

  // Sets the members of `call` that depend on how `request` came here.
  void DescribeRoute(ServerRequest& request, StreamCall& call) const;
  // Completes a kPlay call. Gives `request` an Idempotency-Key if it has none, so that forwarding
  // can repeat it.
  Status PreparePlay(ServerRequest& request, StreamCall& call) const;

  Task<ApiReply> ExecuteCall(StreamCall call) const;
  // Executes the kLocate call of `request`. A probe leaves the stream unchanged. A stock player,
  // which ignores Retry-After, waits here until a relay is ready.
  Task<ApiReply> LocateMedia(ServerRequest& request, StreamCall call) const;

  // Gives the later TLS handshakes of an admitted viewer, or of a forwarding controller, precedence
  // over those of new callers. Call it before `response` is sent.
  void RecordCaller(ServerRequest& request, const StreamCall& call,
                    const HttpResponse& response) const;

 private:
  std::string SignRelayUrl(const StreamReply& stream, uint64_t generation) const;
  Task<ApiReply> WaitForRelay(ServerRequest& request, StreamCall call) const;

  const ApiContext& context_;
  const std::string public_url_;
  std::string path_prefix_;                                            // Of public_url_.
  std::array<prometheus::Histogram*, kCallNames.size()> latencies_{};  // By StreamCallKind.
  prometheus::Counter& shed_counter_;
};

}  // namespace wavelength
