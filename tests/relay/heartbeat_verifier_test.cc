#include "relay/driver/heartbeat_verifier.h"

#include <gtest/gtest.h>

namespace wavelength {
namespace {

TEST(HeartbeatVerifierTest, AcceptsARetiredKeyForTwelveHours) {
  const Signer old_signer("old");
  const Signer new_signer("new");
  const std::string token = SignMediaToken(old_signer, {.stream_id = 7}, "relay-0");
  HeartbeatVerifier verifier;
  verifier.SetSigner(new_signer, Instant(0h));
  EXPECT_FALSE(verifier.VerifyToken(token, "relay-0"));
  verifier.SetSigner(Signer(std::vector<std::string>{"new", "old"}), Instant(1h));
  verifier.SetSigner(new_signer, Instant(20h));
  verifier.SetSigner(new_signer, Instant(32h));
  EXPECT_TRUE(verifier.VerifyToken(token, "relay-0"));
  EXPECT_FALSE(verifier.VerifyToken(token, "relay-1"));
  verifier.SetSigner(new_signer, Instant(32h + 1s));
  EXPECT_FALSE(verifier.VerifyToken(token, "relay-0"));
  EXPECT_TRUE(verifier.VerifyToken(SignMediaToken(new_signer, {}, "relay-0"), "relay-0"));
}

}  // namespace
}  // namespace wavelength
