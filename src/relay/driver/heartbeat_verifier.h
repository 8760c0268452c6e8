#pragma once

#include <map>
#include <mutex>
#include <optional>

#include "protocol/tokens.h"

namespace wavelength {

// A heartbeat gets no media, and has the token of a connection that may have lasted for hours.
inline constexpr Duration kHeartbeatTokenExtension = 12h;

// Verifies the tokens of heartbeats, also those of a key that a rotation has retired within
// kHeartbeatTokenExtension. Thread-safe.
class HeartbeatVerifier {
 public:
  // Retires the keys that `signer` no longer accepts.
  void SetSigner(const Signer& signer, Instant now);
  // For a key that an earlier process has retired.
  void AddRetiredKey(const Signer& signer, Instant expiry);
  // As VerifyMediaToken.
  std::optional<MediaToken> VerifyToken(std::string_view text, std::string_view relay) const;

 private:
  struct Key {
    Signer signer;
    Instant expiry = Instant::max();
  };

  mutable std::mutex mutex_;
  std::map<uint64_t, Key> keys_by_hash_;
};

}  // namespace wavelength
