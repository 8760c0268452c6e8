#include "net/client_hello.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace wavelength {
namespace {

std::string EncodeVector(size_t length_size, const std::string& body) {
  std::string text;
  while (length_size-- > 0) text += static_cast<char>(body.size() >> (8 * length_size));
  return text + body;
}

std::string MakeMessage(const std::string& ticket, const std::string& protocol = "h2") {
  std::string extensions = std::string("\0\x33", 2) + EncodeVector(2, std::string(1200, 'k'));
  extensions +=
      std::string("\0\x10", 2) +
      EncodeVector(2, EncodeVector(2, EncodeVector(1, "http/1.1") + EncodeVector(1, protocol)));
  if (!ticket.empty()) {
    extensions += std::string("\0\x29", 2) +
                  EncodeVector(2, EncodeVector(2, EncodeVector(2, ticket) + "age.") + "binders");
  }
  return "\1" + EncodeVector(3, std::string(34, 'r') + EncodeVector(1, "session") +
                                    EncodeVector(2, "suites") + EncodeVector(1, "c") +
                                    EncodeVector(2, extensions));
}

std::string SplitIntoRecords(const std::string& message, size_t body_size) {
  std::string records;
  for (size_t offset = 0; offset < message.size(); offset += body_size) {
    records += "\x16\3\1" + EncodeVector(2, message.substr(offset, body_size));
  }
  return records;
}

TEST(ClientHelloTest, WaitsForTheWholeMessageAndFindsItsTicket) {
  for (const std::string ticket : {"", "a ticket"}) {
    for (const size_t body_size : {3, 500, 16'384}) {
      const std::string input = SplitIntoRecords(MakeMessage(ticket), body_size);
      for (size_t size = 0; size < input.size(); ++size) {
        const size_t required_size = SummarizeClientHello(input.substr(0, size)).required_size;
        ASSERT_GT(required_size, size);
        ASSERT_LE(required_size, input.size());
      }
      const ClientHelloSummary summary = SummarizeClientHello(input + "\x14 early data");
      EXPECT_EQ(summary.required_size, input.size());
      EXPECT_EQ(summary.ticket, ticket);
    }
  }
}

TEST(ClientHelloTest, FindsTheUrgency) {
  EXPECT_EQ(SummarizeClientHello(SplitIntoRecords(MakeMessage(""), 500)).urgency,
            HandshakeUrgency::kNormal);
  EXPECT_EQ(
      SummarizeClientHello(SplitIntoRecords(MakeMessage("", std::string(kUrgentProtocol)), 500))
          .urgency,
      HandshakeUrgency::kUrgent);
  const ClientHelloSummary summary = SummarizeClientHello(
      SplitIntoRecords(MakeMessage("a ticket", std::string(kDeferrableProtocol)), 500));
  EXPECT_EQ(summary.urgency, HandshakeUrgency::kDeferrable);
  EXPECT_EQ(summary.ticket, "a ticket");
}

TEST(ClientHelloTest, DoesNotWaitForAnotherProtocol) {
  EXPECT_EQ(SummarizeClientHello("GET / HTTP/1.1\r\n").required_size, 0);
}

TEST(ClientHelloTest, StaysWithinADamagedMessage) {
  const std::string original = SplitIntoRecords(MakeMessage("a ticket"), 500);
  Random random(1);
  for (int count = 0; count < 5000; ++count) {
    std::string input = original;
    input[random.DrawIndex(70)] = static_cast<char>(random.DrawBits());
    input[input.size() - 1 - random.DrawIndex(30)] = static_cast<char>(random.DrawBits());
    EXPECT_LT(SummarizeClientHello(input).ticket.size(), input.size());
  }
}

}  // namespace
}  // namespace wavelength
