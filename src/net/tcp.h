#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/result.h"
#include "net/stream_socket.h"
#include "net/task.h"
#include "protocol/tokens.h"

// Addresses are "host:port", with an IPv6 host in brackets. All sockets have TCP_NODELAY.
namespace wavelength {

class ConnectionSlot;

// Sets the congestion control to BBR, in its startup phase. Logs one warning if the system lacks
// it.
bool StartBbr(int descriptor);
// The same, also for a socket that already uses BBR. It keeps its congestion window.
bool RestartBbr(int descriptor);
// Sets the congestion control to Reno, whose slow start does not end at a queue.
bool StartReno(int descriptor);

// Connects, with TLS unless `tls` is null. Every failure is kUnavailable. A `source_ip` replaces
// that of SetSourceAddress. TCP repeats a lost SYN only after 1 s; with a `syn_timeout`, another
// socket races the first after that time, which then doubles. Only one gets a TLS handshake.
Task<Result<StreamSocket>> ConnectTcp(std::string address, std::shared_ptr<const TlsContext> tls,
                                      Duration timeout, std::string source_ip = {},
                                      std::optional<Duration> syn_timeout = {});

// Makes every later ConnectTcp of this process use the local address `ip_address`. Not thread-safe.
Status SetSourceAddress(const std::string& ip_address);

// Makes every later ConnectTcp of this process run its TLS handshake on the executor that
// `selector` returns, or on the caller's if `selector` is empty. Not thread-safe.
using HandshakeExecutorSelector =
    std::function<Executor(std::string_view address, const TlsContext& tls)>;
void SetHandshakeExecutorSelector(HandshakeExecutorSelector selector);

struct ListenOptions {
  std::string address = "127.0.0.1:0";    // Port 0 selects a free port.
  std::shared_ptr<const TlsContext> tls;  // Null for plaintext.
  int thread_count = 1;
  // Past this, or near the process's descriptor limit, a new connection replaces one that is in its
  // TLS handshake or in an EvictableScope. It is refused if there is none.
  int max_connection_count = 100'000;
  // Called on the server's threads for each connection that is refused or long delayed.
  std::function<void()> overload_listener = [] {};
  // Called on the server's threads for each connection that has completed its TLS handshake.
  std::function<void(int descriptor)> handshake_listener = [](int) {};
  // While a client has few connections, its TLS handshakes precede those of others if it offers a
  // session ticket of this signer, or has a preferred address. Called on the server's threads.
  std::function<std::optional<Signer>()> get_ticket_signer = [] { return std::nullopt; };
  std::function<bool(std::string_view peer_ip)> is_preferred_peer = [](auto) { return false; };
  // While it returns true, each thread starts only a few TLS handshakes a second, and so leaves the
  // CPUs to more urgent work. Called on the accepting thread.
  std::function<bool()> should_pause_handshakes = [] { return false; };
};

// Accepts connections and runs a handler for each on one of its own threads. Destruction joins the
// threads and destroys the running handlers.
class TcpServer {
 public:
  using Handler = std::function<Task<>(StreamSocket socket, std::string peer_ip)>;
  // For a handler that waits for untrusted peers, and must do so in an EvictableScope of `slot`.
  using SlotHandler =
      std::function<Task<>(StreamSocket socket, std::string peer_ip, ConnectionSlot& slot)>;

  static Result<std::unique_ptr<TcpServer>> Start(const ListenOptions& options, Handler handler);
  // A plaintext connection that is refused is sent `refusal` before it is closed.
  static Result<std::unique_ptr<TcpServer>> Start(const ListenOptions& options, SlotHandler handler,
                                                  std::string refusal = {});
  virtual ~TcpServer() = default;

  // The bound address, with the actual port.
  virtual const std::string& address() const = 0;

  // Writes `unsent_output` to a connection that a handler has passed on, and then runs the handler
  // for it again. Thread-safe.
  virtual void ResumeConnection(StreamSocket socket, std::string unsent_output) = 0;
};

}  // namespace wavelength
