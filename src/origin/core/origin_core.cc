#include "origin/core/origin_core.h"

#include <algorithm>

namespace wavelength {
namespace {

constexpr Bytes kMinOutputSize = 16_KiB;
constexpr Bytes kMaxOutputSize = 256_KiB;

// Output is no longer ordered by deadline, so it is only large enough to amortize a system call.
// After a capacity drop, the output of all connections delays even the most urgent read.
Bytes ComputeOutputLimit(Rate link_rate) {
  return std::clamp(link_rate * 2ms, kMinOutputSize, kMaxOutputSize);
}

}  // namespace

bool OriginCore::HandleRead(RelayConnectionId id, const RangeRead& read, Instant now) {
  Connection& connection = connections_[id];
  if (connection.reads.size() >= kMaxQueuedReadCount) return false;
  if (const ReadId cancelled_id = GetCancelledReadId(read); cancelled_id != kKeepaliveReadId) {
    if (connection.reads.empty() || connection.cancelled_ids.size() >= kMaxQueuedReadCount) {
      connection.cancelled_ids.clear();
    }
    connection.cancelled_ids.insert(cancelled_id);
  }
  RemoveFromReady(id, connection);
  connection.reads.Push(now + read.time_to_deadline, read);
  AddToReady(id, connection);
  return true;
}

bool OriginCore::HasReads(RelayConnectionId id) const {
  const auto entry = connections_.find(id);
  return entry != connections_.end() && !entry->second.reads.empty();
}

void OriginCore::HandleDrained(RelayConnectionId id) {
  const auto entry = connections_.find(id);
  if (entry == connections_.end()) return;
  entry->second.output_size = 0_B;
  AddToReady(id, entry->second);
}

void OriginCore::HandleBlocked(RelayConnectionId id) {
  Connection& connection = connections_[id];
  RemoveFromReady(id, connection);
  connection.output_size = kMaxOutputSize;
}

void OriginCore::HandleDisconnect(RelayConnectionId id) {
  const auto entry = connections_.find(id);
  if (entry == connections_.end()) return;
  RemoveFromReady(id, entry->second);
  connections_.erase(entry);
}

Instant OriginCore::Flush(Instant now) {
  while (!ready_.empty() && pacer_.TryBeginTransfer(now)) {
    const RelayConnectionId id = ready_.begin()->second;
    Connection& connection = connections_.at(id);
    if (connection.output_size >= ComputeOutputLimit(pacer_.GetRate())) {
      // The less urgent reads of other connections continue only if this output cannot be written.
      HandleBlocked(id);
      return now;
    }
    ready_.erase(ready_.begin());
    const RangeRead read = connection.reads.Pop();
    if (connection.cancelled_ids.erase(read.id) == 0) SendReply(id, connection, read, now);
    AddToReady(id, connection);
  }
  if (ready_.empty()) return Instant::max();
  if (now >= keepalive_time_) SendKeepalives(now);
  return std::min(pacer_.GetResumeTime(), keepalive_time_);
}

void OriginCore::RemoveFromReady(RelayConnectionId id, const Connection& connection) {
  ready_.erase({connection.reads.GetEarliestDeadline(), id});
}

void OriginCore::AddToReady(RelayConnectionId id, const Connection& connection) {
  if (connection.reads.empty() || connection.output_size >= kMaxOutputSize) return;
  ready_.emplace(connection.reads.GetEarliestDeadline(), id);
}

void OriginCore::SendReply(RelayConnectionId id, Connection& connection, const RangeRead& read,
                           Instant now) {
  pacer_.ConsumeBytes(read.size, now);
  connection.output_size += read.size;
  connection.reply_time = now;
  effects_.SendReply(id, read);
}

// Without these, a relay whose reads have late deadlines would mistake congestion for a failure.
void OriginCore::SendKeepalives(Instant now) {
  constexpr Duration kPeriod = kOriginKeepaliveInterval / 2;
  keepalive_time_ = now + kPeriod;
  for (const auto& [deadline, id] : ready_) {
    Connection& connection = connections_.at(id);
    if (now - connection.reply_time >= kPeriod) SendReply(id, connection, RangeRead{}, now);
  }
}

}  // namespace wavelength
