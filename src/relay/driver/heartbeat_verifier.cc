#include "relay/driver/heartbeat_verifier.h"

namespace wavelength {

void HeartbeatVerifier::SetSigner(const Signer& signer, Instant now) {
  const std::lock_guard lock(mutex_);
  std::erase_if(keys_by_hash_, [&](const auto& entry) { return entry.second.expiry < now; });
  for (auto& [hash, key] : keys_by_hash_) {
    key.expiry = std::min<Instant>(key.expiry, now + kHeartbeatTokenExtension);
  }
  for (const Signer* accepted = &signer; accepted; accepted = accepted->alternate()) {
    keys_by_hash_.insert_or_assign(accepted->HashMessage("key-hash", ""), Key{*accepted});
  }
}

std::optional<MediaToken> HeartbeatVerifier::VerifyToken(std::string_view text,
                                                         std::string_view relay) const {
  const std::lock_guard lock(mutex_);
  for (const auto& [hash, key] : keys_by_hash_) {
    if (auto token = VerifyMediaToken(key.signer, text, relay)) return token;
  }
  return std::nullopt;
}

}  // namespace wavelength
