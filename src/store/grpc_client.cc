#include "store/grpc_client.h"

#include "net/async_socket.h"
#include "net/tcp.h"
#include "store/grpc_session.h"

namespace wavelength {
namespace {

constexpr size_t kInputSize = size_t{64} << 10;

Task<Status> FinishCall(GrpcSession& session, AsyncSocket& socket, Instant deadline,
                        const std::function<bool()>& is_cancelled) {
  const auto input = std::make_unique_for_overwrite<char[]>(kInputSize);
  const std::span buffer(input.get(), kInputSize);
  while (true) {
    const std::string output = session.TakeOutput();
    WL_CO_RETURN_IF_ERROR(co_await socket.WriteAll(output, deadline));
    if (session.is_call_finished()) co_return Status();

    const Instant poll_time = std::min<Instant>(deadline, ReadClock() + kCancellationPollInterval);
    const Result<size_t> size = co_await socket.ReadSome(buffer, poll_time);
    if (size) {
      if (*size == 0) co_return MakePeerClosedError();
      WL_CO_RETURN_IF_ERROR(session.HandleInput({input.get(), *size}));
    } else if (size.error().code != ErrorCode::kTimeout || poll_time == deadline ||
               (is_cancelled && is_cancelled())) {
      co_return size.error();
    }
  }
}

}  // namespace

struct GrpcClient::Connection {
  Connection(StreamSocket connected_socket, const std::string& address)
      : socket(std::move(connected_socket)), session(address, socket.is_encrypted()) {}

  StreamSocket socket;
  GrpcSession session;
};

GrpcClient::GrpcClient(std::string address, const std::shared_ptr<const TlsContext>& tls)
    : address_(std::move(address)), tls_(tls ? tls->CopyForHttp2() : nullptr) {}

GrpcClient::~GrpcClient() = default;

Task<Result<std::string>> GrpcClient::CallMethod(std::string_view path, std::string_view request,
                                                 const HttpCallOptions& options) {
  const Instant deadline = ReadClock() + options.timeout;
  std::unique_ptr<Connection> connection = TakeIdleConnection();
  if (!connection) {
    const Duration timeout = std::min(options.timeout, options.connect_timeout);
    WL_CO_ASSIGN_OR_RETURN(StreamSocket socket, co_await ConnectTcp(address_, tls_, timeout));
    connection = std::make_unique<Connection>(std::move(socket), address_);
  }
  const Executor executor = co_await kCurrentExecutor;
  AsyncSocket socket(executor, std::move(connection->socket));
  GrpcSession& session = connection->session;
  WL_CO_RETURN_IF_ERROR(session.StartCall(path, request));
  WL_CO_RETURN_IF_ERROR(co_await FinishCall(session, socket, deadline, options.is_cancelled));
  Result<std::string> reply = session.TakeReply();
  if (!session.CanStartCall()) co_return reply;

  connection->socket = socket.Release();
  const std::lock_guard lock(mutex_);
  idle_connections_.Add(std::move(connection), ReadClock());
  co_return reply;
}

std::unique_ptr<GrpcClient::Connection> GrpcClient::TakeIdleConnection() {
  const std::lock_guard lock(mutex_);
  idle_connections_.CloseExpired(ReadClock());
  while (std::unique_ptr<Connection> connection =
             idle_connections_.TakeNewest().value_or(nullptr)) {
    if (!connection->socket.HasPeerClosed()) return connection;
  }
  return nullptr;
}

}  // namespace wavelength
