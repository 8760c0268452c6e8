#pragma once

#include <deque>
#include <optional>

#include "capacity/link_sample.h"

namespace wavelength {

// Chooses the rate at which a node hands media to a link. Socket queues know no deadlines and
// overflow, so this rate falls before a drop is certain, and stays below the limit until the queue
// that a drop or padding has left is drained. Not thread-safe.
class PacingPolicy {
 public:
  // Media that waits still leaves up to this fraction of the rate unused.
  static constexpr double kMaxUnusedFraction = 0.05;

  explicit PacingPolicy(Rate limit) : limit_(limit) {}

  // Call for each sample, before the other methods.
  void AddSample(const LinkSample& sample);
  // The rate of the link according to a running probe, if that has found it saturated.
  void SetProvisionalRate(std::optional<Rate> rate) { provisional_rate_ = rate; }
  void SetLimit(Rate limit);
  // Call after SetLimit, if the probe changed the limit.
  void EndProbe();

  Rate GetRate() const;
  Duration GetQueueDelay() const { return queue_size_ / limit_; }
  Bytes queue_size() const { return queue_size_; }
  // Whether media has recently used the whole rate, or waits for its connections, so that any
  // padding displaces media.
  bool is_media_waiting() const { return is_media_waiting_ || last_sample_.is_media_waiting; }
  // See pb::LinkCapacity::carried_bps.
  Rate GetCarriedRate() const;
  bool HasDropSince(Instant time) const { return drop_time_ > time; }
  // Whether more media is undelivered than a link at its limit would hold. The cause is a drop or
  // a slow peer.
  bool HasUnexplainedBacklog() const;

 private:
  struct DeliveredTotal {
    Instant time;
    Bytes size;
  };

  Rate limit_;
  std::optional<Rate> provisional_rate_;
  LinkSample last_sample_;
  std::deque<DeliveredTotal> recent_totals_;  // The oldest is first.
  Instant drop_time_ = Instant::min();
  Bytes queue_size_;     // Of a link that carries its limit, so slow peers do not raise it.
  Bytes media_backlog_;  // Measured. It drifts, so each probe resets it to queue_size_.
  LinkSample load_interval_start_;
  bool is_full_ = false;           // In the interval that ended there.
  bool is_media_waiting_ = false;  // Likewise.
  Bytes allowed_size_;             // By GetRate(), since load_interval_start_.
  bool has_padding_ = false;  // Over kMaxUnusedFraction of that interval, or of a sample since.
  Instant backoff_end_time_ = Instant::min();
};

}  // namespace wavelength
