#pragma once

#include <deque>
#include <functional>
#include <list>

#include "net/task.h"
#include "net/tls.h"
#include "testbed/load/connect_window.h"

namespace wavelength {

// Sends a process's plays no faster than the testbed can emulate them. Real devices share no CPU
// and no delay line, so a queue in either must not cause timeouts and hedges, which would lengthen
// it. A play is *connecting* until it has a TCP connection and the handshake thread has reached it.
// That involves no server process, so a slow server delays no play. A latency still counts from the
// play's scheduled time. Used on the thread of its executor, which must stop before its
// destruction.
class PlayStarter {
 public:
  explicit PlayStarter(Executor executor) : executor_(std::move(executor)) {}

  // Without this, as for a cluster without TLS, every play starts at once.
  void set_handshake_executor(Executor executor);

  // Calls `start_play` in the order of these calls, and from within this one if no play waits. It
  // returns the TLS context that only this play uses, or null if the viewer has left.
  void StartPlay(std::function<const TlsContext*()> start_play);
  // A TCP connection has opened, and its handshake with `tls` is about to be queued.
  void HandleConnection(const TlsContext& tls);

 private:
  struct ConnectingPlay {
    const TlsContext* tls;  // Null once it has a TCP connection.
    Instant start_time;
  };
  using ConnectingPlays = std::list<ConnectingPlay>;

  void StartWaitingPlays();
  Task<> AwaitHandshakeThread(ConnectingPlays::iterator play);
  Task<> ExpireConnectingPlays();

  const Executor executor_;
  Executor handshake_executor_;
  ConnectWindow window_;
  std::deque<std::function<const TlsContext*()>> waiting_plays_;
  ConnectingPlays connecting_plays_;
};

}  // namespace wavelength
