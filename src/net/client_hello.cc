#include "net/client_hello.h"

#include <cstdint>

// The layout is that of RFC 8446, sections 4, 4.1.2, 4.2.11 and 5.1, and of RFC 7301.
namespace wavelength {
namespace {

constexpr char kHandshakeContentType = 22;
constexpr size_t kRecordHeaderSize = 5;
constexpr size_t kMessageHeaderSize = 4;
constexpr size_t kVersionAndRandomSize = 34;
constexpr size_t kAlpnExtensionType = 16;
constexpr size_t kPreSharedKeyExtensionType = 41;

// These consume the start of `input`, or all of it if it is too short.
std::string_view TakeBytes(std::string_view& input, size_t size) {
  const std::string_view bytes = input.substr(0, size);
  input.remove_prefix(bytes.size());
  return bytes;
}

size_t TakeInteger(std::string_view& input, size_t size) {
  size_t value = 0;
  for (const char byte : TakeBytes(input, size)) value = value << 8 | static_cast<uint8_t>(byte);
  return value;
}

std::string_view TakeVector(std::string_view& input, size_t length_size) {
  const size_t size = TakeInteger(input, length_size);
  return TakeBytes(input, size);
}

// The size of the header and the body of the record or message that `input` starts with. The header
// ends with the body's size, in `length_size` bytes.
size_t GetFramedSize(std::string_view input, size_t header_size, size_t length_size) {
  if (input.size() < header_size) return header_size;
  input.remove_prefix(header_size - length_size);
  return header_size + TakeInteger(input, length_size);
}

void ReadExtensions(std::string_view message, ClientHelloSummary& summary) {
  TakeBytes(message, kMessageHeaderSize + kVersionAndRandomSize);
  // The session ID, the cipher suites and the compression methods.
  for (const size_t length_size : {1, 2, 1}) TakeVector(message, length_size);
  for (std::string_view extensions = TakeVector(message, 2); !extensions.empty();) {
    const size_t type = TakeInteger(extensions, 2);
    std::string_view data = TakeVector(extensions, 2);
    std::string_view entries = TakeVector(data, 2);
    if (type == kPreSharedKeyExtensionType) {
      summary.ticket = TakeVector(entries, 2);
      return;
    }
    while (type == kAlpnExtensionType && !entries.empty()) {
      const std::string_view protocol = TakeVector(entries, 1);
      if (protocol == kDeferrableProtocol) summary.urgency = HandshakeUrgency::kDeferrable;
      if (protocol == kUrgentProtocol) summary.urgency = HandshakeUrgency::kUrgent;
    }
  }
}

}  // namespace

ClientHelloSummary SummarizeClientHello(std::string_view input) {
  std::string message;
  size_t offset = 0;
  while (message.size() < GetFramedSize(message, kMessageHeaderSize, 3)) {
    const std::string_view record = input.substr(offset);
    if (!record.empty() && record.front() != kHandshakeContentType) return {};
    const size_t record_size = GetFramedSize(record, kRecordHeaderSize, 2);
    offset += record_size;
    if (offset > input.size()) return {.required_size = offset};
    message += record.substr(kRecordHeaderSize, record_size - kRecordHeaderSize);
  }
  ClientHelloSummary summary{.required_size = offset};
  ReadExtensions(message, summary);
  return summary;
}

}  // namespace wavelength
