#pragma once

#include <span>

#include "admission/placement/placement.h"
#include "admission/placement/send_plan.h"

// Every plan that a stream can fall back to, in one table in order of harm. A seek, resume or
// failover takes the first that fits. A drop applies one after the other until the link fits.
namespace wavelength {

// The facts about a change that select its options, as bits.
using Situation = uint32_t;
namespace situation {
enum : Situation {
  // A viewer's call has one of these four.
  kStart = 1 << 0,      // A seek, a resume, or a reconnection during the startup.
  kReconnect = 1 << 1,  // A playing viewer returns to a relay that has not failed.
  kFailover = 1 << 2,   // The stream leaves its relay.
  kStay = 1 << 3,       // A failover found no capacity, and the former relay still takes plans.
  kDrain = 1 << 4,      // A connected stream leaves a draining relay.

  kBelowBest = 1 << 5,         // A paused stream resumes below its best rendition.
  kNoSchedule = 1 << 6,        // The last option had no schedule that avoids an underflow.
  kLate = 1 << 7,              // Too little guard time is left to run the former schedule late.
  kAboutToStall = 1 << 8,      // As kLate, and an immediate stall would end soon enough.
  kKeepsRendition = 1 << 9,    // The draining relay is better than a lower rendition.
  kMayTakeSpare = 1 << 10,     // A failure or a drop is using the spare already.
  kInterrupted = 1 << 11,      // The alternative is a stall of a playing viewer.
  kHasFloor = 1 << 12,         // The stream has a floor, or has lost it with its relay.
  kStalledFailover = 1 << 13,  // Its relay has failed, so it must play again within 3 s.

  // A batch of an overcommitted link has one of these two.
  kDrop = 1 << 14,
  kDeepDrop = 1 << 15,         // The link has lost more than max_capacity_drop.
  kFinalRound = 1 << 16,       // Streams may lose their floors and be suspended.
  kFloorsExhausted = 1 << 17,  // An earlier batch did not fit even without its floors.
  kOverdue = 1 << 18,  // Earlier rounds for the same limit have not cleared the link in time.

  kExceedsMaxRate = 1 << 19,  // As kNoSchedule, for a protected failover with a max_rate_bps.

  // A start in a title that has windows, at a position that the stream's own does not supply.
  kLeavesWindow = 1 << 30,
  kKeepsFloorLimit = 1 << 29,  // It may wait for a new window rather than take the drop's margin.
};
}  // namespace situation

enum class PlanAction {
  kJoinSchedule,    // A new schedule from the stream's position.
  kRestart,         // The same after a stall: the client's clock stops until it has buffered.
  kDelaySchedule,   // The former schedule, late by the interruption. The backup covers that.
  kAddRelayBuffer,  // The same send schedule with a smoother fetch.
  kMove,            // The same rendition on a path that avoids the link.
  kExtendStartup,   // A new connection and a longer startup for a viewer that does not play yet.
  kUndoDowngrade,   // Undoes the downgrades of the batch that later ones have made unnecessary.
  kPark,            // Parks paused streams, and evicts or slows cache fills.
  kMoveLate,        // Moves the streams that the link's queue would stall, whatever its load is.
  kSuspendLate,     // The same, and suspends those that cannot move.
  kSuspend,         // Also moves the stream if it can.
  kSuspendDisconnected,
};

// The renditions to try, best first. kLowest keeps the rendition if no switch is possible.
enum class Renditions { kBest, kCurrent, kCurrentOrLower, kLower, kLowest };

// What a drop takes from a stream. Those that lose least for each bit removed come first.
enum class Harm { kNone, kConnection, kBackupCapacity, kQuality, kGuardTime, kPlayback };

inline constexpr std::array kDefaultSchedule{SendOptions()};

struct PlanOption {
  bool AppliesTo(Situation facts) const { return (facts & when) != 0 && (facts & unless) == 0; }
  bool MaySuspend() const {
    using enum PlanAction;
    return action == kSuspendLate || action == kSuspend || action == kSuspendDisconnected;
  }

  std::string_view name;  // Events and metrics carry it.
  Situation when = 0;     // Any of these.
  Situation unless = 0;
  PlanAction action = PlanAction::kJoinSchedule;
  Renditions renditions = Renditions::kCurrent;
  std::span<const SendOptions> schedules = kDefaultSchedule;  // Guard times and floors, in order.
  Priority priority = Priority::kUrgent;
  FetchChoice fetch_choice = FetchChoice::kBalanced;
  bool limits_stall = false;  // Its startup at the floor must be as short as that of a failover.

  // The rest applies to a drop.
  Harm harm = Harm::kNone;
  Duration horizon{};  // The option ends once the load from this far ahead on fits.
  // It also ends once only this fraction of the excess is left.
  double remaining_fraction = 0;
  // It also ends once the batch's downgrades have removed this fraction of the excess's share of
  // the video.
  std::optional<double> max_video_share;
  bool needs_varying_floor = false;
  bool drains_backlog = false;  // From here on, a deep drop leaves capacity for the link's queue.
};

std::span<const PlanOption> ListPlanOptions();

}  // namespace wavelength
