#include "testbed/control_plane/shard_caller.h"

#include "client/core/retry_backoff.h"
#include "protocol/header_names.h"

namespace wavelength {
namespace {

constexpr Duration kCallTimeout = 10s;
constexpr Duration kDevicePlayRetryTimeout = 3s;  // As in ClientCore.
constexpr Duration kRetryDelay = 10ms;

}  // namespace

Task<Result<ApiReply>> ShardCaller::SendCall(const StreamCall& call,
                                             const StreamCredentials& credentials,
                                             DeviceConnection* device) {
  const HttpRequest request = EncodeStreamCall(call, credentials);
  if (device) {
    const Duration retry_timeout =
        call.kind == StreamCallKind::kPlay ? kDevicePlayRetryTimeout : kCallTimeout;
    co_return co_await SendUntilAnswered(request, device, retry_timeout);
  }
  if (free_connection_count_-- <= 0) {
    AsyncEvent connection_freed;
    (call.kind == StreamCallKind::kPlay ? waiting_plays_ : waiting_calls_)
        .push_back(&connection_freed);
    co_await connection_freed.WaitIndefinitely();
  }
  Result<ApiReply> reply = co_await SendUntilAnswered(request, nullptr, kCallTimeout);
  if (++free_connection_count_ <= 0) {
    std::deque<AsyncEvent*>& waiters = waiting_calls_.empty() ? waiting_plays_ : waiting_calls_;
    waiters.front()->Notify();
    waiters.pop_front();
  }
  co_return reply;
}

Task<Result<ApiReply>> ShardCaller::SendUntilAnswered(const HttpRequest& request,
                                                      DeviceConnection* device,
                                                      Duration retry_timeout) {
  const Instant deadline = ReadClock() + retry_timeout;
  const HttpCallOptions options{.timeout = kCallTimeout};
  size_t index = url_index_;
  for (size_t failure_count = 0;;) {
    Result<HttpResponse> response;
    if (device) {
      response = co_await device->SendRequest(urls_[index], request, kCallTimeout);
    } else {
      response = co_await client_.Send(urls_[index], request, options);
    }
    if (response) {
      const auto leader = std::ranges::find(urls_, response->headers.Get(kLeaderHeader));
      if (leader != urls_.end()) {
        url_index_ = leader - urls_.begin();
      } else if (response->status != 503) {
        url_index_ = index;
      }
      // The first attempt may have stopped the stream.
      if (failure_count > 0 && request.method == "DELETE" && response->status == 404)
        co_return ApiReply();
      co_return DecodeStreamReply(*response);
    }
    if (ReadClock() >= deadline) co_return response.error();
    index = (index + 1) % urls_.size();
    ++failure_count;
    co_await SleepFor(device ? ComputeRetryDelay(failure_count) : kRetryDelay);
  }
}

}  // namespace wavelength
