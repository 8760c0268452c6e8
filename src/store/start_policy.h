#pragma once

#include <span>
#include <string>

#include "base/result.h"
#include "store/etcd_wal.h"

// When an etcd member may start although the other members have no quorum. Its disk may have been
// rolled back, which etcd cannot detect; see journal/store-restart.md.
namespace wavelength {

// What a supervisor tells the others about its member.
struct StoreMemberState {
  std::string name;
  RaftPosition position;  // Of a running member: at least this.
  bool is_running = false;
  bool is_failing = false;  // The disk is damaged, or etcd exits repeatedly when it starts from it.
  bool is_leader = false;
  uint64_t revision = 0;      // The database has at least this one. 0 if it is unknown.
  bool has_conflict = false;  // The database differs from another, and either may be damaged.
  bool is_defragmenting = false;
};

// The entries of term 1 only list the initial members.
inline bool HasSeenLeader(const StoreMemberState& member) { return member.position.term > 1; }

// `others` holds the state of every other member. The members that this lets start are a bare
// quorum that includes the most advanced log. An election then needs that member's vote, so the
// leader has every committed entry. The remaining members rejoin once there is a quorum.
bool MayStartWithoutQuorum(const StoreMemberState& member,
                           std::span<const StoreMemberState> others);

// For a member whose disk the operator trusts; `others` are the supervisors that answer. Fails if
// the disk is empty, or if the member could complete a quorum without a more advanced log.
Status CheckTrustedStart(const StoreMemberState& member, std::span<const StoreMemberState> others,
                         size_t member_count);

// Whether a running member that has no quorum must stop, because it keeps a member with a more
// advanced log from starting. It may be unable to catch up, as with a full disk.
bool MustYieldToStoppedMember(const StoreMemberState& member,
                              std::span<const StoreMemberState> others);

}  // namespace wavelength
