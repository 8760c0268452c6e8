#pragma once

#include <boost/asio/ip/address.hpp>
#include <boost/intrusive/list.hpp>
#include <mutex>
#include <unordered_map>

#include "base/units.h"

// Keeps connections that only wait for their peers from displacing callers. Near a limit, they are
// closed for new ones; see journal/connection-eviction.md.
namespace wavelength {

class ConnectionTable;

// One connection's entry in a ConnectionTable, which must outlive it. Used by one thread at a time.
class ConnectionSlot {
 public:
  ConnectionSlot(ConnectionTable& table, const boost::asio::ip::address& peer);
  ConnectionSlot(ConnectionSlot&&) = delete;
  ~ConnectionSlot();

  // Replaces the peer's initial identity, which is its IPv4 address or IPv6 /64 network.
  void SetPeerKey(uint64_t peer_key);
  // The number of the table's connections from this peer.
  uint64_t CountPeerConnections() const;
  // True if the connections that cannot be evicted approach the server's or the process's limit,
  // or if preferred handshakes have waited without a break for kMaxPreferredBacklogTime.
  bool IsServerBusy() const;
  // These enclose the time for which a preferred peer's TLS handshake waits for the CPU.
  void BeginPreferredWait();
  void EndPreferredWait();

 private:
  friend class ConnectionTable;
  friend class EvictableScope;

  ConnectionTable& table_;
  // Guarded by the table's mutex.
  uint64_t peer_key_;
  boost::intrusive::list_member_hook<> hook_;  // Linked while it is evictable.
  int descriptor_ = -1;
  Instant wait_start_time_;
  bool is_evicted_ = false;
};

// While it exists, any thread may shut the socket `descriptor` down, which fails its pending
// operations. The socket must stay open for that long, and its owner must close it soon after such
// a failure.
class EvictableScope {
 public:
  EvictableScope(ConnectionSlot& slot, int descriptor);
  EvictableScope(EvictableScope&&) = delete;
  ~EvictableScope();

 private:
  ConnectionSlot& slot_;
};

// The connections of one server. Thread-safe.
class ConnectionTable {
 public:
  // A caller completes its handshake and its request in this time, despite a lost packet.
  static constexpr Duration kMaxCallerWait = 2s;
  // Half of the target for a failover call.
  static constexpr Duration kMaxPreferredBacklogTime = 250ms;

  explicit ConnectionTable(int64_t max_connection_count);
  ConnectionTable(ConnectionTable&&) = delete;
  ~ConnectionTable();

  // Evicts a connection if the table is full. Returns false if it is full and none is evictable.
  bool MakeRoom();

  // Evicts some connections of the process's tables: with `includes_callers`, also those that have
  // waited for less than kMaxCallerWait. Returns false if no descriptor is about to be closed.
  static bool ReleaseDescriptors(bool includes_callers);

 private:
  friend class ConnectionSlot;
  friend class EvictableScope;
  using SlotList = boost::intrusive::list<
      ConnectionSlot,
      boost::intrusive::member_hook<ConnectionSlot, boost::intrusive::list_member_hook<>,
                                    &ConnectionSlot::hook_>>;

  // These require the mutex.
  void DecrementPeerCount(uint64_t peer_key);
  ConnectionSlot* SelectVictim(bool includes_callers);
  bool EvictConnection(bool includes_callers);

  const int64_t max_connection_count_;
  const int64_t max_busy_count_;
  std::mutex mutex_;
  int64_t connection_count_ = 0;
  int64_t evicted_count_ = 0;  // Those of connection_count_ that are about to be closed.
  SlotList evictable_slots_;   // By the start of their waits.
  int64_t preferred_wait_count_ = 0;
  Instant preferred_backlog_start_time_;  // When preferred_wait_count_ last rose from 0.
  std::unordered_map<uint64_t, int64_t> counts_by_peer_;
};

}  // namespace wavelength
