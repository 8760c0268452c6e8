#include "testbed/control_plane/device_connection.h"

#include "net/http_client.h"
#include "net/tcp.h"

namespace wavelength {
namespace {

constexpr Bytes kMaxReplySize = 1_MiB;

std::string FormatDeviceAddress(uint64_t viewer_id) {
  return fmt::format("127.{}.{}.{}", 1 + (viewer_id >> 16) % 254, viewer_id >> 8 & 255,
                     viewer_id & 255);
}

Task<> WaitUntilClosed(std::unique_ptr<HttpConnection> connection) {
  connection->StartTimeout(24h);
  co_await connection->ReadInput();
}

}  // namespace

Task<Result<HttpResponse>> DeviceConnection::SendRequest(const std::string& url,
                                                         const HttpRequest& request,
                                                         Duration timeout) {
  const Executor executor = co_await kCurrentExecutor;
  if (std::exchange(url_, url) != url) AbandonConnection(executor);
  WL_CO_ASSIGN_OR_RETURN(const UrlParts parts, SplitUrl(url));
  Result<HttpResponse> response = co_await ExchangeMessages(parts.address, request, timeout);
  if (!response) connection_.reset();
  co_return response;
}

void DeviceConnection::AbandonConnection(const Executor& executor) {
  if (connection_) SpawnTask(executor, WaitUntilClosed(std::move(connection_)));
}

Task<Result<HttpResponse>> DeviceConnection::ExchangeMessages(const std::string& address,
                                                              const HttpRequest& request,
                                                              Duration timeout) {
  if (!connection_) {
    const Executor executor = co_await kCurrentExecutor;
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
