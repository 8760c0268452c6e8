#pragma once

#include <boost/container/small_vector.hpp>
#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "admission/network_types.h"
#include "protocol/path_timing.h"
#include "protocol/reservation.pb.h"
#include "protocol/stream_id.h"

// The arguments and results of the planner's calls about one stream.
namespace wavelength {

// This many plays that wait for measured capacity are a burst, which needs several probes.
inline constexpr size_t kMinBurstSize = 128;

struct PlacedTitle;

enum class RefusalReason {
  kPositionPastEnd,
  kBufferTooSmall,
  kAccessRateTooLow,
  kNoCapacity,
  kNoBackup,
  kNoCpuTime,
  kQueueFull,
  kNodeUnavailable,
  kUnmeasured,  // Fits `limit` but not `measured`. GetDemand now includes it; the caller retries.
};

struct Refusal {
  RefusalReason reason = RefusalReason::kNoCapacity;
  std::optional<ResourceId> resource;
  std::string detail;
  Duration retry_after{};
  Bytes stream_size;  // kPositionPastEnd for a byte offset: the current end offset.
};

// The actual state of a stream, from its relay or from its client.
struct StreamProgress {
  // The network's part of the time from a report until its relay has a committed plan: the report's
  // age, a round trip for the prepare, and the way of the commit.
  Duration GetNetworkDelay() const { return age + control_timing.GetMaxRoundTrip() * 3 / 2; }

  StreamId stream_id = 0;
  std::optional<Duration> clock;  // Absent: estimate it from the reservation and the offset.
  bool is_clock_running = true;
  bool is_connected = false;  // True: from the relay, whose connection and buffer can continue.
  Bytes acknowledged_offset;
  Bytes sent_offset;
  Bytes fetched_offset;
  std::vector<pb::Splice> splices;  // What the client really gets; overrides the reservation's.
  std::optional<NodeIndex> origin;  // The origin in use, if known.
  std::optional<NodeIndex> parked_relay;  // As in pb::StreamRecord; ContinueStream uses only it.
  bool is_off_plan = false;               // ReplanStreams must give this stream a new plan.
  // Its relay has no plan of it, as after a restart, so the viewer must ask for a new one.
  bool is_unknown_to_relay = false;
  // Of a relay's report: how long ago the relay wrote it, and the relay's path to the controller.
  Duration age{};
  PathTiming control_timing{};
};

// What a change took out of the ledger. Until ReleaseHold, it is not available to new admissions,
// upgrades or cache fills (it is to other changes), and it does not count as an overcommitment.
struct CapacityHold {
  boost::container::small_vector<std::pair<ResourceId, int32_t>, 4> amounts;  // In LoadUnits.
};

// A decision that is already applied to the ledger. The caller ends it with exactly one of
// ConfirmChange(stream_id) and AbortChange(stream_id); until then the planner leaves that stream
// alone.
struct StreamChange {
  StreamId stream_id = 0;
  pb::ChangeCause cause = pb::CAUSE_PLAY;
  pb::ClockMode clock_mode = pb::CLOCK_STARTS_ON_CONNECT;
  std::string_view plan_option;        // The name of the plan option that it uses, if any.
  std::optional<ResourceId> resource;  // The overcommitted link that caused it.
  // What a returning viewer has received, or 0. A lead can have put that ahead of the schedule.
  Bytes viewer_offset;
  // The stream that this admission ends, or 0. Its change is pending too, and shares this outcome.
  StreamId replaced_stream_id = 0;
};

using PlanOutcome = std::variant<StreamChange, Refusal>;

// `title` and `region` are valid until the next call that changes the planner.
struct StreamSummary {
  pb::StreamState state = pb::STREAM_ADMITTED;
  std::optional<StreamPath> path;  // Only if admitted or paused.
  const PlacedTitle* title = nullptr;
  std::string_view region;
  Bytes client_buffer_size;
  int rendition = 0;
  bool has_scene_downgrades = false;  // Its plan has a lower rendition for some later scenes.
  bool is_protected = false;
  bool is_cache_fill = false;
  bool is_stock_player = false;
  bool cannot_reconnect = false;  // As in pb::StreamRequest.
  bool is_segmented = false;      // Its request has a segment_window_us.
  bool is_dash = false;           // As in pb::StreamRequest.
  Duration startup_delay{};
  Duration guard_margin{};
  uint32_t first_frame_index = 0;
  Duration first_frame_time{};
  Bytes start_offset;       // Where the send schedule starts, or where the stream paused.
  LedgerTime planned_at{};  // Of the last change.
  LedgerTime queue_deadline{};
};

}  // namespace wavelength
