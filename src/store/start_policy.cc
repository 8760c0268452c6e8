#include "store/start_policy.h"

#include <algorithm>
#include <tuple>

namespace wavelength {
namespace {

auto GetRank(const StoreMemberState& member) {
  return std::tuple(!member.is_failing, member.position, member.name);
}

ptrdiff_t GetQuorumSize(std::span<const StoreMemberState> others) {
  return (std::ssize(others) + 1) / 2 + 1;
}

}  // namespace

bool MayStartWithoutQuorum(const StoreMemberState& member,
                           std::span<const StoreMemberState> others) {
  if (!HasSeenLeader(member) && std::ranges::none_of(others, HasSeenLeader)) return true;
  if (member.position == RaftPosition()) return false;
  const auto preceding_count = std::ranges::count_if(others, [&](const StoreMemberState& other) {
    return other.is_running || GetRank(other) > GetRank(member);
  });
  return preceding_count < GetQuorumSize(others);
}

bool MustYieldToStoppedMember(const StoreMemberState& member,
                              std::span<const StoreMemberState> others) {
  const auto running_count = std::ranges::count(others, true, &StoreMemberState::is_running) + 1;
  return running_count >= GetQuorumSize(others) &&
         std::ranges::any_of(others, [&](const StoreMemberState& other) {
           return !other.is_running && !other.is_failing && other.position > member.position;
         });
}

}  // namespace wavelength
