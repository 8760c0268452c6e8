#pragma once

#include "admission/ledger/shedding_target.h"
#include "admission/placement/send_plan.h"
#include "admission/stream_table.h"
#include "base/random.h"

namespace wavelength {

// Which capacity a reservation may take. Load that the stream already has on a resource always
// fits.
enum class Priority {
  // Measured capacity, less holds and the spare, on resources for which no request waits. Every
  // backup that the configuration permits is required.
  kAdmission,
  // As kChange, but within measured capacity less holds.
  kUpgrade,
  // The limit less the spare. The stream keeps each backup unless no node could provide it.
  kChange,
  // The limit, less only the backups of `avoided_node`, or else of the relay whose streams are
  // failing over. Backups are optional.
  kUrgent,
  // The whole limit, where the alternative is a long stall. Backups are optional.
  kCritical,
  // The first path that can carry the floors. The change enters the log only after other streams
  // have shed the excess. Backups are optional.
  kForced,
};

// How the origin hop is planned.
enum class FetchChoice {
  kBalanced,    // A cache fill, or else the curve point that spends least of what is scarce.
  kLowestRate,  // The larger relay buffer that lowers the excess of relieved_link most.
  kSameAsSend,  // A cache fill, or else the send schedule itself, which backups and floors cover.
  kNoLead,      // As kSameAsSend, but the bytes that the relay holds lower the first rates.
  kCacheOnly,
  kOriginOnly,  // The send schedule itself, even if a cache fill could supply the stream.
  kUnchanged,   // The placement fails unless it changes the path, or the rate of a cache fill.
};

struct PlacementRules {
  Priority priority = Priority::kAdmission;
  FetchChoice fetch_choice = FetchChoice::kBalanced;
  std::optional<NodeIndex> required_relay;
  std::optional<NodeIndex> avoided_node;         // An urgent change uses it if no other node is up.
  const LedgerResource* avoided_link = nullptr;  // The new path must not cross it.
  // The overcommitted link that the change relieves. The change need only reduce its excess.
  const SheddingTarget* relieved_link = nullptr;
  Bytes fetched_offset;                         // The end of the valid bytes on required_relay.
  LedgerTime arrival_time = LedgerTime::max();  // Of a queued request.
  bool needs_measurement = false;    // The change cannot wait for a probe before it is logged.
  bool is_lowest_rendition = false;  // The alternative is a longer startup delay.
  // Whatever `priority` permits, the floors that a drop could not shed stay within the floor limit.
  bool keeps_floor_limit = false;
  bool can_wait = false;               // It is a seek, whose varying floor must fit after a drop.
  bool requires_backup_relay = false;  // Whatever `priority` permits.
  const LedgerResource* avoided_backup_link = nullptr;  // No backup of the new path may use it.
  const Region* required_region = nullptr;  // The stream's own, or one of its fallbacks.
  // If set, the draft may take the lowest rendition in scenes from this stream clock on.
  std::optional<Duration> min_scene_downgrade_clock;
};

// Why a reservation could not be placed.
struct Shortage {
  RefusalReason reason = RefusalReason::kNoCapacity;
  std::optional<ResourceId> resource;
  std::optional<ClosureReason> closure;
  // The load would not fit `resource` without any other stream, so nobody must make room for it.
  bool exceeds_empty_resource = false;
  bool awaits_window = false;  // A copy that has just started will supply the stream.
};

// No schedule keeps the client's buffer from an underflow or an overflow.
inline constexpr Shortage kScheduleShortage{RefusalReason::kBufferTooSmall};

inline constexpr Shortage kUnavailableNodeShortage{RefusalReason::kNodeUnavailable};

// Empty on success.
using PlacementFailure = std::optional<Shortage>;

// The only way to a reservation that takes capacity. A call that succeeds leaves a pending change.
class StreamPlacer {
 public:
  // The arguments must outlive this object.
  StreamPlacer(Ledger& ledger, StreamTable& streams, Random& random)
      : ledger_(ledger), streams_(streams), random_(random) {}

  // Completes `draft` with a path, backups and an origin hop.
  PlacementFailure PlaceStream(const PlannedStream& stream, Reservation draft,
                               const PlacementRules& rules);
  // Keeps the stream's relay and schedules, and changes its origin or its backups.
  PlacementFailure ChangePath(const PlannedStream& stream, PlacementRules rules);
  // Continues a cache fill at `rate`, on its relay.
  PlacementFailure ChangeFillRate(const PlannedStream& fill, Rate rate, Priority priority);
  // Continues from `position` in `rendition`. A connected stream keeps its relay.
  PlacementFailure PlanRendition(const PlannedStream& stream, const PlaybackPosition& position,
                                 uint32_t rendition, PlacementRules rules,
                                 const SendOptions& options = {});
  // Starts a new or queued stream at its requested position.
  PlacementFailure PlanAdmission(const PlannedStream& stream);
  // Starts a new stream whose viewer has just given up a reservation on `former_relay`. Like a
  // seek, it precedes the queue and takes a lower rendition rather than none.
  PlacementFailure PlanReplacement(const PlannedStream& stream, NodeIndex former_relay,
                                   bool can_await_probe);

 private:
  // As PlaceStream, with a start burst if the links have capacity for it.
  PlacementFailure PlaceStart(const PlannedStream& stream, Reservation draft,
                              const PlacementRules& rules);

  Ledger& ledger_;
  StreamTable& streams_;
  Random& random_;
  StreamLoad draft_load_;  // Scratch space.
};

}  // namespace wavelength
