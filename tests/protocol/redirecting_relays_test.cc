#include "protocol/redirecting_relays.h"

#include <gmock/gmock.h>

namespace wavelength {
namespace {

using testing::ElementsAre;

const StreamReply kStream{.relay_url = "a1", .backup_relay_url = "b1"};

TEST(RedirectingRelaysTest, NamesOtherFailureDomainsAndAFallbackRegionFirst) {
  EXPECT_THAT(ChooseRedirectingRelays(kStream,
                                      {{"a1", "a"},
                                       {"a2", "a"},
                                       {"b1", "b"},
                                       {"b2", "b"},
                                       {"c1", "c"},
                                       {"c2", "c"},
                                       {"d1", "d"}},
                                      {"fallback"}),
              ElementsAre("b1", "c1", "fallback", "d1", "a2", "a1"));
}

TEST(RedirectingRelaysTest, ASmallRegionRepeatsTheBackup) {
  EXPECT_THAT(ChooseRedirectingRelays(kStream, {{"a1"}, {"b1"}}, {}),
              ElementsAre("b1", "b1", "a1"));
  EXPECT_THAT(ChooseRedirectingRelays(kStream, {{"a1"}, {"b1"}, {"c1"}}, {}),
              ElementsAre("b1", "c1", "b1", "a1"));
}

TEST(RedirectingRelaysTest, AParkedStreamTakesAnyRelay) {
  EXPECT_THAT(ChooseRedirectingRelays({}, {}, {"fallback"}), ElementsAre("fallback", "fallback"));
  EXPECT_THAT(ChooseRedirectingRelays({}, {}, {}), testing::IsEmpty());
}

}  // namespace
}  // namespace wavelength
