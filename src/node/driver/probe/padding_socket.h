#pragma once

#include <cstdint>

#include "net/async_socket.h"
#include "node/driver/bbr_restarter.h"
#include "node/driver/traffic_meter.h"

namespace wavelength {

// The probe protocol consists of little-endian 32-bit words and padding. The node that connects
// sends a mode byte. After kPush it sends only padding. After kPull it sends sizes, and the peer
// answers each with the size that it grants, and that much padding.
// kPullForRegion is kPull, with the region of the connecting relay as a short text after the mode.
// For kForward, see CapacityForwarder.
enum class ProbeMode : char { kPush = 1, kPull = 2, kPullForRegion = 3, kForward = 4 };
inline constexpr Bytes kMaxPaddingRequest = 1_GiB;

// One end of a probe connection, on one executor. Without TLS it never copies padding. One send and
// one receive may be pending together; they fail only if the connection does.
class PaddingSocket {
 public:
  // A receiver sleeps until this much padding, or the end of it, has arrived.
  static constexpr Bytes kReceiveBatchSize = 512_KiB;

  // `region` is that of TrafficMeter::Flow.
  PaddingSocket(const Executor& executor, StreamSocket socket, TrafficMeter& meter,
                const std::string& region);

  Task<Status> SendPreamble(std::string preamble);
  Task<Status> SendWord(uint32_t word);
  Task<Result<uint32_t>> ReceiveWord();

  // Both decrease `remaining` as they proceed, and return when it is 0. It may grow meanwhile.
  Task<Status> SendPadding(Bytes& remaining);
  Task<Status> DiscardPadding(Bytes& remaining);

  int descriptor() { return socket_.stream().descriptor(); }

 private:
  IoResult SendSome(Bytes max_size);
  IoResult DiscardSome(Bytes max_size);
  void SetReceiveThreshold(Bytes size);

  AsyncSocket socket_;
  TrafficMeter::Flow flow_;
  BbrRestarter bbr_restarter_;
  Instant send_time_;
  Bytes receive_threshold_ = 1_B;
};

}  // namespace wavelength
