#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "net/http_client.h"
#include "net/stream_socket.h"

namespace wavelength {

// Opens one connection to a relay, possibly before its caller knows that it needs it. It must be
// used on the thread of its executor. Destruction discards the outcome.
class RelayConnector : public std::enable_shared_from_this<RelayConnector> {
 public:
  using Handler = std::function<void(Result<StreamSocket> socket)>;

  // `syn_timeout` is that of ConnectTcp; see journal/failover-time.md.
  static std::shared_ptr<RelayConnector> Start(const Executor& executor, UrlParts url,
                                               std::shared_ptr<const TlsContext> tls,
                                               Duration syn_timeout);

  // Whether it connects to the server of `url`, is younger than kMaxPreconnectionAge, and has
  // neither failed nor been closed by it.
  bool IsUsableFor(const UrlParts& url) const;
  // Passes the outcome to `handler`, never from within this call.
  // At most one call. `handler` may destroy this object.
  void AwaitConnection(Handler handler);

 private:
  RelayConnector(Executor executor, UrlParts url);

  static Task<> RunConnect(std::weak_ptr<RelayConnector> connector, UrlParts url,
                           std::shared_ptr<const TlsContext> tls, Duration syn_timeout);
  void DeliverOutcome();

  const Executor executor_;
  const UrlParts url_;
  const Instant start_time_ = ReadClock();
  std::optional<Result<StreamSocket>> outcome_;
  Handler handler_;
};

}  // namespace wavelength
