#include "testbed/load/faulty_viewer.h"

#include <linux/filter.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <mutex>
#include <vector>

#include "base/result.h"

namespace wavelength {
namespace {

constexpr Duration kSilenceDuration = 20s;
constexpr Duration kSlowReadInterval = 100ms;

}  // namespace

Task<> SilenceSocket(StreamSocket socket) {
  sock_filter drop_packet{.code = BPF_RET | BPF_K, .k = 0};
  const sock_fprog program{1, &drop_packet};
  if (setsockopt(socket.descriptor(), SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof(program)) !=
      0) {
    static std::once_flag warning_flag;
    std::call_once(warning_flag, [error = MakeSystemError("SO_ATTACH_FILTER")] {
      spdlog::warn("Vanishing viewers close their connections instead of dropping packets ({})",
                   error.message);
    });
    co_return;
  }
  co_await SleepFor(kSilenceDuration);
}

Task<> ReadSlowly(StreamSocket socket, Rate rate, std::weak_ptr<void> owner) {
  // An automatically tuned receive buffer would hide the backlog from the relay for minutes.
  const int receive_buffer_size = static_cast<int>((rate * 1s).count());
  setsockopt(socket.descriptor(), SOL_SOCKET, SO_RCVBUF, &receive_buffer_size,
             sizeof(receive_buffer_size));
  std::vector<char> buffer((rate * kSlowReadInterval).count() + 1);
  while (!owner.expired()) {
    const IoStatus status = socket.Read(buffer).status;
    if (IsConnectionLost(status)) break;
    co_await SleepFor(kSlowReadInterval);
  }
}

}  // namespace wavelength
