// Valid traffic between the record layer, OpenSSL and GnuTLS.

#include <gtest/gtest.h>
#include <poll.h>

#include "base/random.h"
#include "net/client_hello.h"
#include "net/session_tickets.h"
#include "tests/net/tls_endpoints.h"

namespace wavelength {
namespace {

// Log-uniform, from 1 to 2^max_bit_count.
size_t DrawSize(Random& random, int max_bit_count) {
  return 1 + random.DrawIndex(uint64_t{2} << random.DrawIndex(max_bit_count));
}

// Some of the resulting parts are empty.
std::vector<iovec> SplitBuffer(std::span<char> buffer, Random& random) {
  std::vector<iovec> parts;
  while (!buffer.empty()) {
    parts.push_back({buffer.data(), std::min(buffer.size(), DrawSize(random, 18) - 1)});
    buffer = buffer.subspan(parts.back().iov_len);
  }
  return parts;
}

// Random bytes in one direction, with random sizes of writes, reads and the socket's buffer.
class RandomTransfer {
 public:
  explicit RandomTransfer(uint64_t seed) : random_(seed), payload_(1'500'000, '\0') {
    for (char& byte : payload_) byte = static_cast<char>(random_.DrawIndex(32));
  }

  bool is_complete() const { return read_size_ == payload_.size(); }

  void RunStep(auto& sender, auto& receiver) {
    SetSendBufferSize(sender.descriptor(), 2048 * static_cast<int>(DrawSize(random_, 8)));
    while (written_size_ < payload_.size() && random_.DrawBernoulli(0.6)) WritePart(sender);
    while (!is_complete() && random_.DrawBernoulli(0.6)) ReadPart(receiver);
  }

 private:
  void WritePart(auto& sender) {
    std::string data =
        payload_.substr(written_size_, std::max(repeated_size_, DrawSize(random_, 20)));
    const IoResult result = sender.WriteVector(SplitBuffer(data, random_));
    ASSERT_FALSE(IsConnectionLost(result.status));
    written_size_ += result.size;
    repeated_size_ = std::min(data.size() - result.size, kMaxRecordContentSize);
  }

  void ReadPart(auto& receiver) {
    std::string buffer(DrawSize(random_, 20), 'x');
    const IoResult result = receiver.ReadVector(SplitBuffer(buffer, random_));
    ASSERT_FALSE(IsConnectionLost(result.status)) << TakeTlsError();
    ASSERT_EQ(payload_.compare(read_size_, result.size, buffer, 0, result.size), 0) << read_size_;
    read_size_ += result.size;
  }

  Random random_;
  std::string payload_;
  size_t written_size_ = 0;
  size_t repeated_size_ = 0;
  size_t read_size_ = 0;
};

void ExchangeRandomData(auto& first, auto& second, uint64_t seed) {
  RandomTransfer forward(DeriveSeed(seed, 0));
  RandomTransfer backward(DeriveSeed(seed, 1));
  while (!(forward.is_complete() && backward.is_complete()) && !testing::Test::HasFailure()) {
    forward.RunStep(first, second);
    backward.RunStep(second, first);
  }
}

void ExpectOrderlyShutdown(auto& sender, auto& receiver) {
  sender.ShutdownWrite();
  char byte = 0;
  const iovec buffer{&byte, 1};
  EXPECT_EQ(receiver.ReadVector({&buffer, 1}).status, IoStatus::kClosed);
}

uint64_t GetReadSequenceNumber(const GnuTlsSocket& socket) {
  uint64_t big_endian_number = 0;
  gnutls_record_get_state(socket.session(), 1, nullptr, nullptr, nullptr,
                          reinterpret_cast<unsigned char*>(&big_endian_number));
  return be64toh(big_endian_number);
}

// The parameters are allows_takeover of the client and of the server.
class TlsTransferTest : public testing::TestWithParam<std::tuple<bool, bool>> {
 protected:
  void CreateSockets(uint64_t records_per_key = TlsRecordOptions().records_per_key) {
    auto [first, second] = CreateSocketPair();
    client = MakeTlsSocket(std::move(first), false, {std::get<0>(GetParam()), records_per_key},
                           *client_context);
    server = MakeTlsSocket(std::move(second), true, {std::get<1>(GetParam()), records_per_key});
    PrepareServerSession(server.tls_session(), signer);
  }

  void ConnectSockets() {
    EXPECT_EQ(client.ContinueHandshake(), IoStatus::kWantRead);
    std::string hello(4096, '\0');
    hello.resize(recv(server.descriptor(), hello.data(), hello.size(), MSG_PEEK));
    offered_ticket = SummarizeClientHello(hello).ticket;
    CompleteHandshakes(client, server);
    EXPECT_EQ(IsTakenOver(client), std::get<0>(GetParam()) && AesGcm::IsSupported());
    EXPECT_EQ(IsTakenOver(server), std::get<1>(GetParam()) && AesGcm::IsSupported());
  }

  void ExpectResumption() {
    CreateSockets();
    ConnectSockets();
    EXPECT_TRUE(SSL_session_reused(client.tls_session()));
    ExchangeRandomData(client, server, 9);
  }

  const std::shared_ptr<const TlsContext> client_context =
      TlsContext::CopyWithTicketCache(GetTestContext());
  const Signer signer{GenerateSecret()};
  std::string offered_ticket;
  StreamSocket client;
  StreamSocket server;
};

TEST_P(TlsTransferTest, TransfersDataThroughKeyUpdates) {
  for (const char* suite : {"TLS_AES_128_GCM_SHA256", "TLS_AES_256_GCM_SHA384"}) {
    for (const uint64_t records_per_key : {1, 2, 7, 1'000'000}) {
      CreateSockets(records_per_key);
      SSL_set_ciphersuites(client.tls_session(), suite);
      ConnectSockets();
      ExchangeRandomData(client, server, records_per_key);
      ExpectOrderlyShutdown(client, server);
      ExpectOrderlyShutdown(server, client);
    }
  }
}

TEST_P(TlsTransferTest, ResumesWithTicketsOfTheHandshake) {
  CreateSockets();
  SSL_set_num_tickets(server.tls_session(), 3);
  ConnectSockets();
  ExchangeRandomData(client, server, 1);
  ExpectResumption();
}

TEST_P(TlsTransferTest, ResumesWithTicketIssuedAfterKeyUpdates) {
  CreateSockets(/*records_per_key=*/5);
  ConnectSockets();
  ExchangeRandomData(client, server, 1);
  IssueSessionTicket(server.tls_session(), 7);
  ExchangeRandomData(client, server, 2);
  ExpectResumption();
  EXPECT_EQ(FindTicketHolder(signer, offered_ticket), 7);
}

TEST_P(TlsTransferTest, ReportsInputThatPollCannotSee) {
  CreateSockets();
  ConnectSockets();
  for (const char* data : {"ab", "c", "de"}) server.Write(data);
  std::string received;
  pollfd request{.fd = client.descriptor(), .events = POLLIN};
  while (client.HasBufferedInput() || poll(&request, 1, 0) > 0) {
    char byte = 0;
    ASSERT_EQ(client.Read({&byte, 1}).size, 1);
    received += byte;
  }
  EXPECT_EQ(received, "abcde");
}

// A second encryption of the blocked record would fail authentication, or deliver its new bytes.
TEST_P(TlsTransferTest, NeverEncryptsBlockedRecordAgain) {
  CreateSockets();
  ConnectSockets();
  SetSendBufferSize(server.descriptor(), 20'000);
  std::string buffer(500'000, 'a');
  const size_t written_size = server.Write(buffer).size;
  ASSERT_LT(written_size, buffer.size());
  std::string received;
  while (!received.ends_with('b')) {
    server.Write(std::string(100'000, 'b'));
    const IoResult result = client.Read(buffer);
    ASSERT_FALSE(IsConnectionLost(result.status));
    received.append(buffer, 0, result.size);
  }
  EXPECT_EQ(received.find('b'), written_size + kMaxRecordContentSize);
}

TEST_P(TlsTransferTest, FailsWritesAfterPeerHasClosed) {
  CreateSockets();
  ConnectSockets();
  client = {};
  EXPECT_EQ(server.Write("first").status, IoStatus::kFailed);
  EXPECT_EQ(server.Write("first").status, IoStatus::kFailed);
}

INSTANTIATE_TEST_SUITE_P(All, TlsTransferTest, testing::Combine(testing::Bool(), testing::Bool()));

// The parameters are is_server and allows_takeover of the StreamSocket.
class GnuTlsTransferTest : public testing::TestWithParam<std::tuple<bool, bool>> {
 protected:
  void ConnectSockets(const std::string& priorities, uint64_t records_per_key = 1'000'000) {
    auto [first, second] = CreateSocketPair();
    socket = MakeTlsSocket(std::move(first), is_server, {allows_takeover, records_per_key});
    peer = std::make_unique<GnuTlsSocket>(std::move(second), !is_server, priorities);
    CompleteHandshakes(socket, *peer);
  }

  // Returns the sequence number of the record.
  uint64_t SendRecordToPeer() {
    EXPECT_EQ(socket.Write("x").size, 1);
    char byte = 0;
    while (gnutls_record_recv(peer->session(), &byte, 1) == GNUTLS_E_AGAIN) continue;
    EXPECT_EQ(byte, 'x');
    return GetReadSequenceNumber(*peer) - 1;
  }

  const bool is_server = std::get<0>(GetParam());
  const bool allows_takeover = std::get<1>(GetParam());
  StreamSocket socket;
  std::unique_ptr<GnuTlsSocket> peer;
};

TEST_P(GnuTlsTransferTest, TakesOverOnlyTls13WithAesGcm) {
  uint64_t seed = 0;
  for (const auto& [priorities, is_supported] :
       {std::pair{":-CIPHER-ALL:+AES-128-GCM", true}, std::pair{":-CIPHER-ALL:+AES-256-GCM", true},
        std::pair{":-CIPHER-ALL:+CHACHA20-POLY1305", false}, std::pair{":-VERS-TLS1.3", false}}) {
    SCOPED_TRACE(priorities);
    ConnectSockets(priorities);
    EXPECT_EQ(IsTakenOver(socket), is_supported && allows_takeover && AesGcm::IsSupported());
    ExchangeRandomData(socket, *peer, ++seed);
    ExpectOrderlyShutdown(*peer, socket);
    ExpectOrderlyShutdown(socket, *peer);
  }
}

TEST_P(GnuTlsTransferTest, UpdatesKeyAtRecordLimit) {
  ConnectSockets("", /*records_per_key=*/3);
  for (const uint64_t expected : {0, 1, 2, 0, 1, 2, 0}) EXPECT_EQ(SendRecordToPeer(), expected);
}

TEST_P(GnuTlsTransferTest, UpdatesKeyOnlyIfPeerRequests) {
  ConnectSockets("");
  EXPECT_EQ(SendRecordToPeer(), 0);
  for (const bool is_requested : {false, true}) {
    ASSERT_EQ(gnutls_session_key_update(peer->session(), is_requested ? GNUTLS_KU_PEER : 0), 0);
    char byte = 0;
    EXPECT_EQ(socket.Read({&byte, 1}).status, IoStatus::kWantRead);
    EXPECT_EQ(SendRecordToPeer(), is_requested ? 0 : 1);
  }
  ExchangeRandomData(socket, *peer, 1);
}

INSTANTIATE_TEST_SUITE_P(All, GnuTlsTransferTest,
                         testing::Combine(testing::Bool(), testing::Bool()));

TEST(TlsServerTest, PrefersAes128UnlessClientPrefersChaCha20) {
  for (const auto& [priorities, expected] :
       {std::pair{":-CIPHER-ALL:+AES-256-GCM:+AES-128-GCM", GNUTLS_CIPHER_AES_128_GCM},
        std::pair{":-CIPHER-ALL:+CHACHA20-POLY1305:+AES-128-GCM",
                  GNUTLS_CIPHER_CHACHA20_POLY1305}}) {
    auto [first, second] = CreateSocketPair();
    StreamSocket server = MakeTlsSocket(std::move(first), true, {});
    GnuTlsSocket client(std::move(second), false, priorities);
    CompleteHandshakes(client, server);
    EXPECT_EQ(gnutls_cipher_get(client.session()), expected);
  }
}

TEST(TlsServerTest, HonorsMaxFragmentLength) {
  auto [first, second] = CreateSocketPair();
  StreamSocket server = MakeTlsSocket(std::move(first), true, {});
  StreamSocket client = MakeTlsSocket(std::move(second), false, {.allows_takeover = false});
  SSL_set_tlsext_max_fragment_length(client.tls_session(), TLSEXT_max_fragment_length_2048);
  CompleteHandshakes(client, server);
  ExchangeRandomData(client, server, 1);
}

}  // namespace
}  // namespace wavelength
