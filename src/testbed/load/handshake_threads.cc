#include "testbed/load/handshake_threads.h"

#include <sys/resource.h>
#include <unistd.h>

#include <set>

#include "net/tcp.h"
#include "protocol/http_message.h"

namespace wavelength {

HandshakeThreads::HandshakeThreads(const std::vector<std::string>& controller_urls) {
  constexpr int kMaxNiceValue = 19;
  PostFunction(new_viewer_loop_.executor(),
               [] { ::setpriority(PRIO_PROCESS, ::gettid(), kMaxNiceValue); });
  std::set<std::string, std::less<>> controller_addresses;
  for (const std::string& url : controller_urls)
    controller_addresses.insert(SplitUrl(url).value().address);
  SetHandshakeExecutorSelector([this, controller_addresses](std::string_view address,
                                                            const TlsContext& tls) {
    const bool is_new_viewer = controller_addresses.contains(address) && !tls.HasSessionTicket();
    return (is_new_viewer ? new_viewer_loop_ : admitted_viewer_loop_).executor();
  });
}

HandshakeThreads::~HandshakeThreads() { SetHandshakeExecutorSelector(nullptr); }

}  // namespace wavelength
