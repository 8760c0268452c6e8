#pragma once

#include <list>
#include <memory>

#include "simulation/model/route.h"

namespace wavelength {

// The messages of one direction of a connection, from the sender's write until their arrival.
class SendQueue : private TcpFlow::Channel {
 public:
  struct Segment {
    Duration arrival_time;
    std::shared_ptr<const SimulatedMessage> message;  // Null for the end of the stream.
  };

  // Nothing is sent before `start_time`. Each burst takes `latency` plus a jitter of up to
  // `latency`, in addition to the delays of `route`.
  SendQueue(Route route, Route return_route, Duration latency, Duration start_time, uint64_t seed);

  void PushMessage(std::shared_ptr<const SimulatedMessage> message);
  // Moves what is transmitted at `now` to `segments`, and splits media where TCP does. Returns the
  // time of the next call, or Duration::max().
  Duration Advance(Duration now);
  void Clear();

  // As of the last Advance.
  Bytes GetUnacknowledgedSize() const { return flow_.GetUnacknowledgedSize(); }
  TcpFlow::Delivery TakeDelivery() { return flow_.TakeDelivery(now_); }
  const Route& route() const { return route_; }

  std::list<Segment> segments;  // In the order of arrival.

 private:
  struct PendingMessage {
    Bytes end_offset;
    std::shared_ptr<const SimulatedMessage> message;
  };

  TcpFlow::Transmission TransmitBurst(Bytes size) override;
  void DeliverBytes(Bytes end_offset, Duration time) override;

  Route route_;
  Route return_route_;
  Duration latency_;
  Random random_;
  TcpFlow flow_;
  Duration now_{};  // Of the current Advance.
  Duration arrival_time_ = Duration::min();
  bool carries_media_ = false;
  std::list<PendingMessage> pending_messages_;
};

}  // namespace wavelength
