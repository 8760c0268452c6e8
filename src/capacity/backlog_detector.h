#pragma once

#include <vector>

#include "base/units.h"

namespace wavelength {

// Bytes that take this much longer than a round trip have waited in a queue.
inline constexpr Duration kMinQueueingDelay = 10ms;
// A receiver may delay the acknowledgement of one segment.
inline constexpr Bytes kMaxDrainedSize = 1500_B;

// Decides whether the network delays the bytes of one connection beyond its round trip. Bytes that
// are merely in flight are no backlog, however distant the peer.
class BacklogDetector {
 public:
  struct Sample {
    Instant time;
    Bytes written;  // Both are totals.
    Bytes delivered;
    Duration round_trip{};  // Without queueing.
    bool is_limited_by_peer = false;
  };

  void AddSample(const Sample& sample);

 private:
  friend class BacklogCount;

  struct Write {
    Instant time;
    Bytes end_offset;
  };

  std::vector<Write> recent_writes_;  // Too recent to be overdue. The oldest is first.
  Bytes due_offset_;
  bool is_backlogged_ = false;
  Instant evidence_time_;  // When is_backlogged_ was last determined.
};

// Combines the detectors of the connections that have recently carried bytes.
class BacklogCount {
 public:
  void AddConnection(const BacklogDetector& detector, Instant now);

  // Whether a queue delays more connections than a few slow peers would explain.
  bool IsLinkBacklogged() const;
  // Whether a queue delays most connections, so that it is on their common path.
  bool IsPathBacklogged() const;

 private:
  int active_count_ = 0;
  int evidence_count_ = 0;
  int backlogged_count_ = 0;
};

// Decides whether media waits for its connections, which other traffic then slows down without a
// long queue in the network. A burst also waits, but only for a few samples.
class UnsentMediaDetector {
 public:
  // Of `active_count` connections, `unsent_count` have bytes that TCP has not sent yet.
  void AddSample(int unsent_count, int active_count);
  bool IsMediaWaiting() const;

 private:
  int score_ = 0;
};

}  // namespace wavelength
