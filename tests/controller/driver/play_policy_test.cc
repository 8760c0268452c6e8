#include "controller/driver/api/play_policy.h"

#include <gtest/gtest.h>

namespace wavelength {
namespace {

Result<StreamCall> CompletePlay(const PlayCaller& caller) {
  const PlayPolicy policy(
      {{"wide", 0, {"10.0.0.0/8", "2001:db8::/32"}}, {"narrow", 1, {"10.1.2.3/16"}}});
  StreamCall call;
  WL_RETURN_IF_ERROR(policy.CompleteCall(Signer("secret"), caller, call));
  return call;
}

TEST(PlayPolicyTest, LongestSubnetSelectsTheRegionAndShard) {
  EXPECT_EQ(CompletePlay({"10.2.0.1"})->region, "wide");
  EXPECT_EQ(CompletePlay({"2001:db8::1"})->region, "wide");
  EXPECT_EQ(CompletePlay({"10.1.0.1"})->region, "narrow");
  EXPECT_EQ(GetShardOfStream(CompletePlay({"10.1.0.1"})->stream_id), 1);
  EXPECT_FALSE(CompletePlay({"192.0.2.1"}));
}

TEST(PlayPolicyTest, StreamIdDependsOnTheKeyAndTheCaller) {
  const StreamId id = CompletePlay({"10.0.0.1", {}, "key"})->stream_id;
  EXPECT_EQ(CompletePlay({"10.0.0.1", {}, "key"})->stream_id, id);
  EXPECT_NE(CompletePlay({"10.0.0.2", {}, "key"})->stream_id, id);
  EXPECT_NE(CompletePlay({"10.0.0.1", {}, "other"})->stream_id, id);
}

TEST(PlayPolicyTest, QuotaCoversAnIpv6NetworkOrASignedViewer) {
  EXPECT_EQ(CompletePlay({"2001:db8::1"})->quota_key, CompletePlay({"2001:db8::2"})->quota_key);
  EXPECT_NE(CompletePlay({"2001:db8::1"})->quota_key, CompletePlay({"2001:db8:1::1"})->quota_key);

  EXPECT_EQ(CompletePlay({"10.0.0.1", "viewer"})->quota_key,
            CompletePlay({"10.0.0.2", "viewer"})->quota_key);
}

}  // namespace
}  // namespace wavelength
