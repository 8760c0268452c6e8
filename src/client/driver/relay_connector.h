#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "client/core/client_effects.h"
#include "net/client_hello.h"
#include "net/http_client.h"
#include "net/stream_socket.h"

namespace wavelength {

// Opens one connection to a relay, possibly before its caller knows that it needs it. It must be
// used on the thread of its executor. Destruction discards the outcome, and ends an unfinished TLS
// handshake, so that a busy relay spends no time on it.
class RelayConnector : public std::enable_shared_from_this<RelayConnector> {
 public:
  using Handler = std::function<void(Result<StreamSocket> socket)>;

  // A relay's HandshakeQueue sheds a connection after this time at the earliest. Two lost packets
  // delay a handshake by less, and a paused relay causes a timeout instead.
  static constexpr Duration kSlowHandshakeTime = 1s;
  // Outlasts the ClientCore's own timeout of a media connection, which starts with the redirect.
  static constexpr Duration kMediaConnectTimeout = kMaxPreconnectionAge + kBusyRelaySilenceTimeout;

  // `syn_timeout` is that of ConnectTcp; see journal/failover-time.md. The default `urgency` is for
  // a viewer that has a stream.
  static std::shared_ptr<RelayConnector> Start(
      const Executor& executor, UrlParts url, std::shared_ptr<const TlsContext> tls,
      Duration syn_timeout, Duration timeout = kMediaConnectTimeout,
      HandshakeUrgency urgency = HandshakeUrgency::kUrgent);
  ~RelayConnector();
  // Holds a connection to the server of `url` that has just carried a response.
  static std::shared_ptr<RelayConnector> AdoptSocket(const Executor& executor, UrlParts url,
                                                     StreamSocket socket);

  // Whether it connects to the server of `url`, is younger than `max_age`, and has neither failed
  // nor been closed by it.
  bool IsUsableFor(const UrlParts& url, Duration max_age = kMaxPreconnectionAge) const;
  // `listener` is called before the handler, if the relay took kSlowHandshakeTime to complete or to
  // shed the TLS handshake.
  void SetSlowHandshakeListener(std::function<void()> listener) {
    slow_handshake_listener_ = std::move(listener);
  }
  // Passes the outcome to `handler`, never from within this call.
  // It replaces a handler that has not been called, and may be null or destroy this object.
  void AwaitConnection(Handler handler);
  bool is_adopted() const { return is_adopted_; }
  bool is_in_tls_handshake() const { return static_cast<bool>(handshake_socket_); }

 private:
  RelayConnector(Executor executor, UrlParts url);

  static Task<> RunConnect(std::weak_ptr<RelayConnector> connector, UrlParts url,
                           std::shared_ptr<const TlsContext> tls, Duration syn_timeout,
                           Duration timeout, HandshakeUrgency urgency);
  void DeliverOutcome();

  const Executor executor_;
  const UrlParts url_;
  const Instant start_time_ = ReadClock();
  std::optional<Result<StreamSocket>> outcome_;
  FileDescriptor handshake_socket_;  // A duplicate, during the TLS handshake.
  Handler handler_;
  std::function<void()> slow_handshake_listener_;
  bool is_adopted_ = false;  // See AdoptSocket.
};

}  // namespace wavelength
