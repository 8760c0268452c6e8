#pragma once

#include <array>
#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "admission/ledger/load_series.h"
#include "protocol/timing.h"

namespace wavelength {

// The order in which requests get the free capacity of a resource. A request takes capacity only
// beside the claims of the waiters of earlier kinds. See journal/wait-lists.md.
enum class WaiterKind : uint8_t {
  kFailover,           // Also every other change that keeps an admitted stream playing.
  kStoppedLowestFill,  // It serves more viewers than the resumes would.
  kReturningViewer,    // Suspended or parked.
  // A suspended viewer that even the empty resource could not carry. Its claim is for the capacity
  // that returns, so it holds back no play and no other shard.
  kOversizedViewer,
  kStoppedFill,
  kBackup,     // Also a move from a cache fill to an origin, above the lowest rendition.
  kCacheFill,  // Also a viewer that waits for one.
  // It has left its window by a seek or a pause. The windows that it waits for precede it.
  kWindowViewer,
  kUpgrade,  // Also a resume above the lowest rendition.
  kPlay,     // AdmissionQueue orders these among themselves.
};

// What must be free on a resource before a waiter is certain to fit.
struct WaiterClaim {
  int64_t load = 0;  // In LoadUnits, as is `floor`.
  int64_t floor = 0;
};

// The sums of the claims on one resource.
class WaitList {
 public:
  bool empty() const { return total_count_ == 0; }
  int32_t GetCount(WaiterKind kind) const { return counts_[static_cast<size_t>(kind)]; }
  bool Contains(WaiterKind kind) const { return GetCount(kind) > 0; }
  // Whether admitted streams wait in order to continue.
  bool HasReturningViewers() const {
    return Contains(WaiterKind::kFailover) || Contains(WaiterKind::kReturningViewer);
  }
  WaiterClaim GetClaim(WaiterKind kind) const { return claims_[static_cast<size_t>(kind)]; }
  // Of all kinds before `kind`.
  WaiterClaim SumClaimsAhead(WaiterKind kind) const;
  // The first kind that holds back plays, if any does, as an operator is told.
  std::optional<ClosureReason> FindFirstReason() const;

 private:
  friend class WaitLists;
  static constexpr size_t kKindCount = static_cast<size_t>(WaiterKind::kPlay);

  void AddClaim(WaiterKind kind, WaiterClaim claim, int sign);

  int32_t total_count_ = 0;
  std::array<int32_t, kKindCount> counts_{};
  std::array<WaiterClaim, kKindCount> claims_{};
};

// Owns the waiters of all resources. A waiter is identified by a key: the ID of its stream, or a
// hash for a cache fill that does not exist yet.
class WaitLists {
 public:
  // Each exceeds the interval at which its waiters are retried, so that only one that has given up
  // expires. The client of a suspended or parked stream backs off to the heartbeat interval.
  static constexpr Duration kWaiterLifetime = 1500ms;
  static constexpr Duration kReturningViewerLifetime = kViewerHeartbeatInterval + 1s;

  // Adds the waiter to `list`, which must outlive this object, or renews it with a new claim.
  // `kind` precedes kPlay.
  void AddWaiter(WaitList& list, uint64_t key, WaiterKind kind, WaiterClaim claim, LedgerTime now);
  void RemoveWaiter(uint64_t key);  // From every list.
  void ExpireWaiters(LedgerTime now);

 private:
  struct Waiter {
    WaitList* list = nullptr;
    WaiterKind kind{};
    WaiterClaim claim;
    LedgerTime expiry{};
  };

  void RemoveExpired(uint64_t key, LedgerTime now);

  boost::unordered_flat_map<uint64_t, boost::container::small_vector<Waiter, 2>> waiters_;
  // One queue for each lifetime. Each is ascending, and has the expiries of renewals too.
  std::array<std::deque<std::pair<LedgerTime, uint64_t>>, 2> expiry_queues_;
};

}  // namespace wavelength
