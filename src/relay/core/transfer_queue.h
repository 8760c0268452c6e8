#pragma once

#include <utility>

#include "node/core/deadline_queue.h"
#include "relay/core/relay_stream.h"

namespace wavelength {

// The streams that wait for one link, earliest deadline first. A seek, a new plan or a change of
// the guard time moves a waiting stream's deadline, so each Push replaces the stream's entry.
class TransferQueue {
 public:
  using DeadlineMember = std::optional<Instant> RelayStream::QueueState::*;

  // `streams` must outlive the queue, which is the only user of their `deadline_member`.
  TransferQueue(RelayStreamTable& streams, DeadlineMember deadline_member)
      : streams_(streams), deadline_member_(deadline_member) {}

  bool empty() const { return queue_.empty(); }
  Instant GetEarliestDeadline() const { return queue_.GetEarliestDeadline(); }

  void Push(RelayStream& stream, Instant deadline) {
    if (std::exchange(stream.queue_state().*deadline_member_, deadline) != deadline) {
      queue_.Push(deadline, stream.id());
    }
  }

  // Removes the earliest entry. Null if it has been replaced, or its stream erased.
  RelayStream* Pop() {
    const Instant deadline = queue_.GetEarliestDeadline();
    RelayStream* stream = FindStream(streams_, queue_.Pop());
    if (!stream || stream->queue_state().*deadline_member_ != deadline) return nullptr;
    (stream->queue_state().*deadline_member_).reset();
    return stream;
  }

 private:
  RelayStreamTable& streams_;
  const DeadlineMember deadline_member_;
  DeadlineQueue<StreamId> queue_;
};

}  // namespace wavelength
