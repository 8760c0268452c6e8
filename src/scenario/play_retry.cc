#include "scenario/play_retry.h"

#include <algorithm>

#include "base/random.h"

namespace wavelength {
namespace {

// Retry-After counts whole seconds, so no reply can ask for a shorter wait.
constexpr Duration kMinRetryDelay = 1s;

}  // namespace

// The jitter is as long as the delay, so viewers that were refused together return spread out.
std::optional<Duration> ChoosePlayRetryDelay(const Scenario& scenario, int64_t viewer,
                                             int retry_count, const Problem& problem) {
  if (retry_count >= scenario.max_play_retry_count) return std::nullopt;
  Random random(DeriveSeed(DeriveSeed(scenario.seed, viewer), retry_count));
  return FromSeconds(ToSeconds(std::max(problem.retry_after, kMinRetryDelay)) *
                     random.DrawUniform(1, 2));
}

}  // namespace wavelength
