// When the audience of one title among many gets copies.
#include "tests/admission/reference_ledger.h"

namespace wavelength {
namespace {

constexpr size_t kTitleCount = 60;

const TitleList& GetCatalog() {
  static const TitleList titles =
      GenerateTitles({.title_count = kTitleCount, .min_duration = 300s, .max_duration = 400s})
          .value();
  return titles;
}

class PopularityTest : public testing::Test {
 protected:
  void PlayTitle(size_t title_index, int count) {
    for (int index = 0; index < count; ++index) {
      const Duration position = FromSeconds(network.random.DrawUniform(10, 100));
      ASSERT_FALSE(GetRefusalReason(network.PlayTitle(title_index, network.MakeRequest(position))));
      network.RunFor(100ms);
    }
  }

  size_t CountFills() const {
    return network.FindStreams(std::mem_fn(&StreamSummary::is_cache_fill)).size();
  }

  TestNetwork network{{.relay_count = 6, .origin_egress = 500_Mbps}, GetCatalog()};
};

TEST_F(PopularityTest, ASmallAudienceOnIdleOriginsGetsNoCopy) {
  PlayTitle(0, 20);
  network.RunFor(5s);
  EXPECT_EQ(CountFills(), 0);
}

TEST_F(PopularityTest, ASmallAudienceGetsCopiesWhileItsOriginsStillHaveRoomForTheFills) {
  for (size_t title_index = 1; title_index < kTitleCount; ++title_index) PlayTitle(title_index, 5);
  PlayTitle(0, 20);
  network.RunFor(5s);
  EXPECT_EQ(CountFills(), 4);
  // The fills have displaced no play.
  for (size_t title_index = 1; title_index <= 10; ++title_index) PlayTitle(title_index, 1);
}

}  // namespace
}  // namespace wavelength
