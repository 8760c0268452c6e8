#include <gtest/gtest.h>

#include <ranges>

#include "tests/fuzz/fuzz_target.h"

namespace wavelength {
namespace {

class FuzzTargetTest : public testing::TestWithParam<std::string> {
 protected:
  const FuzzTarget& target = GetFuzzTargets().at(GetParam());
};

// A seed that a format change has invalidated would keep the fuzzer out of the parser.
TEST_P(FuzzTargetTest, AcceptsSeeds) {
  const SeedInputs seeds = target.make_seeds();
  ASSERT_FALSE(seeds.empty());
  for (const std::string& seed : seeds) {
    EXPECT_TRUE(target.parse_input(seed)) << testing::PrintToString(seed.substr(0, 200));
  }
}

std::vector<std::string> ListTargetNames() {
  const auto names = std::views::keys(GetFuzzTargets());
  return {names.begin(), names.end()};
}

INSTANTIATE_TEST_SUITE_P(All, FuzzTargetTest, testing::ValuesIn(ListTargetNames()),
                         [](const auto& test) { return test.param; });

}  // namespace
}  // namespace wavelength
