#include "admission/ledger/wait_lists.h"

#include <algorithm>

namespace wavelength {

WaiterClaim WaitList::SumClaimsAhead(WaiterKind kind) const {
  WaiterClaim sum;
  for (size_t index = 0; !empty() && index < static_cast<size_t>(kind); ++index) {
    if (kind == WaiterKind::kPlay && static_cast<WaiterKind>(index) == WaiterKind::kOversizedViewer)
      continue;
    sum.load += claims_[index].load;
    sum.floor += claims_[index].floor;
  }
  return sum;
}

std::optional<ClosureReason> WaitList::FindFirstReason() const {
  using enum ClosureReason;
  constexpr std::array<std::optional<ClosureReason>, kKindCount> kReasons{
      kReturningViewer, kCacheFill, kReturningViewer, std::nullopt, kCacheFill,
      kReprotection,    kCacheFill, kCacheFill,       kUpgrade};
  for (size_t index = 0; !empty() && index < kKindCount; ++index) {
    if (counts_[index] > 0 && kReasons[index]) return kReasons[index];
  }
  return std::nullopt;
}

void WaitList::AddClaim(WaiterKind kind, WaiterClaim claim, int sign) {
  const auto index = static_cast<size_t>(kind);
  total_count_ += sign;
  counts_[index] += sign;
  claims_[index].load += sign * claim.load;
  claims_[index].floor += sign * claim.floor;
}

void WaitLists::AddWaiter(WaitList& list, uint64_t key, WaiterKind kind, WaiterClaim claim,
                          LedgerTime now) {
  const bool is_returning =
      kind == WaiterKind::kReturningViewer || kind == WaiterKind::kOversizedViewer;
  const Waiter added{&list, kind, claim,
                     now + (is_returning ? kReturningViewerLifetime : kWaiterLifetime)};
  auto& waiters = waiters_[key];
  const auto former = std::ranges::find_if(
      waiters, [&](const Waiter& waiter) { return waiter.list == &list && waiter.kind == kind; });
  if (former == waiters.end()) {
    waiters.push_back(added);
  } else {
    list.AddClaim(kind, std::exchange(*former, added).claim, -1);
  }
  list.AddClaim(kind, claim, 1);
  const std::pair expiry(added.expiry, key);
  auto& expiries = expiry_queues_[is_returning ? 1 : 0];
  if (expiries.empty() || expiries.back() != expiry) expiries.push_back(expiry);
}

void WaitLists::RemoveWaiter(uint64_t key) { RemoveExpired(key, LedgerTime::max()); }

void WaitLists::ExpireWaiters(LedgerTime now) {
  for (auto& expiries : expiry_queues_) {
    for (; !expiries.empty() && expiries.front().first <= now; expiries.pop_front()) {
      RemoveExpired(expiries.front().second, now);
    }
  }
}

void WaitLists::RemoveExpired(uint64_t key, LedgerTime now) {
  const auto entry = waiters_.find(key);
  if (entry == waiters_.end()) return;
  auto& waiters = entry->second;
  for (auto waiter = waiters.begin(); waiter != waiters.end();) {
    if (waiter->expiry > now) {
      ++waiter;
      continue;
    }
    waiter->list->AddClaim(waiter->kind, waiter->claim, -1);
    waiter = waiters.erase(waiter);
  }
  if (waiters.empty()) waiters_.erase(entry);
}

}  // namespace wavelength
