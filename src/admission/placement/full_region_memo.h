#pragma once

#include <map>

#include "admission/topology.h"

namespace wavelength {

// While a region's relays are full, each failover tries about ten plan options on five relays
// before it forces other streams to shed load. In a large failure, most failovers therefore adopt
// the result of a recent full search, which makes them three times cheaper.
class FullRegionMemo {
 public:
  // A full search has found only a forced option.
  void RecordForcedFailover(const Region& region, LedgerTime now) {
    State& state = states_[&region];
    if (now > state.last_time + kLifetime) state = {};
    state.last_time = now;
    if (++state.forced_count >= kMinForcedCount) state.shortcut_count = kShortcutsPerSearch;
  }

  // Whether the next failover goes directly to the forced options.
  bool TakeShortcut(const Region& region, LedgerTime now) {
    const auto state = states_.find(&region);
    return state != states_.end() && now <= state->second.last_time + kLifetime &&
           state->second.shortcut_count-- > 0;
  }

 private:
  // Shedding frees capacity at the earliest after a progress query and a round of replanning.
  static constexpr Duration kLifetime = 200ms;
  // Fewer full searches take the leader under 25 ms together.
  static constexpr int kMinForcedCount = 32;
  static constexpr int kShortcutsPerSearch = 7;

  struct State {
    LedgerTime last_time{};
    int forced_count = 0;
    int shortcut_count = 0;
  };

  std::map<const Region*, State> states_;
};

}  // namespace wavelength
