#pragma once

#include <functional>
#include <memory>
#include <string>

#include "capacity/media/timestamp_exchange.h"
#include "net/cluster_secret.h"
#include "net/task.h"

namespace wavelength {

// Exchanges signed timestamps with other nodes over UDP, on the probe port. Used on one executor,
// which must stop before the socket is destroyed.
class TimestampSocket {
 public:
  // The size of each datagram's payload. Some queues give priority to smaller packets.
  static constexpr Bytes kDatagramSize = 104_B;

  // Both get the time at which the kernel received the datagram.
  struct Handlers {
    std::function<TimestampMessage(const TimestampMessage&, Instant)> make_reply;
    std::function<void(const TimestampMessage&, Instant)> handle_reply;
  };

  // `address` is an IP address with a port.
  static Result<std::unique_ptr<TimestampSocket>> Open(const Executor& executor,
                                                       const std::string& address,
                                                       ClusterSecret secret, Handlers handlers);
  virtual ~TimestampSocket() = default;

  // Sets the request's time. Drops it while the host name of `address` is being resolved.
  virtual void SendRequest(const std::string& address, TimestampMessage request) = 0;

  // Of the valid datagrams so far.
  virtual int64_t GetSentCount() const = 0;
  virtual int64_t GetReceivedCount() const = 0;
};

}  // namespace wavelength
