#pragma once

#include <boost/container/flat_map.hpp>
#include <map>
#include <unordered_map>
#include <unordered_set>

#include "checker/burst_account.h"
#include "checker/history.h"
#include "checker/link_members.h"
#include "checker/report.h"
#include "checker/sampled_reservation.h"

namespace wavelength {

// When each viewer first heard of its admission.
using ConfirmationTimes = std::unordered_map<StreamId, Duration>;

// The checker's own account of one shard's reservations. It sums their exact rates at sample times:
// densely while the log lasts, and then at growing intervals until the longest title has ended. So
// each excess that it reports is real. The constructor's arguments must outlive it.
class SampledLedger {
 public:
  struct LoadSeries {
    std::vector<int64_t> samples;  // A buffer has one sample, which holds at all times.
    int64_t peak = 0;  // Of the future at the last change, so an upper bound since then.
  };

  struct Resource {
    std::string name;
    // Of an origin's egress: its disk, which has the same load. The capacity is the lesser one.
    std::string disk_name;
    bool has_logged_capacity = false;  // Not for a link of which the cluster does not know.
    int64_t measured = 0;              // As the node reported them, for all shards together.
    int64_t limit = 0;
    int64_t share_ppm = 0;
    LoadSeries load;
    // The sum of each stream's highest rate within the sample's kReservedInterval, rounded up.
    std::vector<int64_t> interval_load;
    // What the failure of each node adds to `load`.
    boost::container::flat_map<uint32_t, LoadSeries> failure_loads;
    BurstAccount bursts;
  };

  // What one batch did to a resource.
  struct ResourceChange {
    // The batch shows that the cluster knows of an excess: it changes one of the resource's streams
    // because of a capacity drop, or puts a limit on one of its paths below the reservations.
    bool detects_excess = false;
    pb::ChangeCause cause = pb::CAUSE_PLAY;  // Of the last record that put a stream on it.
    // If the batch admits a stream on it: the earliest time at which that can have been confirmed.
    std::optional<Duration> confirmation_time;
  };
  using ResourceChanges = std::map<const Resource*, ResourceChange>;

  // The declared links of `cluster` are those that exist.
  SampledLedger(const std::vector<TimedBatch>& log, const ClusterConfig& cluster,
                const TitlesByVersion& titles, const ConfirmationTimes& confirmations,
                ViolationLog& violations);

  // Applies the log's next batch and checks its admissions.
  ResourceChanges ApplyNextBatch();
  // Checks the start bursts of every link. Call it after the last batch.
  void CheckBursts();

  // The highest load of `resource` from the last batch's time on.
  int64_t ComputeFuturePeak(const Resource& resource) const {
    return ComputeFuturePeak(resource.load, {});
  }
  // The same for `interval_load`. Unlike a peak of samples, it rises only if a stream reserves
  // more.
  int64_t ComputeIntervalPeak(const Resource& resource) const;
  // The highest load of `resource` from `time` on, which is between the last batch and the next.
  int64_t ComputePeakFrom(const Resource& resource, Duration time) const;

 private:
  struct Node {
    std::string name;
    Resource egress;
    Resource ingress;
    Resource buffer;
    // The sum of the buffers of its cache windows by sample, and the peak that `buffer` includes.
    std::vector<int64_t> window_sizes;
    int64_t window_peak = 0;
    bool permits_floor_backups = false;
  };

  // A resource to which a stream adds load, always or only after `failed_node` has failed.
  struct Claim {
    Resource* resource;
    std::optional<uint32_t> failed_node;
  };

  // Samples each reservation that some batches, from the current one on, add or remove.
  void SampleNextReservations();
  void ApplyNodeRecord(const pb::NodeRecord& record);
  void ApplySharedLinkRecord(const pb::SharedLinkRecord& record);
  bool ExceedsLimit(const Resource& resource) const;
  // For a resource that carries `paths` and exceeds its limit.
  void DetectExcess(const LinkMembers& paths);
  // Whether `record` sheds load because of an overcommitment of `link`, which its stream loads.
  bool RelievesLink(const pb::StreamRecord& record, const Resource& link) const;
  void ApplyStreamRecord(const pb::StreamRecord& record);
  void CheckAdmission(const pb::StreamRecord& record, std::span<const Claim> claims);
  void CheckBuffers();
  void AddBurst(const pb::StreamRecord& record, std::span<const Claim> claims);
  Duration FindConfirmationTime(StreamId id) const;
  // The origin's egress and the shared links between the two nodes.
  const std::vector<Resource*>& ListUpstreamLinks(uint32_t origin, uint32_t relay);
  // Adds the reservation's load times `sign`. Returns no claims if the reservation is malformed.
  std::vector<Claim> AddReservation(const pb::Reservation& reservation, int sign);
  void AddWindowSizes(Node& relay, const pb::Reservation& window, int sign) const;
  // Sets window_peak to the peak from now on, and returns its change.
  int64_t UpdateWindowPeak(Node& relay) const;
  // These two add `samples` to the end of a series.
  void AddLoad(const Claim& claim, size_t series_size, std::span<const int64_t> samples, int sign);
  void AddIntervalLoad(Resource& link, std::span<const int64_t> samples, int sign) const;
  // Returns a description of the first excess that involves `claim`.
  std::optional<std::string> FindExcess(const Claim& claim);
  int64_t ComputeFuturePeak(const LoadSeries& load, const LoadSeries& extra_load) const;

  const std::vector<TimedBatch>& log_;
  const ClusterConfig& cluster_;
  const TitlesByVersion& titles_;
  const ConfirmationTimes& confirmations_;
  ViolationLog& violations_;
  std::vector<Duration> sample_times_;
  std::unordered_set<const pb::StreamRecord*> undone_admissions_;
  size_t next_batch_index_ = 0;
  size_t first_future_index_ = 0;
  size_t present_interval_index_ = 0;  // Of the first sample in that interval.
  Duration batch_time_{};
  Duration batch_ledger_time_{};
  std::map<uint32_t, Node> nodes_;
  // The results of ListUpstreamLinks, by the origin's index times 2^32 plus the relay's.
  std::unordered_map<uint64_t, std::vector<Resource*>> upstream_links_;
  std::vector<LinkMembers> link_members_;
  std::vector<Resource> shared_links_;  // In the order of link_members_.
  std::unordered_map<StreamId, const pb::Reservation*> reservations_;  // Those that have a path.
  // For the batches before sampled_batch_end_. Each series ends with the last of sample_times_.
  SampledReservations sampled_reservations_;
  size_t sampled_batch_end_ = 0;
  ResourceChanges changes_;
};

}  // namespace wavelength
