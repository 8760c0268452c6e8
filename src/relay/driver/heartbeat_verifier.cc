#include "relay/driver/heartbeat_verifier.h"

namespace wavelength {
namespace {

uint64_t HashKey(const Signer& signer) { return signer.HashMessage("key-hash", ""); }

}  // namespace

void HeartbeatVerifier::SetSigner(const Signer& signer, Instant now) {
  const std::lock_guard lock(mutex_);
  std::erase_if(keys_by_hash_, [&](const auto& entry) { return entry.second.expiry < now; });
  for (auto& [hash, key] : keys_by_hash_) {
    key.expiry = std::min<Instant>(key.expiry, now + kHeartbeatTokenExtension);
  }
  for (const Signer* accepted = &signer; accepted; accepted = accepted->alternate()) {
    keys_by_hash_.insert_or_assign(HashKey(*accepted), Key{*accepted});
  }
}

void HeartbeatVerifier::AddRetiredKey(const Signer& signer, Instant expiry) {
  const std::lock_guard lock(mutex_);
  keys_by_hash_.try_emplace(HashKey(signer), Key{signer, expiry});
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
