#include "client/driver/relay_connector.h"

#include <fcntl.h>
#include <sys/socket.h>

#include "net/tcp.h"
#include "net/tls_client.h"

namespace wavelength {

RelayConnector::RelayConnector(Executor executor, UrlParts url)
    : executor_(std::move(executor)), url_(std::move(url)) {}

std::shared_ptr<RelayConnector> RelayConnector::Start(const Executor& executor, UrlParts url,
                                                      std::shared_ptr<const TlsContext> tls,
                                                      Duration syn_timeout, Duration timeout,
                                                      HandshakeUrgency urgency) {
  const std::shared_ptr<RelayConnector> connector(new RelayConnector(executor, url));
  SpawnTask(executor,
            RunConnect(connector, std::move(url), std::move(tls), syn_timeout, timeout, urgency));
  return connector;
}

RelayConnector::~RelayConnector() {
  if (handshake_socket_) ::shutdown(handshake_socket_.get(), SHUT_RDWR);
}

std::shared_ptr<RelayConnector> RelayConnector::AdoptSocket(const Executor& executor, UrlParts url,
                                                            StreamSocket socket) {
  const std::shared_ptr<RelayConnector> connector(new RelayConnector(executor, std::move(url)));
  connector->outcome_ = std::move(socket);
  connector->is_adopted_ = true;
  return connector;
}

bool RelayConnector::IsUsableFor(const UrlParts& url, Duration max_age) const {
  return url.address == url_.address && url.is_https == url_.is_https &&
         ReadClock() - start_time_ < max_age &&
         (!outcome_ || (*outcome_ && !(*outcome_)->HasPeerClosed()));
}

void RelayConnector::AwaitConnection(Handler handler) {
  handler_ = std::move(handler);
  PostFunction(executor_, [connector = weak_from_this()] {
    if (const auto self = connector.lock()) self->DeliverOutcome();
  });
}

Task<> RelayConnector::RunConnect(std::weak_ptr<RelayConnector> connector, UrlParts url,
                                  std::shared_ptr<const TlsContext> tls, Duration syn_timeout,
                                  Duration timeout, HandshakeUrgency urgency) {
  const Instant deadline = ReadClock() + timeout;
  Result<StreamSocket> socket = Error();
  if (tls || !url.is_https)
    socket = co_await ConnectTcp(url.address, nullptr, timeout, {}, syn_timeout);
  bool is_slow = false;
  if (socket && url.is_https) {
    if (connector.expired()) co_return;
    connector.lock()->handshake_socket_ =
        FileDescriptor(::fcntl(socket->descriptor(), F_DUPFD_CLOEXEC, 0));
    const Instant handshake_time = ReadClock();
    socket = co_await StartClientTls(*std::move(socket), tls, url.address, deadline, urgency);
    is_slow = (socket || socket.error().code != ErrorCode::kTimeout) &&
              ReadClock() - handshake_time >= kSlowHandshakeTime;
  }
  if (const auto self = connector.lock()) {
    self->handshake_socket_ = FileDescriptor();
    self->outcome_ = std::move(socket);
    if (is_slow && self->slow_handshake_listener_) self->slow_handshake_listener_();
    self->DeliverOutcome();
  }
}

void RelayConnector::DeliverOutcome() {
  if (outcome_ && handler_) std::exchange(handler_, nullptr)(std::exchange(*outcome_, Error()));
}

}  // namespace wavelength
