#include "node/driver/read_protocol.h"

#include <algorithm>
#include <array>

#include "net/async_socket.h"

namespace wavelength {
namespace {

constexpr char kProtocolVersion = 1;
constexpr size_t kMaxNameLength = 255;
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
                                           std::string relay_name) {
  const std::string key_path = FormatReadKeyPath(relay_name);
  WL_CO_ASSIGN_OR_RETURN(
      StreamSocket stream,
      co_await ConnectAuthenticated(address, credentials, key_path, kHandshakeTimeout));
  const Executor executor = co_await kCurrentExecutor;
  AsyncSocket socket(executor, std::move(stream));
  relay_name.resize(std::min(relay_name.size(), kMaxNameLength));
  const std::string preamble =
      std::string{kProtocolVersion, static_cast<char>(relay_name.size())} + relay_name;
  WL_CO_RETURN_IF_ERROR(co_await socket.WriteAll(preamble, ReadClock() + kHandshakeTimeout));
  co_return socket.Release();
}

Task<Result<ReadConnection>> AcceptRelay(StreamSocket stream) {
  const Executor executor = co_await kCurrentExecutor;
  AsyncSocket socket(executor, std::move(stream));
  const Instant deadline = ReadClock() + kHandshakeTimeout;
  std::array<char, 2> header{};
  WL_CO_RETURN_IF_ERROR(co_await socket.ReadExactly(header, deadline));
  if (header[0] != kProtocolVersion) {
    co_return MakeInvalidArgument("read protocol version {} is not supported", int{header[0]});
  }
  ReadConnection connection;
  connection.relay_name.resize(static_cast<uint8_t>(header[1]));
  WL_CO_RETURN_IF_ERROR(co_await socket.ReadExactly(connection.relay_name, deadline));
  connection.socket = socket.Release();
  co_return connection;
}

}  // namespace wavelength
