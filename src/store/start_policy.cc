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

Status CheckTrustedStart(const StoreMemberState& member, std::span<const StoreMemberState> others,
                         size_t member_count) {
  if (member.position == RaftPosition()) {
    return MakeError(ErrorCode::kUnavailable,
                     "waiting for a quorum of the other members, because --trust-disk does not "
                     "apply to an empty disk");
  }
  // The operator decides between conflicting databases.
  const size_t preceding_count = std::ranges::count_if(others, [&](const StoreMemberState& other) {
    return other.is_running || (!other.has_conflict && GetRank(other) > GetRank(member));
  });
  if (preceding_count <= member_count / 2) return {};
  return MakeError(ErrorCode::kUnavailable,
                   "waiting in spite of --trust-disk, because {} other members run or have a more "
                   "advanced log",
                   preceding_count);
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
