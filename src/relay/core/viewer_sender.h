#pragma once

#include "relay/core/relay_counters.h"
#include "relay/core/transfer_queue.h"

namespace wavelength {

// The last hop: writes each stream's due bytes, earliest deadline first, at no more than the egress
// rate. The constructor's arguments must outlive it.
class ViewerSender {
 public:
  ViewerSender(RelayStreamTable& streams, RelayResources& resources, RelayEffects& effects,
               RelayCounters& counters)
      : resources_(resources),
        effects_(effects),
        counters_(counters),
        queue_(streams, &RelayStream::QueueState::write_deadline) {}

  // Call after the stream's send target has advanced.
  void HandleStep(RelayStream& stream, Instant now);
  // Call after a read has added to the stream's window.
  void HandleFetched(RelayStream& stream, Instant now);
  // Queues a write if the stream has due bytes.
  void EnqueueStream(RelayStream& stream, Instant now);

  // Writes what the link allows. Returns when to continue, or Instant::max().
  Instant Flush(Instant now);

 private:
  bool IsLinkBusy(Instant now) const;
  void WriteNextRange(RelayStream& stream, Bytes max_size, Instant now);

  RelayResources& resources_;
  RelayEffects& effects_;
  RelayCounters& counters_;
  TransferQueue queue_;
  bool has_backlog_ = false;  // The last Flush left writes in queue_.
};

}  // namespace wavelength
