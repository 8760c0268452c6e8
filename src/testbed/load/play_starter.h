#pragma once

#include <deque>
#include <functional>

#include "net/task.h"

namespace wavelength {

// Sends a process's plays no faster than its one thread for their TLS handshakes proceeds. A real
// device has its own CPU, so a backlog on that thread must not cause timeouts and hedges, each of
// which would add a handshake to it. A latency still counts from the play's scheduled time.
// Used on the thread of its executor, which must stop before its destruction.
class PlayStarter {
 public:
  explicit PlayStarter(Executor executor) : executor_(std::move(executor)) {}

  // Without this, as for a cluster without TLS, every play starts at once.
  void set_handshake_executor(Executor executor) { handshake_executor_ = std::move(executor); }

  // Calls `start_play` in the order of these calls, and from within this one if no play waits.
  void StartPlay(std::function<void()> start_play);
  // Calls `send_attempt` later, once the handshake thread has caught up. It returns false if the
  // play has been answered meanwhile. Requires set_handshake_executor.
  void DeferAttempt(std::function<bool()> send_attempt);

 private:
  struct Attempt {
    std::function<bool()> send;
    Instant time;
  };

  void AwaitHandshakeThread();
  Task<> SendNextBatch();

  const Executor executor_;
  Executor handshake_executor_;
  std::deque<std::function<void()>> waiting_plays_;
  std::deque<Attempt> waiting_attempts_;
  int batch_size_ = 0;  // Sent since the handshake thread last reached the end of its queue.
  bool is_awaiting_thread_ = false;
};

}  // namespace wavelength
