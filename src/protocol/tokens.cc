#include "protocol/tokens.h"

#include <google/protobuf/stubs/common.h>
#include <openssl/core_names.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/rand.h>

#include <array>
#include <boost/algorithm/hex.hpp>
#include <boost/algorithm/string/split.hpp>
#include <boost/url/decode_view.hpp>
#include <boost/url/pct_string_view.hpp>

#include "base/check.h"
#include "base/number_text.h"
#include "base/quoted_text.h"
#include "protocol/http_message.h"

namespace wavelength {
namespace {

std::string EncodeHex(const unsigned char* bytes, size_t size) {
  std::string text(size * 2, '\0');
  boost::algorithm::hex_lower(bytes, bytes + size, text.begin());
  return text;
}

// Parses the 64-bit word at `index` of a sequence of hexadecimal words.
std::optional<uint64_t> ParseHexWordAt(std::string_view text, size_t index) {
  if (text.size() < (index + 1) * kHexWordLength) return std::nullopt;
  return ParseHexWord(text.substr(index * kHexWordLength, kHexWordLength));
}

constexpr size_t kMediaTokenLength = 3 * kHexWordLength + Signer::kSignatureLength;
// The two kinds of viewer token have different purposes, so that neither verifies as the other.
constexpr std::string_view kViewerPurpose = "viewer";
constexpr std::string_view kEntitlementPurpose = "entitlement";

std::string SignClaims(const Signer& signer, std::string_view purpose, std::string_view subject,
                       std::chrono::seconds expiry) {
  const std::string claims = fmt::format("{}.{}", subject, expiry.count());
  return fmt::format("{}.{}", claims, signer.SignMessage(purpose, claims));
}

// `subject` is "ID,ID:VIEWER".
Status ParseEntitlement(std::string_view subject, ViewerToken& token) {
  const size_t colon = subject.find(':');
  if (colon == std::string_view::npos) {
    return MakeInvalidArgument("the viewer token has no ':' after its title IDs");
  }
  token.viewer = subject.substr(colon + 1);
  std::vector<std::string>& ids = token.title_ids.emplace();
  boost::split(ids, subject.substr(0, colon), [](char character) { return character == ','; });
  for (std::string& id : ids) {
    const auto encoded = boost::urls::make_pct_string_view(id);
    if (!encoded) {
      return MakeInvalidArgument("title ID {} of the viewer token has an invalid percent-encoding",
                                 QuoteText(id));
    }
    id = encoded->decode();
  }
  return {};
}

}  // namespace

std::string GenerateSecret() {
  std::array<unsigned char, 32> bytes{};
  WL_CHECK(RAND_bytes(bytes.data(), bytes.size()) == 1);
  return EncodeHex(bytes.data(), bytes.size());
}

bool AreSecretsEqual(std::string_view left, std::string_view right) {
  return left.size() == right.size() && CRYPTO_memcmp(left.data(), right.data(), left.size()) == 0;
}

Signer::Signer(std::string_view secret) {
  EVP_MAC* algorithm = EVP_MAC_fetch(nullptr, OSSL_MAC_NAME_HMAC, nullptr);
  keyed_context_.reset(EVP_MAC_CTX_new(algorithm), EVP_MAC_CTX_free);
  EVP_MAC_free(algorithm);
  std::string digest = OSSL_DIGEST_NAME_SHA2_256;
  const std::array parameters{
      OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, digest.data(), 0),
      OSSL_PARAM_construct_end()};
  const std::string key(secret);  // Its data is not null even if it is empty.
  WL_CHECK(EVP_MAC_init(keyed_context_.get(), reinterpret_cast<const unsigned char*>(key.data()),
                        key.size(), parameters.data()) == 1);
}

Signer::Signer(std::span<const std::string> secrets) : Signer(secrets.front()) {
  if (secrets.size() > 1) alternate_ = std::make_shared<const Signer>(secrets.subspan(1));
}

std::string Signer::SignMessage(std::string_view purpose, std::string_view message) const {
  const std::unique_ptr<EVP_MAC_CTX, decltype(&EVP_MAC_CTX_free)> context(
      EVP_MAC_CTX_dup(keyed_context_.get()), EVP_MAC_CTX_free);
  for (const std::string_view part : {purpose, std::string_view(":"), message}) {
    WL_CHECK(EVP_MAC_update(context.get(), reinterpret_cast<const unsigned char*>(part.data()),
                            part.size()) == 1);
  }
  std::array<unsigned char, EVP_MAX_MD_SIZE> code{};
  size_t code_size = 0;
  WL_CHECK(EVP_MAC_final(context.get(), code.data(), &code_size, code.size()) == 1);
  return EncodeHex(code.data(), kSignatureLength / 2);
}

uint64_t Signer::HashMessage(std::string_view purpose, std::string_view message) const {
  return *ParseHexWordAt(SignMessage(purpose, message), 0);
}

std::string SignStreamId(const Signer& signer, StreamId id) {
  const std::string digits = FormatStreamId(id);
  return digits + signer.SignMessage("stream", digits);
}

std::optional<StreamId> VerifyStreamId(const Signer& signer, std::string_view public_id) {
  const std::optional<StreamId> id = ParseStreamId(public_id);
  const auto sign = [&](const Signer& key) { return SignStreamId(key, *id); };
  return id && signer.HasSigned(public_id, sign) ? id : std::nullopt;
}

std::string FormatStreamId(StreamId id) { return FormatHexWord(id); }

std::optional<StreamId> ParseStreamId(std::string_view text) {
  if (text.size() != kHexWordLength && text.size() != kHexWordLength + Signer::kSignatureLength) {
    return std::nullopt;
  }
  return ParseHexWordAt(text, 0);
}

std::string SignMediaToken(const Signer& signer, const MediaToken& token, std::string_view relay) {
  const std::string fields = fmt::format("{:016x}{:016x}{:016x}", token.stream_id, token.generation,
                                         static_cast<uint64_t>(token.expiry.count()));
  // No name of a relay contains '/'.
  const std::string message =
      fmt::format("{}{}{}{}", fields, relay, token.territory.empty() ? "" : "/", token.territory);
  return fields + signer.SignMessage("media", message) + token.territory;
}

std::optional<MediaToken> VerifyMediaToken(const Signer& signer, std::string_view text,
                                           std::string_view relay) {
  MediaToken token{.stream_id = ParseHexWordAt(text, 0).value_or(0),
                   .generation = ParseHexWordAt(text, 1).value_or(0),
                   .expiry = Duration(ParseHexWordAt(text, 2).value_or(0)),
                   .territory = std::string(text.substr(std::min(text.size(), kMediaTokenLength)))};
  const auto sign = [&](const Signer& key) { return SignMediaToken(key, token, relay); };
  if (!signer.HasSigned(text, sign)) return std::nullopt;
  return token;
}

std::string SignViewerToken(const Signer& signer, std::string_view viewer,
                            std::chrono::seconds expiry) {
  return SignClaims(signer, kViewerPurpose, viewer, expiry);
}

std::string SignEntitlementToken(const Signer& signer, std::span<const std::string> title_ids,
                                 std::string_view viewer, std::chrono::seconds expiry) {
  std::vector<std::string> encoded_ids;
  for (const std::string& id : title_ids) encoded_ids.push_back(EncodeUrlComponent(id));
  return SignClaims(signer, kEntitlementPurpose,
                    fmt::format("{}:{}", fmt::join(encoded_ids, ","), viewer), expiry);
}

Result<ViewerToken> VerifyViewerToken(const Signer& signer, std::string_view text) {
  const std::string_view claims = text.substr(0, text.rfind('.'));
  const size_t separator = claims.rfind('.');
  const std::string_view subject = claims.substr(0, separator);
  const std::chrono::seconds expiry(ParseNumber<int64_t>(claims.substr(separator + 1)).value_or(0));
  const auto is_signed_for = [&](std::string_view purpose) {
    return signer.HasSigned(
        text, [&](const Signer& key) { return SignClaims(key, purpose, subject, expiry); });
  };
  ViewerToken token{std::string(subject), expiry};
  if (!is_signed_for(kViewerPurpose)) {
    if (!is_signed_for(kEntitlementPurpose)) {
      return MakeError(ErrorCode::kPermissionDenied, "the viewer token is missing or invalid");
    }
    WL_RETURN_IF_ERROR(ParseEntitlement(subject, token));
  }
  // The viewer goes into the log, whose parser rejects other encodings.
  if (!google::protobuf::internal::IsStructurallyValidUTF8(std::string(subject))) {
    return MakeInvalidArgument("the viewer of the viewer token is not UTF-8");
  }
  return token;
}

}  // namespace wavelength
