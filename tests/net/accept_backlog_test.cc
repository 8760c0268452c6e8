#include <gtest/gtest.h>
#include <openssl/ssl.h>
#include <poll.h>

#include <deque>
#include <latch>

#include "net/handshake_queue.h"
#include "tests/net/transport_fixture.h"

namespace wavelength {
namespace {

TEST(AcceptBacklogTest, OrdinaryHandshakesAreSpacedWhileConnectionsWaitToBeAccepted) {
  constexpr int kHandshakeCount = 10;
  const std::shared_ptr<const TlsContext> tls = MakeSelfSignedContext();
  std::latch blocked(1);
  std::latch released(1);
  const auto server =
      TcpServer::Start(
          {.tls = tls, .thread_count = 2, .get_ticket_signer = [] { return Signer("secret"); }},
          [&](StreamSocket, std::string) -> Task<> {
            blocked.count_down();
            co_return released.wait();
          })
          .value();
  const auto connect = [&](std::shared_ptr<const TlsContext> context = nullptr) {
    return RunBlocking(ConnectTcp(server->address(), std::move(context), 30s)).value();
  };
  // Connections alternate between the threads, and the second goes to the one that accepts.
  std::deque<StreamSocket> sockets;
  for (int index = 0; index < 2 * kHandshakeCount + 1; ++index) sockets.push_back(connect());
  sockets.push_back(connect(tls));
  blocked.wait();
  for (uint32_t index = 0; index < HandshakeQueue::kAcceptBacklogSize; ++index) {
    sockets.push_back(connect());
  }

  const Instant start_time = ReadClock();
  for (int index = 0; index < 2 * kHandshakeCount; index += 2) {
    // It sends only the ClientHello, so the handler does not run again.
    const TlsSession session = tls->CreateClientSession("127.0.0.1");
    SSL_set0_rbio(session.get(), BIO_new(BIO_s_mem()));
    SSL_set0_wbio(session.get(), BIO_new_socket(sockets[index].descriptor(), BIO_NOCLOSE));
    SSL_do_handshake(session.get());
    pollfd reply{.fd = sockets[index].descriptor(), .events = POLLIN};
    EXPECT_EQ(poll(&reply, 1, 30'000), 1);
  }
  EXPECT_GE(ReadClock() - start_time,
            (kHandshakeCount - 1) * HandshakeQueue::kBackloggedHandshakeInterval);
  released.count_down();
}

}  // namespace
}  // namespace wavelength
