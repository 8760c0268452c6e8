#include "client/driver/relay_connector.h"

#include "client/core/client_effects.h"
#include "net/tcp.h"
#include "protocol/timing.h"

namespace wavelength {
namespace {

// Outlasts the ClientCore's own timeout, which starts with the redirect.
constexpr Duration kConnectTimeout = kMaxPreconnectionAge + kRelaySilenceTimeout;

}  // namespace

RelayConnector::RelayConnector(Executor executor, UrlParts url)
    : executor_(std::move(executor)), url_(std::move(url)) {}

std::shared_ptr<RelayConnector> RelayConnector::Start(const Executor& executor, UrlParts url,
                                                      std::shared_ptr<const TlsContext> tls,
                                                      Duration syn_timeout) {
  const std::shared_ptr<RelayConnector> connector(new RelayConnector(executor, url));
  SpawnTask(executor, RunConnect(connector, std::move(url), std::move(tls), syn_timeout));
  return connector;
}

bool RelayConnector::IsUsableFor(const UrlParts& url) const {
  return url.address == url_.address && url.is_https == url_.is_https &&
         ReadClock() - start_time_ < kMaxPreconnectionAge &&
         (!outcome_ || (*outcome_ && !(*outcome_)->HasPeerClosed()));
}

void RelayConnector::AwaitConnection(Handler handler) {
  handler_ = std::move(handler);
  PostFunction(executor_, [connector = weak_from_this()] {
    if (const auto self = connector.lock()) self->DeliverOutcome();
  });
}

Task<> RelayConnector::RunConnect(std::weak_ptr<RelayConnector> connector, UrlParts url,
                                  std::shared_ptr<const TlsContext> tls, Duration syn_timeout) {
  Result<StreamSocket> socket = Error();
  if (tls || !url.is_https) {
    if (!url.is_https) tls = nullptr;
    socket = co_await ConnectTcp(url.address, tls, kConnectTimeout, {}, syn_timeout);
  }
  if (const auto self = connector.lock()) {
    self->outcome_ = std::move(socket);
    self->DeliverOutcome();
  }
}

void RelayConnector::DeliverOutcome() {
  if (outcome_ && handler_) std::exchange(handler_, nullptr)(std::exchange(*outcome_, Error()));
}

}  // namespace wavelength
