#pragma once

#include <list>
#include <optional>
#include <set>

#include "base/random.h"
#include "simulation/model/congestion_window.h"

namespace wavelength {

struct TcpPath {
  Duration round_trip{};  // Without queueing.
  double loss = 0;        // The fraction of packets, in each direction.
};

// The delay that losses add to the TCP handshake and, if `uses_tls`, to the TLS 1.3 handshake.
// `syn_timeout` is that of ConnectTcp.
Duration DrawHandshakeRetransmissionDelay(const TcpPath& path, bool uses_tls, Random& random,
                                          std::optional<Duration> syn_timeout = {});

// One direction of a TCP connection: the window, random loss, fast retransmit (RACK), tail loss
// probes, retransmission timeouts and in-order delivery. It sends bursts rather than packets, and
// learns the fate of a burst when it sends it, so a flow without losses needs no timer.
class TcpFlow {
 public:
  struct Transmission {
    Duration arrival_time;
    Duration acknowledgement_time;
  };

  struct Delivery {
    // Since the previous TakeDelivery: the bytes acknowledged, also selectively, and the time with
    // unacknowledged bytes.
    Bytes size;
    Duration busy_time{};
    Bytes selectively_acknowledged_size;  // At present.
  };

  class Channel {
   public:
    virtual ~Channel() = default;
    // Sends `size` bytes now. The arrival times must not decrease.
    virtual Transmission TransmitBurst(Bytes size) = 0;
    // The receiver has every byte before `end_offset` at `time`.
    virtual void DeliverBytes(Bytes end_offset, Duration time) = 0;
  };

  TcpFlow(const TcpPath& path, CongestionControl algorithm, Duration start_time, uint64_t seed);

  // Returns the offset of the end of the written bytes. Call Advance next.
  Bytes Write(Bytes size) { return written_offset_ += size; }
  // Transmits what is due at `now`. Returns the time of the next call, or Duration::max().
  Duration Advance(Duration now, Channel& channel);
  // Drops the bytes that have not been acknowledged, as a reset does.
  void DiscardUnacknowledged();

  // As of the last Advance.
  Bytes GetUnacknowledgedSize() const;
  // `now` is that of the last Advance.
  Delivery TakeDelivery(Duration now);

 private:
  struct Burst {
    Bytes offset;
    Bytes size;
    Duration acknowledgement_time;  // Duration::max() for a lost burst, which is one packet.

    bool is_lost() const { return acknowledgement_time == Duration::max(); }
  };

  Duration GetRetransmissionTimeout() const;
  bool IsRecovering() const { return GetAcknowledgedOffset() < recovery_end_offset_; }
  bool CanProbe() const { return !has_probed_ && !IsRecovering(); }
  Bytes GetAcknowledgedOffset() const;
  Duration GetNextEventTime() const;
  void HandleAcknowledgement(Duration time);
  void HandleTimeout(Duration now, Channel& channel);
  void MarkLeadingLosses();
  void TransmitWindow(Duration now, Channel& channel);
  void TransmitRange(Bytes offset, Bytes size, Duration now, Channel& channel);
  int64_t DrawPacketCountBeforeLoss();

  TcpPath path_;
  Duration start_time_;
  Random random_;
  CongestionWindow window_;
  int64_t packet_count_before_loss_;
  Bytes written_offset_;
  Bytes sent_offset_;
  Bytes recovery_end_offset_;
  Bytes flight_size_;
  Bytes peak_flight_size_;
  Duration peak_flight_time_{};
  Duration send_time_;    // Of the last burst.
  Duration timer_start_;  // The last transmission or acknowledgement.
  // The flow has had unacknowledged bytes from busy_start_ on, until busy_end_offset_ is reached.
  std::optional<Duration> busy_start_;
  Bytes busy_end_offset_;
  Delivery delivery_;  // Its busy_time ends at busy_start_.
  int timeout_count_ = 0;
  bool has_probed_ = false;
  std::list<Burst> bursts_in_flight_;  // In the order of transmission.
  std::list<Burst> retransmission_queue_;
  std::set<Bytes> missing_offsets_;  // Of the packets that the receiver lacks.
};

}  // namespace wavelength
