#include "store/start_policy.h"

#include <algorithm>
#include <tuple>

namespace wavelength {
namespace {

auto GetRank(const StoreMemberState& member) {
  return std::tuple(!member.is_failing, member.position, member.name);
}

}  // namespace

bool MayStartWithoutQuorum(const StoreMemberState& member,
                           std::span<const StoreMemberState> others) {
  if (!HasSeenLeader(member) && std::ranges::none_of(others, HasSeenLeader)) return true;
  if (member.position == RaftPosition()) return false;
  const auto preceding_count = std::ranges::count_if(others, [&](const StoreMemberState& other) {
    return other.is_running || GetRank(other) > GetRank(member);
  });
  const auto quorum_size = (std::ssize(others) + 1) / 2 + 1;
  return preceding_count < quorum_size;
}

}  // namespace wavelength
