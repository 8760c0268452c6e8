#pragma once

#include <deque>

#include "net/async_event.h"
#include "net/http_client.h"
#include "protocol/api_codec.h"
#include "testbed/control_plane/device_connection.h"

namespace wavelength {

// Sends the stream calls of many viewers to one shard over a bounded number of connections. It
// follows the leader, and repeats a call that got no response. Used on one executor.
class ShardCaller {
 public:
  ShardCaller(std::vector<std::string> urls, int max_connection_count,
              std::shared_ptr<const TlsContext> tls)
      : urls_(std::move(urls)),
        free_connection_count_(max_connection_count),
        client_(std::move(tls)) {}

  // Uses `device` instead of a shared connection, unless it is null.
  Task<Result<ApiReply>> SendCall(const StreamCall& call, const StreamCredentials& credentials,
                                  DeviceConnection* device);

 private:
  Task<Result<ApiReply>> SendUntilAnswered(const HttpRequest& request, DeviceConnection* device,
                                           Duration retry_timeout);

  const std::vector<std::string> urls_;
  size_t url_index_ = 0;
  int free_connection_count_;
  // Calls of admitted viewers go first. A viewer that waited here for kVanishTimeout would be
  // silent for the controller, and lose its stream.
  std::deque<AsyncEvent*> waiting_calls_;
  std::deque<AsyncEvent*> waiting_plays_;
  HttpClient client_;
};

}  // namespace wavelength
