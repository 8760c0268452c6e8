#pragma once

#include <span>
#include <string>

#include "store/etcd_wal.h"

// When an etcd member may start although the other members have no quorum. Its disk may have been
// rolled back, which etcd cannot detect; see journal/store-restart.md.
namespace wavelength {

// What a supervisor tells the others about its member.
struct StoreMemberState {
  std::string name;
  RaftPosition position;  // Of a running member: at least this.
  bool is_running = false;
  bool is_failing = false;  // etcd exits repeatedly when it is started from this disk.
  bool is_leader = false;
};

// The entries of term 1 only list the initial members.
inline bool HasSeenLeader(const StoreMemberState& member) { return member.position.term > 1; }

// `others` holds the state of every other member. The members that this lets start are a bare
// quorum that includes the most advanced log. An election then needs that member's vote, so the
// leader has every committed entry. The remaining members rejoin once there is a quorum.
bool MayStartWithoutQuorum(const StoreMemberState& member,
                           std::span<const StoreMemberState> others);

}  // namespace wavelength
