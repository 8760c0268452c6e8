#pragma once

#include <array>
#include <cstdint>
#include <memory>

#include "net/records/iovec_range.h"

namespace wavelength {

// AES-GCM from libipsec-mb, which selects its code for the CPU at run time. A plaintext is a
// scattered `head` followed by a contiguous `tail`.
class AesGcm {
 public:
  static constexpr size_t kTagSize = 16;
  using Nonce = std::array<uint8_t, 12>;

  // False if the build lacks libipsec-mb, or the CPU lacks AES-NI.
  static bool IsSupported();

  // Requires IsSupported(), and a `key` of 16 or 32 bytes.
  explicit AesGcm(std::span<const uint8_t> key);

  // Starts loading the expanded key.
  void Prefetch() const;

  // Writes the ciphertext and then the tag to `output`.
  void Encrypt(const Nonce& nonce, std::string_view associated_data, IovecRange head,
               std::string_view tail, char* output) const;
  // `input` is a ciphertext of at least head.size() bytes, and its tag. If the tag is wrong,
  // fills `head` with zeros and returns false.
  [[nodiscard]] bool Decrypt(const Nonce& nonce, std::string_view associated_data,
                             std::string_view input, IovecRange head, char* tail) const;

 private:
  struct ExpandedKey;
  std::shared_ptr<const ExpandedKey> key_;
};

}  // namespace wavelength
