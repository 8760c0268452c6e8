#include "testbed/network/delay_line.h"

#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/resource.h>

#include <algorithm>

#include "base/file.h"

namespace wavelength {
namespace {

// While packets are in flight, a thread polls at this interval instead of waking for each.
constexpr Duration kPollInterval = 250us;
constexpr Duration kStopCheckInterval = 100ms;
// Bounds the time for which reading postpones the packets that are due.
constexpr int kMaxReadCount = 64;
constexpr int kDeviceQueueLength = 16'384;
constexpr int kNiceValue = -10;

Result<FileDescriptor> OpenDeviceQueue(const NetworkNamespace& network, const std::string& device) {
  return network.RunInside([&]() -> Result<FileDescriptor> {
    WL_ASSIGN_OR_RETURN(FileDescriptor queue, OpenFile("/dev/net/tun", O_RDWR | O_NONBLOCK));
    ifreq request{};
    device.copy(request.ifr_name, IFNAMSIZ - 1);
    request.ifr_flags = IFF_TUN | IFF_NO_PI | IFF_VNET_HDR | IFF_MULTI_QUEUE;
    if (::ioctl(queue.get(), TUNSETIFF, &request) != 0 ||
        ::ioctl(queue.get(), TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4) != 0) {
      return MakeSystemError("create a TUN device");
    }
    return queue;
  });
}

}  // namespace

Result<std::unique_ptr<DelayLine>> DelayLine::Start(const DelayLineOptions& options) {
  auto line = std::make_unique<DelayLine>();
  Random seeds(options.seed);
  for (int index = 0; index < options.thread_count; ++index) {
    Worker& worker = line->workers_.emplace_back();
    for (const NetworkNamespace* network : options.namespaces) {
      WL_ASSIGN_OR_RETURN(FileDescriptor input, OpenDeviceQueue(*network, options.device));
      worker.directions.push_back(
          {std::move(input), {options.round_trip / 2, options.loss_fraction, seeds.DrawBits()}});
    }
  }
  for (const NetworkNamespace* network : options.namespaces) {
    WL_RETURN_IF_ERROR(
        network->RunScript("tc", fmt::format("qdisc add dev {} root noqueue\n", options.device)));
    WL_RETURN_IF_ERROR(network->RunScript(
        "ip", fmt::format("link set {0} txqueuelen {1} addrgenmode none\nlink set {0} up\n",
                          options.device, kDeviceQueueLength)));
  }
  for (Worker& worker : line->workers_) {
    worker.thread = std::jthread([&worker](const std::stop_token& stop) { worker.Run(stop); });
  }
  return line;
}

Duration DelayLine::GetMaxLateness() const {
  Duration lateness{};
  for (const Worker& worker : workers_) lateness = std::max(lateness, worker.max_lateness.load());
  return lateness;
}

void DelayLine::SetConnectionRate(Rate rate) {
  for (Worker& worker : workers_) worker.connection_rate = rate;
}

void DelayLine::Worker::Run(const std::stop_token& stop) {
  ::pthread_setname_np(::pthread_self(), "delay-line");
  ::setpriority(PRIO_PROCESS, ::gettid(), kNiceValue);  // Refused without privileges.
  std::vector<uint8_t> buffer(sizeof(OffloadHeader) + UINT16_MAX);
  std::vector<pollfd> inputs;
  inputs.reserve(directions.size());
  for (const Direction& direction : directions) inputs.push_back({direction.input.get(), POLLIN});

  while (!stop.stop_requested()) {
    bool has_input = false;
    bool is_idle = true;
    for (size_t index = 0; index < directions.size(); ++index) {
      Direction& direction = directions[index];
      has_input |= ReadPackets(direction, buffer);
      WriteDuePackets(direction.queue, inputs[(index + 1) % inputs.size()].fd);
      is_idle &= direction.queue.GetNextDueTime() == Instant::max();
    }
    if (is_idle) {
      ::poll(inputs.data(), inputs.size(), kStopCheckInterval / 1ms);
    } else if (!has_input) {
      std::this_thread::sleep_for(kPollInterval);
    }
  }
}

// Returns whether more packets may be waiting.
bool DelayLine::Worker::ReadPackets(Direction& direction, std::span<uint8_t> buffer) {
  // On average a packet has waited for half of an interval, and will leave as much too late.
  const Instant arrival_time = ReadClock() - kPollInterval;
  const Rate rate = &direction == directions.data() ? connection_rate.load() : Rate();
  for (int count = 0; count < kMaxReadCount; ++count) {
    const ssize_t size = ::read(direction.input.get(), buffer.data(), buffer.size());
    if (size <= 0) return false;
    direction.queue.AddPacket(buffer.first(size), arrival_time, rate);
  }
  return true;
}

void DelayLine::Worker::WriteDuePackets(DelayQueue& queue, int output_descriptor) {
  const Instant now = ReadClock();
  if (queue.GetNextDueTime() > now) return;
  max_lateness = std::max(max_lateness.load(), now - queue.GetNextDueTime());
  while (const std::optional<OffloadPacket> packet = queue.TakeDuePacket(now)) {
    std::ignore = ::write(output_descriptor, packet->data(), packet->size());
  }
}

}  // namespace wavelength
