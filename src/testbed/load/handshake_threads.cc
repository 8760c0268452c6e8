#include "testbed/load/handshake_threads.h"

#include <sys/resource.h>
#include <unistd.h>

#include "net/tcp.h"

namespace wavelength {

HandshakeThreads::HandshakeThreads(const TlsContext* shared_tls,
                                   std::function<void(const TlsContext&)> handle_connection) {
  constexpr int kMaxNiceValue = 19;
  PostFunction(new_viewer_loop_.executor(),
               [] { ::setpriority(PRIO_PROCESS, ::gettid(), kMaxNiceValue); });
  SetHandshakeExecutorSelector([this, shared_tls, handle_connection = std::move(handle_connection)](
                                   std::string_view, const TlsContext& tls) {
    const bool is_new_viewer = &tls != shared_tls && !tls.HasSessionTicket();
    if (is_new_viewer) handle_connection(tls);
    return (is_new_viewer ? new_viewer_loop_ : admitted_viewer_loop_).executor();
  });
}

HandshakeThreads::~HandshakeThreads() { SetHandshakeExecutorSelector(nullptr); }

}  // namespace wavelength
