#pragma once

#include <map>
#include <optional>
#include <string>

#include "capacity/link_sample.h"
#include "protocol/path.pb.h"

namespace wavelength {

// An origin's connections to the relays of one region. Sizes are totals.
struct RegionSample {
  Bytes media_delivered;
  Bytes padding_delivered;           // Including that of the nodes' own probes.
  Bytes in_flight;                   // Media and all padding that is sent and not delivered.
  bool is_media_backlogged = false;  // On most of the connections that carry media.
  bool has_unsent_media = false;     // On any connection.
  bool is_media_waiting = false;     // See UnsentMediaDetector.
  // The least excess over its minimum round trip of any connection that carries media.
  std::optional<Duration> queueing_delay;
  PaddingStatus padding;  // Of the PathProbe alone.

  Bytes GetTotalDelivered() const { return media_delivered + padding_delivered; }
};

struct PathSample {
  Instant time;
  std::map<std::string, RegionSample> regions;
  Bytes egress_delivered;  // To any node.
  Rate egress_rate;        // What the origin's own link is believed to carry.
};

// What a PathProbe needs of its origin. No method may call back into the probe.
class PathProbeEffects {
 public:
  virtual ~PathProbeEffects() = default;

  virtual PathSample TakePathSample() = 0;
  virtual void OrderPadding(const std::string& region, const PaddingOrder& order) = 0;
  virtual void SendProbeReport(const pb::PathProbeReport& report) = 0;
};

// The time for which a probe sends padding. Its report follows a round trip later.
Duration GetPathProbeDuration(bool is_long);

// An origin's part in the probes of shared links: pads its path to each region at the ordered
// rate, as far as the media leaves capacity, and reports what the paths carried. Deterministic,
// with no clock. Not thread-safe.
class PathProbe {
 public:
  // `effects` must outlive the probe.
  explicit PathProbe(PathProbeEffects& effects) : effects_(effects) {}

  void StartProbe(uint32_t shard, const pb::PathProbeOrder& order, Instant now);
  // Call after StartProbe, and at the returned time, which is Instant::max() between probes.
  Instant Flush(Instant now);

 private:
  struct RegionState {
    pb::PathProbeOrder::Padding order;
    Rate padding_rate;
    Bytes ordered;
    Bytes initial_media;  // Delivered before the probe.
    Bytes initial_sent;   // Media and all padding that was sent before the probe.
    Bytes outstanding;    // At the last sample, plus the orders since.
    Duration backlog_time{};
    uint32_t silent_interval_mask = 0;           // See pb::RegionDelivery.
    std::optional<Duration> min_queueing_delay;  // In the window.
    Bytes max_outstanding;
    bool has_media_caught_up = false;  // At any sample of this probe.
    bool is_connected = false;
    bool needs_markers = false;  // A little padding on each connection, whose delay shows a queue.
  };

  void OrderPadding(Instant now, bool has_sampled);
  void AdjustPaddingRate(const RegionSample& sample, Instant now, RegionState& region) const;
  Bytes ComputeMaxOutstanding(const RegionSample& sample, const RegionState& region) const;
  // The bits of the window's sample intervals from the last sample until `time`.
  uint32_t ComputeIntervalMask(Instant time) const;
  void AddSample(PathSample sample);
  void FinishProbe();

  PathProbeEffects& effects_;
  std::optional<pb::PathProbeReport> report_;  // Present while a probe runs.
  std::map<std::string, RegionState> regions_;
  Duration round_trip_{};
  std::optional<Instant> start_time_;  // Of the first sample.
  Instant order_time_;                 // Padding has been ordered for the time until then.
  Instant next_sample_time_;
  Instant window_start_;
  Instant window_end_;
  std::optional<PathSample> first_sample_;  // Of the window.
  PathSample last_sample_;
  std::optional<PathSample> media_start_sample_;  // Where RegionDelivery.media_bps begins.
};

}  // namespace wavelength
