#include "testbed/control_plane/device_connection.h"

#include <unistd.h>

#include "net/http_client.h"
#include "net/tcp.h"
#include "net/tcp_socket.h"

namespace wavelength {
namespace {

constexpr Bytes kMaxReplySize = 1_MiB;
// More than one, because other threads take the freed descriptors too.
constexpr int64_t kReleaseCount = 16;

std::string FormatDeviceAddress(uint64_t viewer_id) {
  return fmt::format("127.{}.{}.{}", 1 + (viewer_id >> 16) % 254, viewer_id >> 8 & 255,
                     viewer_id & 255);
}

}  // namespace

Task<Result<HttpResponse>> DeviceConnection::SendRequest(const std::string& url,
                                                         const HttpRequest& request,
                                                         Duration timeout) {
  if (std::exchange(url_, url) != url) AbandonConnection();
  WL_CO_ASSIGN_OR_RETURN(const UrlParts parts, SplitUrl(url));
  Result<HttpResponse> response = co_await ExchangeMessages(parts.address, request, timeout);
  if (!response) connection_.reset();
  co_return response;
}

void DeviceConnection::AbandonConnection() {
  if (const auto connection = std::move(connection_)) {
    abandoned_sockets_.push_back(connection->socket().Release());
  }
}

// Real devices do not share a descriptor limit, so a connection must not fail for this process's.
void DeviceConnection::ReleaseDescriptors() {
  auto& sockets = abandoned_sockets_;
  while (!sockets.empty() && sockets.front().HasPeerClosed()) sockets.pop_front();
  if (sockets.empty()) return;
  const FileDescriptor next_descriptor(dup(sockets.front().descriptor()));
  if (next_descriptor && !ExceedsDescriptorShare(next_descriptor, kIdleDescriptorShare)) return;
  sockets.erase(sockets.begin(), sockets.begin() + std::min(kReleaseCount, std::ssize(sockets)));
}

Task<Result<HttpResponse>> DeviceConnection::ExchangeMessages(const std::string& address,
                                                              const HttpRequest& request,
                                                              Duration timeout) {
  if (!connection_) {
    const Executor executor = co_await kCurrentExecutor;
    ReleaseDescriptors();
    const std::string source_ip = FormatDeviceAddress(viewer_id_);
    WL_CO_ASSIGN_OR_RETURN(StreamSocket socket,
                           co_await ConnectTcp(address, tls_, timeout, source_ip));
    connection_ = std::make_unique<HttpConnection>(executor, std::move(socket));
  }
  connection_->StartTimeout(timeout);
  const std::string text = FormatRequestHeader(request, address) + request.body;
  WL_CO_RETURN_IF_ERROR(co_await connection_->Write(text, std::nullopt));
  WL_CO_ASSIGN_OR_RETURN(HttpHead head,
                         co_await connection_->ReadHead(HttpParser::Kind::kResponse));
  HttpResponse response = MakeEmptyResponse(head.status);
  response.headers = std::move(head.headers);
  WL_CO_RETURN_IF_ERROR(co_await connection_->ReadBody(response.body, kMaxReplySize));
  co_return response;
}

}  // namespace wavelength
