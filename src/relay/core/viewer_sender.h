#pragma once

#include "node/core/deadline_queue.h"
#include "relay/core/relay_counters.h"
#include "relay/core/relay_stream.h"

namespace wavelength {

// The last hop: writes each stream's due bytes, earliest deadline first, at no more than the egress
// rate. The constructor's arguments must outlive it.
class ViewerSender {
 public:
  ViewerSender(RelayStreamTable& streams, RelayResources& resources, RelayEffects& effects,
               RelayCounters& counters)
      : streams_(streams), resources_(resources), effects_(effects), counters_(counters) {}

  // Call after the stream's send target has advanced.
  void HandleStep(RelayStream& stream, Instant now);
  // Call after a read has added to the stream's window.
  void HandleFetched(RelayStream& stream, Instant now);
  // Queues a write if the stream has due bytes.
  void EnqueueStream(RelayStream& stream, Instant now);

  // Writes what the link allows. Returns when to continue, or Instant::max().
  Instant Flush(Instant now);

 private:
  void WriteNextRange(RelayStream& stream, Instant now);

  RelayStreamTable& streams_;
  RelayResources& resources_;
  RelayEffects& effects_;
  RelayCounters& counters_;
  DeadlineQueue<StreamId> queue_;
};

}  // namespace wavelength
