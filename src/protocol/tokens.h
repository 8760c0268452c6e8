#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/units.h"
#include "protocol/stream_id.h"

struct evp_mac_ctx_st;

namespace wavelength {

// Returns 256 bits from the system's secure generator, as 64 hexadecimal digits.
std::string GenerateSecret();

// A comparison whose running time does not reveal where the arguments differ.
bool AreSecretsEqual(std::string_view left, std::string_view right);

// HMAC-SHA256 under one secret. Thread-safe and cheap to copy.
class Signer {
 public:
  static constexpr size_t kSignatureLength = 32;

  explicit Signer(std::string_view secret);
  // Signs with the first of `secrets`. The others are for verification during a rotation.
  explicit Signer(std::span<const std::string> secrets);

  // Returns 128 bits as hexadecimal digits. A signature is valid only for its `purpose`.
  std::string SignMessage(std::string_view purpose, std::string_view message) const;
  // The first 64 bits of the same code.
  uint64_t HashMessage(std::string_view purpose, std::string_view message) const;
  // Whether `sign`, which takes a Signer, returns `text` for one of the secrets.
  bool HasSigned(std::string_view text, const auto& sign) const {
    return AreSecretsEqual(text, sign(*this)) || (alternate_ && alternate_->HasSigned(text, sign));
  }
  // Signs with the next of the secrets. Null if there is none.
  const Signer* alternate() const { return alternate_.get(); }

 private:
  std::shared_ptr<evp_mac_ctx_st> keyed_context_;
  std::shared_ptr<const Signer> alternate_;  // For the remaining secrets; may be null.
};

// The stream ID that viewers see, which authorizes calls about that stream.
std::string SignStreamId(const Signer& signer, StreamId id);
std::optional<StreamId> VerifyStreamId(const Signer& signer, std::string_view public_id);

// The 16 hexadecimal digits that start a public ID and name the stream to operators.
std::string FormatStreamId(StreamId id);
// Accepts those digits or a public ID, and verifies nothing.
std::optional<StreamId> ParseStreamId(std::string_view text);

// A relay serves media at this path followed by a media token.
inline constexpr std::string_view kRelayMediaPath = "/v1/media/";
// This query parameter is the total of Content-Range, which then even a range from byte 0 gets.
inline constexpr std::string_view kLengthParameter = "length";
// A player takes a disconnection at or past that total for the end. With this parameter, a stream
// that outgrows the total is reset just before it, so that its player reconnects and learns
// another.
inline constexpr std::string_view kRenewalParameter = "renews";

// Permission to read one stream from one relay.
struct MediaToken {
  StreamId stream_id = 0;
  uint64_t generation = 0;
  Duration expiry{};      // In the ledger time of the stream's shard.
  std::string territory;  // If not empty, only its addresses may read the stream.
};

std::string SignMediaToken(const Signer& signer, const MediaToken& token, std::string_view relay);
// Absent unless `text` was signed for `relay`. The caller checks the expiry and the generation.
std::optional<MediaToken> VerifyMediaToken(const Signer& signer, std::string_view text,
                                           std::string_view relay);

// A viewer token is issued by the broadcaster's login service; docs/security.md has the format.
// Times count from the Unix epoch.
std::string SignViewerToken(const Signer& signer, std::string_view viewer,
                            std::chrono::seconds expiry);
// A viewer token that permits only `title_ids`.
std::string SignEntitlementToken(const Signer& signer, std::span<const std::string> title_ids,
                                 std::string_view viewer, std::chrono::seconds expiry);

struct ViewerToken {
  std::string viewer;
  std::chrono::seconds expiry{};
  std::optional<std::vector<std::string>> title_ids;  // Absent: it permits every title.
};

// kPermissionDenied for a wrong signature. The caller checks the expiry.
Result<ViewerToken> VerifyViewerToken(const Signer& signer, std::string_view text);

}  // namespace wavelength
