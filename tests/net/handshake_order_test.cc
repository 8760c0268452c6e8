#include <gtest/gtest.h>
#include <openssl/ssl.h>
#include <sys/epoll.h>

#include <deque>
#include <latch>
#include <thread>

#include "net/connection_table.h"
#include "net/http_client.h"
#include "net/http_server.h"
#include "net/session_tickets.h"
#include "net/tls_client.h"
#include "tests/net/transport_fixture.h"

namespace wavelength {
namespace {

constexpr int kConnectionCount = 61;
constexpr int kMaxPreferredRank = kConnectionCount / 4;
constexpr const char* kSharedIp = "127.0.0.8";
constexpr TicketHolder kViewer = 7;

class HandshakeOrderTest : public testing::Test {
 protected:
  std::unique_ptr<TcpServer> StartServer(std::string_view secret) {
    HttpRouter router;
    router.AddRoute("GET", "/tickets/{holder}", MakeSyncHandler([](ServerRequest& request) {
                      request.IssueTicket(std::stoull(request.path_parameters[0]));
                      return MakeEmptyResponse();
                    }));
    router.AddRoute("GET", "/block", MakeSyncHandler([this](ServerRequest&) {
                      blocked_.count_down();
                      released_.wait();
                      return MakeEmptyResponse();
                    }));
    // kSharedIp has too many connections to keep its preference.
    const ListenOptions options{.tls = tls_,
                                .get_ticket_signer = [signer = Signer(secret)] { return signer; },
                                .is_preferred_peer = [](std::string_view) { return true; }};
    return StartHttpServer({.listen = options}, std::move(router)).value();
  }

  // The ticket is from another server than server_.
  std::shared_ptr<const TlsContext> FetchTicket(TicketHolder holder,
                                                std::string_view secret = "secret") {
    auto client_tls = TlsContext::CopyWithTicketCache(tls_);
    const auto issuer = StartServer(secret);
    EXPECT_TRUE(HttpClient(client_tls)
                    .SendBlocking("https://" + issuer->address(),
                                  {.target = fmt::format("/tickets/{}", holder)}));
    EXPECT_TRUE(client_tls->HasSessionTicket());
    return client_tls;
  }

  bool ResumesSession(const std::shared_ptr<const TlsContext>& client_tls) {
    const StreamSocket socket =
        RunBlocking(ConnectTcp(server_->address(), client_tls, 10s)).value();
    return SSL_session_reused(socket.tls_session());
  }

  // Queues handshakes from kSharedIp, with `count` from `ip` in their middle, where neither FIFO
  // nor LIFO serves them early. Returns how many of the others precede the last of those.
  int MeasureRank(const TlsContext& client_tls, const char* ip, int count = 1) {
    StreamSocket blocker = RunBlocking(ConnectTcp(server_->address(), tls_, 10s)).value();
    blocker.Write("GET /block HTTP/1.0\r\n\r\n");
    blocked_.wait();
    const FileDescriptor poller(epoll_create1(EPOLL_CLOEXEC));
    std::deque<StreamSocket> sockets;
    for (int index = -kConnectionCount / 2; index < kConnectionCount / 2; ++index) {
      const bool is_measured = index <= 0 && index > -count;
      const StreamSocket plain =
          RunBlocking(ConnectTcp(server_->address(), nullptr, 10s, is_measured ? ip : kSharedIp))
              .value();
      StreamSocket& socket =
          sockets.emplace_back(FileDescriptor(dup(plain.descriptor())),
                               (is_measured ? client_tls : *tls_).CreateClientSession("127.0.0.1"));
      SetHandshakeUrgency(socket.tls_session(), is_measured ? measured_urgency_ : other_urgency_);
      EXPECT_EQ(socket.ContinueHandshake(), IoStatus::kWantRead);
      epoll_event event{.events = EPOLLIN | EPOLLONESHOT, .data = {.u32 = is_measured}};
      EXPECT_EQ(epoll_ctl(poller.get(), EPOLL_CTL_ADD, socket.descriptor(), &event), 0);
    }
    released_.count_down();

    // epoll returns sockets in the order in which they became readable.
    int rank = 0;
    for (epoll_event event{}; count > 0 && epoll_wait(poller.get(), &event, 1, 10'000) == 1;) {
      event.data.u32 ? --count : ++rank;
    }
    EXPECT_EQ(count, 0);
    return rank;
  }

  const std::shared_ptr<const TlsContext> tls_ = MakeSelfSignedContext();
  HandshakeUrgency measured_urgency_ = HandshakeUrgency::kNormal;
  HandshakeUrgency other_urgency_ = HandshakeUrgency::kNormal;
  std::latch blocked_{1};
  std::latch released_{1};
  const std::unique_ptr<TcpServer> server_ = StartServer("secret");
};

TEST(HandshakePauseTest, APausedServerAnswersOnlyAFewHandshakesASecond) {
  const std::shared_ptr<const TlsContext> tls = MakeSelfSignedContext();
  const ListenOptions options{.tls = tls, .should_pause_handshakes = [] { return true; }};
  const auto server = StartHttpServer({.listen = options}, HttpRouter()).value();
  const Instant start_time = ReadClock();
  // One more than the permits of the server's thread.
  for (int index = 0; index < 5; ++index) {
    ASSERT_TRUE(RunBlocking(ConnectTcp(server->address(), tls, 10s)));
  }
  EXPECT_GE(ReadClock() - start_time, 1s);
}

TEST_F(HandshakeOrderTest, PreferredAddressPrecedesOlderAndNewerConnections) {
  EXPECT_LT(MeasureRank(*tls_, "127.0.0.9"), kMaxPreferredRank);
}

TEST_F(HandshakeOrderTest, OrdinaryHandshakePrecedesDeferrableOnesOfItsAddress) {
  other_urgency_ = HandshakeUrgency::kDeferrable;
  EXPECT_LT(MeasureRank(*tls_, kSharedIp), kMaxPreferredRank);
}

TEST_F(HandshakeOrderTest, UrgentHandshakePrecedesOrdinaryOnesOfItsAddress) {
  measured_urgency_ = HandshakeUrgency::kUrgent;
  EXPECT_LT(MeasureRank(*tls_, kSharedIp), kMaxPreferredRank);
}

TEST_F(HandshakeOrderTest, PreferredAddressPrecedesUrgentHandshakes) {
  other_urgency_ = HandshakeUrgency::kUrgent;
  EXPECT_LT(MeasureRank(*tls_, "127.0.0.9"), kMaxPreferredRank);
}

TEST_F(HandshakeOrderTest, DeferrableHandshakeOfAPreferredAddressIsNotPreferred) {
  measured_urgency_ = HandshakeUrgency::kDeferrable;
  EXPECT_GT(MeasureRank(*tls_, "127.0.0.9"), kMaxPreferredRank);
}

TEST_F(HandshakeOrderTest, TicketHolderPrecedesOtherConnectionsOfItsAddress) {
  EXPECT_LT(MeasureRank(*FetchTicket(kViewer), kSharedIp), kMaxPreferredRank);
}

TEST_F(HandshakeOrderTest, TicketHolderWithManyConnectionsLosesItsPreference) {
  EXPECT_GT(MeasureRank(*FetchTicket(kViewer), kSharedIp, 10), kMaxPreferredRank);
}

TEST_F(HandshakeOrderTest, ServerOfTheClusterKeepsItsPreference) {
  EXPECT_LT(MeasureRank(*FetchTicket(kClusterTicketHolder), kSharedIp, 10), kMaxPreferredRank);
}

TEST_F(HandshakeOrderTest, TicketOfAnotherSecretIsIgnored) {
  const auto client_tls = FetchTicket(kViewer, "other secret");
  EXPECT_FALSE(ResumesSession(client_tls));
  EXPECT_GT(MeasureRank(*client_tls, kSharedIp), kMaxPreferredRank);
}

TEST_F(HandshakeOrderTest, TicketResumesSessionsRepeatedly) {
  const auto client_tls = FetchTicket(kViewer);
  EXPECT_TRUE(ResumesSession(client_tls));
  EXPECT_TRUE(ResumesSession(client_tls));
}

TEST_F(HandshakeOrderTest, OtherRequestsGetNoTicket) {
  const auto client_tls = TlsContext::CopyWithTicketCache(tls_);
  EXPECT_TRUE(
      HttpClient(client_tls).SendBlocking("https://" + server_->address(), {.target = "/"}));
  EXPECT_FALSE(client_tls->HasSessionTicket());
}

TEST(PreferredBacklogTest, MakesTheServerBusyUntilItEnds) {
  ConnectionTable table(100);
  ConnectionSlot slot(table, boost::asio::ip::address_v4::loopback());
  slot.BeginPreferredWait();
  std::this_thread::sleep_for(ConnectionTable::kMaxPreferredBacklogTime + 1ms);
  EXPECT_TRUE(slot.IsServerBusy());
  slot.EndPreferredWait();
  EXPECT_FALSE(slot.IsServerBusy());
}

}  // namespace
}  // namespace wavelength
