#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <string>
#include <thread>
#include <vector>

#include "testbed/network/delay_queue.h"
#include "testbed/network/network_namespace.h"

namespace wavelength {

struct DelayLineOptions {
  std::string device;
  // Each gets a TUN device of that name. What is routed into one device comes out of the other, or
  // out of the same one if there is one namespace.
  std::vector<const NetworkNamespace*> namespaces;
  Duration round_trip{};
  double loss_fraction = 0;  // In each direction.
  int thread_count = 1;      // The kernel keeps each connection on one thread.
  uint64_t seed = 0;
};

// Delays and drops IPv4 packets in user space, because not every kernel has netem. The devices
// exist until destruction.
class DelayLine {
 public:
  static Result<std::unique_ptr<DelayLine>> Start(const DelayLineOptions& options);

  // The longest time by which a packet has left late, for lack of CPU time. Thread-safe.
  Duration GetMaxLateness() const;
  // Limits each TCP connection that enters the first namespace's device to `rate`. Thread-safe.
  void SetConnectionRate(Rate rate);

 private:
  struct Direction {
    FileDescriptor input;
    DelayQueue queue;
  };
  struct Worker {
    void Run(const std::stop_token& stop);
    bool ReadPackets(Direction& direction, std::span<uint8_t> buffer);
    void WriteDuePackets(DelayQueue& queue, int output_descriptor);

    std::vector<Direction> directions;
    std::atomic<Duration> max_lateness{};
    std::atomic<Rate> connection_rate{};  // Of the first direction; 0 is no limit.
    std::jthread thread;
  };

  std::deque<Worker> workers_;
};

}  // namespace wavelength
