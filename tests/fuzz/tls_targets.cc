// What an authenticated TLS peer sends after the handshake.

#include "tests/fuzz/fuzz_target.h"
#include "tests/net/tls_endpoints.h"

namespace wavelength {
namespace {

using namespace std::string_literals;

// An input is a list of records: a byte of these flags, a size byte, and a plaintext of that size.
enum RecordFlag : uint8_t {
  kUpdatesKey = 1,  // After this record.
  kIsLong = 2,      // The plaintext gets a prefix of kLongPrefixSize bytes.
  kIsDamaged = 4,
  kIsUnprotected = 8,  // The plaintext is sent as it is.
};
constexpr size_t kLongPrefixSize = kMaxRecordContentSize - 128;
// All fit into a socket's buffer.
constexpr int kMaxRecordCount = 8;

std::string EncodeRecord(uint8_t flags, const std::string& plaintext) {
  return std::string{static_cast<char>(flags), static_cast<char>(plaintext.size())} + plaintext;
}

std::string SealRecords(std::string_view input, const TrafficSecret& secret) {
  RecordCipher cipher({secret});
  std::string output;
  for (int count = 0; count < kMaxRecordCount && input.size() > 2; ++count) {
    const auto flags = static_cast<uint8_t>(input[0]);
    std::string plaintext(input.substr(2, std::max<uint8_t>(input[1], 1)));
    input.remove_prefix(2 + plaintext.size());
    if (flags & kIsLong) plaintext.insert(0, kLongPrefixSize, 'x');
    const iovec content{plaintext.data(), plaintext.size() - 1};
    std::string record(content.iov_len + kRecordOverhead, '\0');
    cipher.SealRecord(ContentType{plaintext.back()}, IovecRange({&content, 1}), record.data());
    if (flags & kIsDamaged) record[input.size() % record.size()] ^= 1;
    if (flags & kUpdatesKey) cipher.UpdateKey();
    output += flags & kIsUnprotected ? plaintext : record;
  }
  return output;
}

struct ReadOutcome {
  bool operator==(const ReadOutcome&) const = default;

  std::string data;
  IoStatus status = IoStatus::kWantRead;
};

// Sends the records of `input` to a client in two parts, and reads into two buffers of `read_size`.
ReadOutcome ReadRecords(std::string_view input, bool allows_takeover, size_t first_part_size,
                        size_t read_size) {
  auto [first, second] = CreateSocketPair();
  StreamSocket client = MakeTlsSocket(std::move(first), /*is_server=*/false, {allows_takeover});
  GnuTlsSocket server(std::move(second), /*is_server=*/true);
  CompleteHandshakes(client, server);
  const std::string records = SealRecords(input, server.write_secret());
  first_part_size %= records.size() + 1;
  std::vector<char> head(read_size);
  std::vector<char> tail(read_size);
  const std::array buffers{iovec{head.data(), read_size}, iovec{tail.data(), read_size}};
  ReadOutcome outcome;
  for (const std::string& part :
       {records.substr(0, first_part_size), records.substr(first_part_size)}) {
    WL_CHECK(send(server.descriptor(), part.data(), part.size(), 0) == std::ssize(part));
    do {
      const IoResult result = client.ReadVector(buffers);
      IovecRange(buffers).GetPrefix(result.size).VisitParts([&](std::span<char> bytes) {
        outcome.data.append(bytes.data(), bytes.size());
      });
      outcome.status = result.status;
    } while (outcome.status == IoStatus::kOk);
  }
  return outcome;
}

// The two record layers detect some invalid input at different records, and have different limits.
bool FuzzTlsRecords(std::string_view input) {
  if (!AesGcm::IsSupported()) return true;
  const size_t hash = std::hash<std::string_view>()(input);
  const ReadOutcome whole = ReadRecords(input, true, 0, 4 * kMaxRecordSize);
  WL_CHECK(whole == ReadRecords(input, true, hash >> 16, 1 + hash % (size_t{8} << hash % 13)));
  const ReadOutcome reference = ReadRecords(input, false, 0, kMaxRecordSize);
  WL_CHECK(whole.data.starts_with(reference.data) || reference.data.starts_with(whole.data));
  if (whole.status == IoStatus::kFailed) return false;
  const bool is_at_alert_limit = TakeTlsError() == "too many warn alerts";
  const bool is_awaiting_input = whole.status == IoStatus::kWantRead;
  WL_CHECK(is_at_alert_limit || whole.data == reference.data);
  WL_CHECK(is_at_alert_limit || whole.status == reference.status ||
           (is_awaiting_input && reference.status == IoStatus::kFailed));
  return true;
}

SeedInputs MakeTlsSeeds() {
  const std::string ticket{4, 0, 0, 14, 0, 0, 1, 0, 1, 2, 3, 4, 0, 0, 1, 't', 0, 0};
  const std::string data = EncodeRecord(0, "data\x17") + EncodeRecord(kIsLong, "padded\x17\0\0"s);
  return {data + EncodeRecord(0, "\1\0\x15"s),
          EncodeRecord(0, ticket + "\x18\0\x16"s) + EncodeRecord(kUpdatesKey, "\0\1\1\x16"s) + data,
          EncodeRecord(0, "\x17") + EncodeRecord(0, "\1\x5a\x15") + data};
}

const FuzzRegistration kTlsRecords("tls_records", {FuzzTlsRecords, MakeTlsSeeds});

}  // namespace
}  // namespace wavelength
