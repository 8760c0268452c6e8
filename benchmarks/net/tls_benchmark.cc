// The CPU time of StreamSocket's TLS on loopback TCP, kernel included. One thread runs both ends.

#include <benchmark/benchmark.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <cstdlib>

#include "base/check.h"
#include "base/file.h"
#include "net/stream_socket.h"

namespace wavelength {
namespace {

std::shared_ptr<const TlsContext> CreateContext() {
  const TemporaryDirectory directory = TemporaryDirectory::Create().value();
  const std::string certificate = directory.path() / "certificate.pem";
  const std::string key = directory.path() / "key.pem";
  const std::string command = fmt::format(
      "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -subj /CN=test "
      "-addext subjectAltName=IP:127.0.0.1 -out '{}' -keyout '{}' 2>/dev/null",
      certificate, key);
  WL_CHECK(std::system(command.c_str()) == 0);
  return TlsContext::Load(certificate, certificate, key).value();
}

// Adds the duration of `operation`, which does not block, to `total_seconds`.
auto MeasureOperation(double& total_seconds, const auto& operation) {
  const auto start = std::chrono::steady_clock::now();
  const auto result = operation();
  total_seconds += std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count();
  return result;
}

struct Connection {
  explicit Connection(bool allows_takeover) {
    static const std::shared_ptr<const TlsContext> context = CreateContext();
    const FileDescriptor listener(socket(AF_INET, SOCK_STREAM, 0));
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    auto* generic_address = reinterpret_cast<sockaddr*>(&address);
    socklen_t size = sizeof address;
    WL_CHECK(bind(listener.get(), generic_address, size) == 0 && listen(listener.get(), 1) == 0);
    getsockname(listener.get(), generic_address, &size);
    client = StreamSocket(FileDescriptor(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0)));
    WL_CHECK(connect(client.descriptor(), generic_address, size) == 0 || errno == EINPROGRESS);
    server = StreamSocket(FileDescriptor(accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK)));
    for (const int descriptor : {client.descriptor(), server.descriptor()}) {
      const int is_enabled = 1;
      setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &is_enabled, sizeof is_enabled);
    }
    client.StartTls(context->CreateClientSession("127.0.0.1"), {allows_takeover});
    server.StartTls(context->CreateServerSession(), {allows_takeover});
    for (IoStatus status = IoStatus::kWantRead; status != IoStatus::kOk;) {
      MeasureOperation(client_seconds, [&] { return client.ContinueHandshake(); });
      status = MeasureOperation(server_seconds, [&] { return server.ContinueHandshake(); });
      WL_CHECK(!IsConnectionLost(status));
    }
  }

  StreamSocket client;
  StreamSocket server;
  // Of the handshake.
  double client_seconds = 0;
  double server_seconds = 0;
};

void MeasureHandshakes(benchmark::State& state) {
  double client_seconds = 0;
  double server_seconds = 0;
  while (state.KeepRunning()) {
    const Connection connection(state.range(0) != 0);
    SetResetOnClose(connection.server.descriptor(), true);
    client_seconds += connection.client_seconds;
    server_seconds += connection.server_seconds;
  }
  state.counters["client_us"] = {client_seconds * 1e6, benchmark::Counter::kAvgIterations};
  state.counters["server_us"] = {server_seconds * 1e6, benchmark::Counter::kAvgIterations};
}

void MeasureTransfers(benchmark::State& state) {
  Connection connection(state.range(0) != 0);
  const std::string payload(state.range(1), 'x');
  std::string received(payload.size(), '\0');
  double write_seconds = 0;
  double read_seconds = 0;
  while (state.KeepRunning()) {
    std::string_view unwritten = payload;
    for (std::span<char> unread = received; !unread.empty();) {
      unwritten.remove_prefix(
          MeasureOperation(write_seconds, [&] { return connection.server.Write(unwritten); }).size);
      const IoResult result =
          MeasureOperation(read_seconds, [&] { return connection.client.Read(unread); });
      WL_CHECK(!IsConnectionLost(result.status));
      unread = unread.subspan(result.size);
    }
  }
  WL_CHECK(received == payload);
  const double gigabytes = static_cast<double>(state.iterations() * state.range(1)) / 1e9;
  state.counters["write_s_per_GB"] = {write_seconds / gigabytes, benchmark::Counter::kAvgThreads};
  state.counters["read_s_per_GB"] = {read_seconds / gigabytes, benchmark::Counter::kAvgThreads};
}

BENCHMARK(MeasureHandshakes)->ArgName("takeover")->DenseRange(0, 1);
BENCHMARK(MeasureTransfers)
    ->ArgNames({"takeover", "size"})
    ->ArgsProduct({{0, 1}, {400, 64 << 10, 256 << 10}})
    ->Threads(1)
    ->Threads(8);

}  // namespace
}  // namespace wavelength

BENCHMARK_MAIN();
