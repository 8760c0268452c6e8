// Unusual and invalid records. Most cases also run on OpenSSL's record layer, as the reference.

#include <gtest/gtest.h>
#include <sys/ioctl.h>

#include "net/records/record_reader.h"
#include "tests/net/tls_endpoints.h"

namespace wavelength {
namespace {

using namespace std::string_literals;
using enum ContentType;

std::string MakeKeyUpdate(char request = 0) { return {SSL3_MT_KEY_UPDATE, 0, 0, 1, request}; }

// A lifetime, an age offset, an empty nonce, a ticket of one byte, and no extensions.
std::string MakeTicket() {
  return {SSL3_MT_NEWSESSION_TICKET, 0, 0, 14, 0, 0, 1, 0, 1, 2, 3, 4, 0, 0, 1, 't', 0, 0};
}

// The parameter is allows_takeover.
class TlsRecordTest : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override {
    if (!AesGcm::IsSupported()) GTEST_SKIP() << "the records are sealed with libipsec-mb";
    ConnectSockets();
  }

  void ConnectSockets(bool is_server = false) {
    auto [first, second] = CreateSocketPair();
    socket = MakeTlsSocket(std::move(first), is_server, {.allows_takeover = GetParam()}, *context);
    peer = std::make_unique<GnuTlsSocket>(std::move(second), !is_server);
    CompleteHandshakes(socket, *peer);
    cipher = std::make_unique<RecordCipher>(TrafficState{peer->write_secret()});
  }

  std::string SealRecord(ContentType type, std::string_view content) const {
    const iovec buffer = MakeIovec(content);
    std::string record(content.size() + kRecordOverhead, '\0');
    cipher->SealRecord(type, IovecRange({&buffer, 1}), record.data());
    return record;
  }
  void SendBytes(std::string_view bytes) const {
    ASSERT_EQ(send(peer->descriptor(), bytes.data(), bytes.size(), 0), bytes.size());
  }
  void SendRecord(ContentType type, std::string_view content) const {
    SendBytes(SealRecord(type, content));
  }
  void SendPaddedRecord(ContentType type, const std::string& content, size_t padding_size) const {
    SendRecord(ContentType{0},
               content + static_cast<char>(type) + std::string(padding_size - 1, 0));
  }

  void ExpectInput(std::string_view expected_data, IoStatus expected_status,
                   size_t read_size = 50'000) {
    std::string data;
    IoResult result;
    while (result.status == IoStatus::kOk) {
      std::string buffer(read_size, '\0');
      result = socket.Read(buffer);
      data.append(buffer, 0, result.size);
    }
    EXPECT_EQ(data, expected_data);
    EXPECT_EQ(result.status, expected_status);
  }

  // Also replaces the failed connection.
  void ExpectFatalAlert(std::optional<int> expected_alert = std::nullopt) {
    ExpectInput("", IoStatus::kFailed);
    EXPECT_TRUE(IsConnectionLost(socket.Write("x").status));
    char byte = 0;
    EXPECT_EQ(gnutls_record_recv(peer->session(), &byte, 1), GNUTLS_E_FATAL_ALERT_RECEIVED);
    if (expected_alert) {
      EXPECT_EQ(gnutls_alert_get(peer->session()), *expected_alert);
    }
    ConnectSockets();
  }

  const std::shared_ptr<const TlsContext> context =
      TlsContext::CopyWithTicketCache(GetTestContext());
  StreamSocket socket;
  std::unique_ptr<GnuTlsSocket> peer;
  std::unique_ptr<RecordCipher> cipher;
};

TEST_P(TlsRecordTest, RemovesPaddingAndSkipsEmptyRecords) {
  for (const size_t read_size : {1, 3, 4, 5, 50'000}) {
    SendPaddedRecord(kApplicationData, "a\0\0"s, 1);
    SendRecord(kApplicationData, "");
    SendPaddedRecord(kApplicationData, "", 9);
    SendPaddedRecord(kApplicationData, "b", kMaxRecordContentSize - 1);
    SendRecord(kApplicationData, "c");
    ExpectInput("a\0\0bc"s, IoStatus::kWantRead, read_size);
  }
}

TEST_P(TlsRecordTest, ReturnsNothingOfIncompleteRecord) {
  for (const char byte : SealRecord(kApplicationData, "data")) {
    ExpectInput("", IoStatus::kWantRead);
    EXPECT_FALSE(socket.HasBufferedInput());
    SendBytes({&byte, 1});
  }
  ExpectInput("data", IoStatus::kWantRead);
}

// A worker that is handed a socket after an exchange of messages waits until it is readable.
TEST_P(TlsRecordTest, LeavesLaterRecordsInKernel) {
  for (const size_t size : {size_t{1}, size_t{100}, kMaxRecordContentSize}) {
    for (int count = 0; count < 4; ++count) SendRecord(kApplicationData, std::string(size, 'x'));
    std::string buffer(3 * size, '\0');
    EXPECT_EQ(socket.Read(buffer).size, buffer.size());
    EXPECT_FALSE(socket.HasBufferedInput());
    int unread_size = 0;
    ioctl(socket.descriptor(), FIONREAD, &unread_size);
    EXPECT_EQ(unread_size, size + kRecordOverhead);
    ExpectInput(std::string(size, 'x'), IoStatus::kWantRead);
  }
}

TEST_P(TlsRecordTest, AcceptsFragmentedAndCoalescedMessages) {
  const std::string messages = MakeTicket() + MakeTicket() + MakeKeyUpdate();
  for (size_t size = 1; size <= messages.size(); ++size) {
    for (size_t offset = 0; offset < messages.size(); offset += size) {
      SendPaddedRecord(kHandshake, messages.substr(offset, size), size);
    }
    cipher->UpdateKey();
    SendRecord(kApplicationData, "data");
    ExpectInput("data", IoStatus::kWantRead, size);
    EXPECT_TRUE(SSL_SESSION_has_ticket(SSL_get_session(socket.tls_session())));
  }
}

TEST_P(TlsRecordTest, IgnoresRecordsAfterCloseNotify) {
  SendRecord(kApplicationData, "before");
  SendRecord(kAlert, std::string{SSL3_AL_WARNING, SSL_AD_USER_CANCELLED});
  SendRecord(kAlert, std::string{SSL3_AL_WARNING, SSL_AD_CLOSE_NOTIFY});
  SendRecord(kApplicationData, "after");
  ExpectInput("before", IoStatus::kClosed);
  ExpectInput("", IoStatus::kClosed);
  EXPECT_EQ(socket.Write("reply").size, 5);
}

TEST_P(TlsRecordTest, FailsAtEndWithoutCloseNotify) {
  shutdown(peer->descriptor(), SHUT_WR);
  ExpectInput("", IoStatus::kFailed);
  EXPECT_EQ(TakeTlsError(), "unexpected eof while reading");
}

TEST_P(TlsRecordTest, FailsAtEndWithinRecord) {
  const std::string record = SealRecord(kAlert, std::string{SSL3_AL_WARNING, SSL_AD_CLOSE_NOTIFY});
  SendBytes(record.substr(0, record.size() - 1));
  shutdown(peer->descriptor(), SHUT_WR);
  ExpectInput("", IoStatus::kFailed);
}

TEST_P(TlsRecordTest, ReportsPeerAlert) {
  SendRecord(kAlert, std::string{SSL3_AL_WARNING, SSL_AD_INTERNAL_ERROR});
  ExpectInput("", IoStatus::kFailed);
  EXPECT_EQ(TakeTlsError(), "tlsv1 alert internal error");
  EXPECT_TRUE(IsConnectionLost(socket.Write("x").status));
}

TEST_P(TlsRecordTest, RejectsReplayedAndSkippedRecords) {
  const std::string record = SealRecord(kApplicationData, "once");
  SendBytes(record);
  ExpectInput("once", IoStatus::kWantRead);
  SendBytes(record);
  ExpectFatalAlert(SSL_AD_BAD_RECORD_MAC);

  SealRecord(kApplicationData, "first");
  SendRecord(kApplicationData, "second");
  ExpectFatalAlert(SSL_AD_BAD_RECORD_MAC);
}

TEST_P(TlsRecordTest, RejectsOversizedRecords) {
  SendRecord(kApplicationData, std::string(kMaxRecordContentSize + 1, 'x'));
  ExpectFatalAlert(SSL_AD_RECORD_OVERFLOW);
  SendBytes("\x17\x03\x03\xff\xff");
  ExpectFatalAlert(SSL_AD_RECORD_OVERFLOW);
}

TEST_P(TlsRecordTest, RejectsUnprotectedRecords) {
  for (const std::string& record : {"\x14\3\3\0\1\1"s, "\x15\3\3\0\2\1\0"s,
                                    "\x16\3\3\0\5"s + MakeKeyUpdate(), "\x17\3\3\0\1x"s}) {
    SCOPED_TRACE(testing::PrintToString(record));
    SendBytes(record);
    ExpectFatalAlert();
  }
}

TEST_P(TlsRecordTest, RejectsInvalidContent) {
  const std::vector<std::pair<ContentType, std::string>> records{
      {ContentType{0}, "\0\0"s},
      {ContentType{SSL3_RT_CHANGE_CIPHER_SPEC}, "\1"},
      {kAlert, ""},
      {kAlert, "\1"},
      {kAlert, "\1\0\1\0"s},
      {kHandshake, ""},
      {kHandshake, MakeKeyUpdate(2)},
      {kHandshake, MakeKeyUpdate() + MakeKeyUpdate()},
      {kHandshake, {SSL3_MT_KEY_UPDATE, 0, 0, 2, 0, 0}},
      {kHandshake, {SSL3_MT_CERTIFICATE_REQUEST, 0, 0, 3, 0, 0, 0}},
      {kHandshake, {SSL3_MT_NEWSESSION_TICKET, 0, 0, 1, 0}},
      {kHandshake, {SSL3_MT_NEWSESSION_TICKET, 3, 0, 0}}};
  for (const auto& [type, content] : records) {
    SCOPED_TRACE(testing::PrintToString(content + static_cast<char>(type)));
    SendRecord(type, content);
    ExpectFatalAlert();
  }
}

TEST_P(TlsRecordTest, ServerRejectsTicket) {
  ConnectSockets(/*is_server=*/true);
  SendRecord(kHandshake, MakeTicket());
  ExpectInput("", IoStatus::kFailed);
  EXPECT_EQ(TakeTlsError(), "unexpected message");
}

INSTANTIATE_TEST_SUITE_P(All, TlsRecordTest, testing::Bool());

// Properties that OpenSSL does not have, or does not state.
using RecordReaderTest = TlsRecordTest;

TEST_P(RecordReaderTest, LeavesNoUnauthenticatedByteInBuffer) {
  const std::string content(100, 'x');
  for (size_t index = 0; index < content.size() + kRecordOverhead; ++index) {
    ConnectSockets();
    SendRecord(kApplicationData, "valid");
    std::string record = SealRecord(kApplicationData, content);
    record[index] ^= 1;
    SendBytes(record + SealRecord(kApplicationData, std::string(300, 'y')));
    std::string buffer(1000, '\0');
    EXPECT_EQ(socket.Read(buffer).size, 5);
    EXPECT_EQ(buffer, "valid" + std::string(995, '\0'));
    EXPECT_TRUE(socket.HasBufferedInput());
    ExpectInput("", IoStatus::kFailed);
  }
}

TEST_P(RecordReaderTest, RejectsDataWithinHandshakeMessage) {
  SendRecord(kHandshake, MakeKeyUpdate().substr(0, 2));
  SendRecord(kApplicationData, "data");
  ExpectFatalAlert(SSL_AD_UNEXPECTED_MESSAGE);
}

TEST_P(RecordReaderTest, LimitsRecordsWithoutData) {
  std::string records;
  for (int count = 0; count <= RecordReader::kMaxControlRecordsPerRead; ++count) {
    records += SealRecord(kApplicationData, "");
  }
  SendBytes(records);
  ExpectFatalAlert(SSL_AD_UNEXPECTED_MESSAGE);
}

TEST_P(RecordReaderTest, LimitsKeyUpdatesWithoutData) {
  for (int count = 0; count <= RecordReader::kMaxConsecutiveKeyUpdates; ++count) {
    ExpectInput("", IoStatus::kWantRead);
    SendRecord(kHandshake, MakeKeyUpdate());
    cipher->UpdateKey();
  }
  ExpectFatalAlert(SSL_AD_UNEXPECTED_MESSAGE);
}

INSTANTIATE_TEST_SUITE_P(All, RecordReaderTest, testing::Values(true));

}  // namespace
}  // namespace wavelength
