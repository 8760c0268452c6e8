#include "net/connection_table.h"

#include <sys/resource.h>
#include <sys/socket.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <utility>
#include <vector>

namespace wavelength {
namespace {

// The only sign of a shortage is a new descriptor's high number, and the next descriptors fill the
// gaps that evictions leave. So one descriptor in this many stays above the threshold.
constexpr int64_t kDescriptorEvictionCount = 64;
constexpr int kMaxCandidateCount = 32;

struct TableRegistry {
  std::mutex mutex;
  std::vector<ConnectionTable*> tables;
};

TableRegistry& GetTableRegistry() {
  static TableRegistry registry;
  return registry;
}

int64_t GetDescriptorLimit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return static_cast<int64_t>(std::min<rlim_t>(limit.rlim_cur, INT32_MAX));
}

uint64_t MakePeerKey(const boost::asio::ip::address& address) {
  if (address.is_v4()) return address.to_v4().to_uint();
  const auto bytes = address.to_v6().to_bytes();
  return address.to_v6().is_v4_mapped() ? boost::endian::load_big_u32(&bytes[12])
                                        : boost::endian::load_big_u64(bytes.data());
}

}  // namespace

ConnectionSlot::ConnectionSlot(ConnectionTable& table, const boost::asio::ip::address& peer)
    : table_(table), peer_key_(MakePeerKey(peer)) {
  const std::lock_guard lock(table_.mutex_);
  ++table_.connection_count_;
  ++table_.counts_by_peer_[peer_key_];
}

ConnectionSlot::~ConnectionSlot() {
  const std::lock_guard lock(table_.mutex_);
  --table_.connection_count_;
  if (is_evicted_) --table_.evicted_count_;
  table_.DecrementPeerCount(peer_key_);
}

void ConnectionSlot::SetPeerKey(uint64_t peer_key) {
  const std::lock_guard lock(table_.mutex_);
  table_.DecrementPeerCount(std::exchange(peer_key_, peer_key));
  ++table_.counts_by_peer_[peer_key];
}

uint64_t ConnectionSlot::CountPeerConnections() const {
  const std::lock_guard lock(table_.mutex_);
  return table_.counts_by_peer_.at(peer_key_);
}

bool ConnectionSlot::IsServerBusy() const {
  const std::lock_guard lock(table_.mutex_);
  if (table_.preferred_wait_count_ > 0 && ReadClock() - table_.preferred_backlog_start_time_ >
                                              ConnectionTable::kMaxPreferredBacklogTime) {
    return true;
  }
  const int64_t other_count = table_.connection_count_ - 1;
  return other_count - table_.evicted_count_ - std::ssize(table_.evictable_slots_) >
         table_.max_busy_count_;
}

void ConnectionSlot::BeginPreferredWait() {
  const std::lock_guard lock(table_.mutex_);
  if (table_.preferred_wait_count_++ == 0) table_.preferred_backlog_start_time_ = ReadClock();
}

void ConnectionSlot::EndPreferredWait() {
  const std::lock_guard lock(table_.mutex_);
  --table_.preferred_wait_count_;
}

EvictableScope::EvictableScope(ConnectionSlot& slot, int descriptor) : slot_(slot) {
  const std::lock_guard lock(slot.table_.mutex_);
  if (slot.is_evicted_) return;
  slot.descriptor_ = descriptor;
  slot.wait_start_time_ = ReadClock();
  slot.table_.evictable_slots_.push_back(slot);
}

EvictableScope::~EvictableScope() {
  const std::lock_guard lock(slot_.table_.mutex_);
  auto& slots = slot_.table_.evictable_slots_;
  if (slot_.hook_.is_linked()) slots.erase(slots.iterator_to(slot_));
}

ConnectionTable::ConnectionTable(int64_t max_connection_count)
    : max_connection_count_(max_connection_count),
      max_busy_count_(std::min(max_connection_count, GetDescriptorLimit()) * 2 / 3) {
  TableRegistry& registry = GetTableRegistry();
  const std::lock_guard lock(registry.mutex);
  registry.tables.push_back(this);
}

ConnectionTable::~ConnectionTable() {
  TableRegistry& registry = GetTableRegistry();
  const std::lock_guard lock(registry.mutex);
  std::erase(registry.tables, this);
}

bool ConnectionTable::MakeRoom() {
  const std::lock_guard lock(mutex_);
  return connection_count_ - evicted_count_ < max_connection_count_ ||
         EvictConnection(/*includes_callers=*/true);
}

bool ConnectionTable::ReleaseDescriptors(bool includes_callers) {
  TableRegistry& registry = GetTableRegistry();
  const std::lock_guard registry_lock(registry.mutex);
  if (registry.tables.empty()) return false;
  ConnectionTable& largest = **std::ranges::max_element(registry.tables, {}, [](auto* table) {
    const std::lock_guard lock(table->mutex_);
    return std::ssize(table->evictable_slots_) + table->evicted_count_;
  });
  const std::lock_guard lock(largest.mutex_);
  while (largest.evicted_count_ < kDescriptorEvictionCount) {
    if (!largest.EvictConnection(includes_callers)) break;
  }
  return largest.evicted_count_ > 0;
}

void ConnectionTable::DecrementPeerCount(uint64_t peer_key) {
  const auto peer = counts_by_peer_.find(peer_key);
  if (--peer->second == 0) counts_by_peer_.erase(peer);
}

// The longest wait is the least likely to end with a request. If even that one is short,
// connections arrive in a flood, and the peer that has the most of them loses one.
ConnectionSlot* ConnectionTable::SelectVictim(bool includes_callers) {
  if (evictable_slots_.empty()) return nullptr;
  ConnectionSlot& oldest = evictable_slots_.front();
  if (ReadClock() - oldest.wait_start_time_ >= kMaxCallerWait) return &oldest;
  if (!includes_callers) return nullptr;

  auto end = evictable_slots_.begin();
  std::advance(end, std::min<int64_t>(kMaxCandidateCount, std::ssize(evictable_slots_)));
  return &*std::ranges::max_element(evictable_slots_.begin(), end, {}, [this](const auto& slot) {
    return counts_by_peer_.at(slot.peer_key_);
  });
}

bool ConnectionTable::EvictConnection(bool includes_callers) {
  ConnectionSlot* victim = SelectVictim(includes_callers);
  if (!victim) return false;
  evictable_slots_.erase(evictable_slots_.iterator_to(*victim));
  victim->is_evicted_ = true;
  ++evicted_count_;
  shutdown(victim->descriptor_, SHUT_RDWR);
  return true;
}

}  // namespace wavelength
