#include "net/records/record_cipher.h"

#include <openssl/core_names.h>
#include <openssl/crypto.h>
#include <openssl/kdf.h>
#include <openssl/params.h>
#include <openssl/sha.h>

#include <boost/endian/conversion.hpp>
#include <vector>

#include "base/check.h"

namespace wavelength {
namespace {

bool IsAes128(const TrafficSecret& secret) { return secret.size == SHA256_DIGEST_LENGTH; }

OSSL_PARAM MakeBytesParameter(const char* name, const void* data, size_t size) {
  return OSSL_PARAM_construct_octet_string(name, const_cast<void*>(data), size);
}

// HKDF-Expand-Label with an empty context.
TrafficSecret ExpandLabel(const TrafficSecret& secret, std::string_view label, size_t size) {
  static EVP_KDF* const function = EVP_KDF_fetch(nullptr, OSSL_KDF_NAME_TLS1_3_KDF, nullptr);
  const std::unique_ptr<EVP_KDF_CTX, decltype(&EVP_KDF_CTX_free)> context(EVP_KDF_CTX_new(function),
                                                                          EVP_KDF_CTX_free);
  constexpr std::string_view kPrefix = "tls13 ";
  int mode = EVP_KDF_HKDF_MODE_EXPAND_ONLY;
  std::string digest = IsAes128(secret) ? OSSL_DIGEST_NAME_SHA2_256 : OSSL_DIGEST_NAME_SHA2_384;
  const std::array parameters{
      OSSL_PARAM_construct_int(OSSL_KDF_PARAM_MODE, &mode),
      OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, digest.data(), 0),
      MakeBytesParameter(OSSL_KDF_PARAM_KEY, secret.bytes.data(), secret.size),
      MakeBytesParameter(OSSL_KDF_PARAM_PREFIX, kPrefix.data(), kPrefix.size()),
      MakeBytesParameter(OSSL_KDF_PARAM_LABEL, label.data(), label.size()),
      OSSL_PARAM_construct_end()};
  TrafficSecret result{.size = size};
  WL_CHECK(EVP_KDF_derive(context.get(), result.bytes.data(), size, parameters.data()) == 1);
  return result;
}

AesGcm DeriveKey(const TrafficSecret& secret) {
  WL_CHECK(IsAes128(secret) || secret.size == SHA384_DIGEST_LENGTH);
  const TrafficSecret key = ExpandLabel(secret, "key", IsAes128(secret) ? 16 : 32);
  return AesGcm({key.bytes.data(), key.size});
}

AesGcm::Nonce DeriveIv(const TrafficSecret& secret) {
  AesGcm::Nonce iv;
  std::copy_n(ExpandLabel(secret, "iv", iv.size()).bytes.data(), iv.size(), iv.data());
  return iv;
}

}  // namespace

std::span<char> GetBatchBuffer() {
  thread_local std::vector<char> buffer(kMaxBatchRecordCount * kMaxRecordSize);
  return buffer;
}

TrafficSecret::~TrafficSecret() { OPENSSL_cleanse(bytes.data(), bytes.size()); }

RecordCipher::RecordCipher(const TrafficState& state)
    : state_(state), key_(DeriveKey(state.secret)), iv_(DeriveIv(state.secret)) {}

size_t RecordCipher::SealRecord(ContentType type, IovecRange content, char* output) {
  const size_t record_size = content.size() + kRecordOverhead;
  const size_t length = record_size - kRecordHeaderSize;
  const std::array<char, kRecordHeaderSize> header{static_cast<char>(ContentType::kApplicationData),
                                                   3, 3, static_cast<char>(length >> 8),
                                                   static_cast<char>(length)};
  std::ranges::copy(header, output);
  const auto type_byte = static_cast<char>(type);
  key_.Encrypt(TakeNonce(), {output, kRecordHeaderSize}, content, {&type_byte, 1},
               output + kRecordHeaderSize);
  return record_size;
}

void RecordCipher::AppendRecords(ContentType type, std::string_view content, std::string& output) {
  const iovec buffer = MakeIovec(content);
  for (IovecRange rest({&buffer, 1}); !rest.empty();) {
    const IovecRange fragment = rest.TakePrefix(kMaxRecordContentSize);
    const size_t offset = output.size();
    output.resize(offset + fragment.size() + kRecordOverhead);
    SealRecord(type, fragment, &output[offset]);
  }
}

void RecordCipher::DiscardRecords(size_t record_count) {
  WL_CHECK(record_count <= state_.sequence_number);
  state_.sequence_number -= record_count;
}

bool RecordCipher::OpenRecord(std::string_view record, IovecRange head, char* tail) {
  return key_.Decrypt(TakeNonce(), record.substr(0, kRecordHeaderSize),
                      record.substr(kRecordHeaderSize), head, tail);
}

void RecordCipher::UpdateKey() {
  state_ = {ExpandLabel(state_.secret, "traffic upd", state_.secret.size)};
  key_ = DeriveKey(state_.secret);
  iv_ = DeriveIv(state_.secret);
}

AesGcm::Nonce RecordCipher::TakeNonce() {
  AesGcm::Nonce nonce = iv_;
  uint8_t* suffix = &nonce[nonce.size() - sizeof(uint64_t)];
  boost::endian::store_big_u64(suffix,
                               boost::endian::load_big_u64(suffix) ^ state_.sequence_number++);
  return nonce;
}

}  // namespace wavelength
