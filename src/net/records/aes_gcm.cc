#include "net/records/aes_gcm.h"

#include <openssl/crypto.h>

#include <cstdlib>

#include "base/check.h"
#include "base/prefetch.h"

#ifdef WAVELENGTH_HAS_IPSEC_MB
#include <intel-ipsec-mb.h>
#endif

namespace wavelength {

#ifdef WAVELENGTH_HAS_IPSEC_MB

namespace {

struct GcmFunctions {
  aes_gcm_pre_t expand_key;
  aes_gcm_init_t begin_message;
  aes_gcm_enc_dec_update_t encrypt_part;
  aes_gcm_enc_dec_finalize_t finish_encryption;
  aes_gcm_enc_dec_update_t decrypt_part;
  aes_gcm_enc_dec_finalize_t finish_decryption;
};

struct GcmLibrary {
  bool is_supported = false;
  GcmFunctions aes_128{};
  GcmFunctions aes_256{};
};

GcmLibrary LoadLibrary() {
  const std::unique_ptr<IMB_MGR, decltype(&free_mb_mgr)> manager(alloc_mb_mgr(0), free_mb_mgr);
  if (!manager || (manager->features & IMB_CPUFLAGS_SSE) != IMB_CPUFLAGS_SSE) return {};
  init_mb_mgr_auto(manager.get(), nullptr);
  if (imb_get_errno(manager.get()) != 0) return {};  // Includes a failed self-test.
  return {true,
          {manager->gcm128_pre, manager->gcm128_init, manager->gcm128_enc_update,
           manager->gcm128_enc_finalize, manager->gcm128_dec_update, manager->gcm128_dec_finalize},
          {manager->gcm256_pre, manager->gcm256_init, manager->gcm256_enc_update,
           manager->gcm256_enc_finalize, manager->gcm256_dec_update, manager->gcm256_dec_finalize}};
}

const GcmLibrary& GetLibrary() {
  static const GcmLibrary library = LoadLibrary();
  return library;
}

uint8_t* CastToBytes(char* data) { return reinterpret_cast<uint8_t*>(data); }
const uint8_t* GetInputBytes(std::span<const char> data) {
  return reinterpret_cast<const uint8_t*>(data.data());
}

}  // namespace

struct AesGcm::ExpandedKey {
  explicit ExpandedKey(std::span<const uint8_t> key)
      : functions(key.size() == IMB_GCM_128_KEY_LEN ? GetLibrary().aes_128 : GetLibrary().aes_256) {
    WL_CHECK(IsSupported());
    WL_CHECK(key.size() == IMB_GCM_128_KEY_LEN || key.size() == IMB_GCM_256_KEY_LEN);
    functions.expand_key(key.data(), &data);
  }
  ~ExpandedKey() { OPENSSL_cleanse(&data, sizeof data); }

  // The library's header declares this alignment only if the macro LINUX is defined.
  alignas(64) gcm_key_data data{};
  const GcmFunctions& functions;
};

bool AesGcm::IsSupported() { return GetLibrary().is_supported; }

AesGcm::AesGcm(std::span<const uint8_t> key) : key_(std::make_shared<ExpandedKey>(key)) {}

void AesGcm::Prefetch() const { PrefetchObject(*key_); }

void AesGcm::Encrypt(const Nonce& nonce, std::string_view associated_data, IovecRange head,
                     std::string_view tail, char* output) const {
  const GcmFunctions& functions = key_->functions;
  gcm_context_data context{};
  functions.begin_message(&key_->data, &context, nonce.data(), GetInputBytes(associated_data),
                          associated_data.size());
  const auto encrypt_part = [&](std::span<const char> part) {
    functions.encrypt_part(&key_->data, &context, CastToBytes(output), GetInputBytes(part),
                           part.size());
    output += part.size();
  };
  head.VisitParts(encrypt_part);
  if (!tail.empty()) encrypt_part(tail);
  functions.finish_encryption(&key_->data, &context, CastToBytes(output), kTagSize);
}

bool AesGcm::Decrypt(const Nonce& nonce, std::string_view associated_data, std::string_view input,
                     IovecRange head, char* tail) const {
  WL_CHECK(input.size() >= head.size() + kTagSize);
  const GcmFunctions& functions = key_->functions;
  gcm_context_data context{};
  functions.begin_message(&key_->data, &context, nonce.data(), GetInputBytes(associated_data),
                          associated_data.size());
  const auto decrypt_part = [&](std::span<char> part) {
    functions.decrypt_part(&key_->data, &context, CastToBytes(part.data()), GetInputBytes(input),
                           part.size());
    input.remove_prefix(part.size());
  };
  head.VisitParts(decrypt_part);
  if (input.size() > kTagSize) decrypt_part({tail, input.size() - kTagSize});
  std::array<uint8_t, kTagSize> tag{};
  functions.finish_decryption(&key_->data, &context, tag.data(), tag.size());
  if (CRYPTO_memcmp(tag.data(), input.data(), tag.size()) == 0) return true;
  head.FillWithZeros();
  return false;
}

#else

bool AesGcm::IsSupported() { return false; }
AesGcm::AesGcm(std::span<const uint8_t>) { std::abort(); }
void AesGcm::Prefetch() const {}
void AesGcm::Encrypt(const Nonce&, std::string_view, IovecRange, std::string_view, char*) const {
  std::abort();
}
bool AesGcm::Decrypt(const Nonce&, std::string_view, std::string_view, IovecRange, char*) const {
  std::abort();
}

#endif

}  // namespace wavelength
