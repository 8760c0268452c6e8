#include "node/driver/read_protocol.h"

#include <algorithm>

#include "net/async_socket.h"
#include "node/driver/short_text.h"

namespace wavelength {
namespace {

constexpr Duration kHandshakeTimeout = 2s;

}  // namespace

ReadRequestFrame ReadRequestFrame::Encode(const RangeRead& read) {
  const Duration time_to_deadline = std::clamp<Duration>(read.time_to_deadline, -24h, 24h);
  return {.id = read.id,
          .title_version = read.title_version,
          .offset = read.offset.count(),
          .time_to_deadline_ms = static_cast<int32_t>(time_to_deadline / 1ms),
          .size = static_cast<uint32_t>(read.size.count()),
          .rendition = read.rendition};
}

RangeRead ReadRequestFrame::Decode() const {
  return {id, title_version, rendition, Bytes(offset), Bytes(size), time_to_deadline_ms * 1ms};
}

Task<Result<StreamSocket>> ConnectToOrigin(std::string address, NodeCredentials credentials,
                                           std::string relay_name, std::string region,
                                           std::string read_token) {
  const std::string key_path = FormatReadKeyPath(relay_name);
  WL_CO_ASSIGN_OR_RETURN(
      StreamSocket stream,
      co_await ConnectAuthenticated(address, credentials, key_path, kHandshakeTimeout));
  const Executor executor = co_await kCurrentExecutor;
  AsyncSocket socket(executor, std::move(stream));
  const std::string preamble =
      EncodeShortText(relay_name) + EncodeShortText(region) + EncodeShortText(read_token);
  WL_CO_RETURN_IF_ERROR(co_await socket.WriteAll(preamble, ReadClock() + kHandshakeTimeout));
  co_return socket.Release();
}

Task<Result<ReadConnection>> AcceptRelay(StreamSocket stream) {
  const Executor executor = co_await kCurrentExecutor;
  AsyncSocket socket(executor, std::move(stream));
  const Instant deadline = ReadClock() + kHandshakeTimeout;
  ReadConnection connection;
  WL_CO_ASSIGN_OR_RETURN(connection.relay_name, co_await ReceiveShortText(socket, deadline));
  WL_CO_ASSIGN_OR_RETURN(connection.region, co_await ReceiveShortText(socket, deadline));
  WL_CO_ASSIGN_OR_RETURN(connection.read_token, co_await ReceiveShortText(socket, deadline));
  connection.socket = socket.Release();
  co_return connection;
}

}  // namespace wavelength
