#include "admission/placement/plan_options.h"

namespace wavelength {
namespace {

using namespace situation;  // NOLINT(google-build-using-namespace)
using enum PlanAction;
using enum Renditions;
using enum Priority;
using enum FetchChoice;

// The startups and the rendition switches of the present end within this time.
constexpr Duration kTransientDuration = 16s;
// Within this time, most streams at their floors buffer enough for their demanding scenes.
constexpr Duration kFloorSettlingTime = 48s;

constexpr SendOptions AddDeferral(SendOptions options, Duration duration = kTransientDuration / 2,
                                  std::optional<Duration> floorless_buffer_duration = {}) {
  options.deferral_duration = duration;
  options.floorless_buffer_duration = floorless_buffer_duration;
  return options;
}

constexpr SendOptions kFloor = MakeFloorOptions();
constexpr std::array kFailoverGuard{SendOptions{.guard_time = kFailoverGuardTime}};
constexpr std::array kMinGuard{SendOptions{.guard_time = kMinGuardTime}};
constexpr std::array kDowngrade{kDowngradeOptions};
constexpr std::array kDowngradeOrMinGuard{kDowngradeOptions, kMinGuard[0]};
constexpr std::array kAtFloor{kFloor};
constexpr std::array kAboveFloor{MakeFloorOptions(1.4)};
// Near a demanding scene, the floor itself needs a full buffer first, which can take a minute.
constexpr std::array kNearFloor{MakeFloorOptions(2), kAboveFloor[0], kFloor};
constexpr std::array kDeferred{AddDeferral(kDowngradeOptions)};
constexpr std::array kDeferredAtFloor{AddDeferral(kFloor)};
// Streams that defer for different durations transfer the frames before their switches in turn.
constexpr std::array kFloorless{AddDeferral(kFloor, 8s, 8s), AddDeferral(kFloor, 16s, 8s),
                                AddDeferral(kFloor, 4s, 8s), AddDeferral(kFloor, 2s, 8s),
                                AddDeferral(kFloor, 16s, 17s)};

constexpr Situation kAnyCall = kStart | kReconnect | kFailover | kStay;
constexpr Situation kAnyDrop = kDrop | kDeepDrop;
constexpr Situation kInSpare = kMayTakeSpare | kFailover | kStay;

// See journal/plan-options.md for the order. A row has a name, when, unless, action, renditions,
// schedules, priority and fetch choice, and then the fields of a drop.
// clang-format off
constexpr auto kPlanOptions = std::to_array<PlanOption>({
  // An upgrade that fits now would otherwise follow the resume as a second change.
  {"best_rendition", kBelowBest, 0, kJoinSchedule, kBest, kDefaultSchedule, kUpgrade},
  {"same_rendition", kAnyCall | kDrain, 0, kJoinSchedule, kCurrent, kDefaultSchedule, kChange},
  {"lower_rendition_within_max_rate", kExceedsMaxRate, kKeepsRendition, kJoinSchedule, kLower,
   kDowngradeOrMinGuard},
  {"restart", kNoSchedule, kDrain, kRestart, kCurrent, kDefaultSchedule, kChange},
  // A stall that began with the underflow would end too late.
  {"catch_up", kLate, 0, kJoinSchedule, kCurrentOrLower, kDowngradeOrMinGuard, kUrgent, kSameAsSend},
  {"catch_up_on_whole_link", kLate, 0, kJoinSchedule, kCurrentOrLower, kDowngradeOrMinGuard,
   kCritical, kSameAsSend},
  {"early_restart", kAboutToStall, 0, kRestart, kCurrent, kFailoverGuard},
  {"spare", kInSpare | kDrain, kStart, kJoinSchedule, kCurrent, kFailoverGuard},
  {"delayed_schedule", kFailover | kDrain, kNoSchedule, kDelaySchedule, kCurrent, kDefaultSchedule,
   kUrgent, kSameAsSend},
  // Without a failure, a viewer prefers a lower rendition to the backup capacity of others.
  {"less_guard_time", kReconnect, kMayTakeSpare, kJoinSchedule, kCurrent, kDowngrade, kChange},
  {"unbuffered_fetch", kReconnect, kMayTakeSpare, kJoinSchedule, kCurrentOrLower, kDowngrade,
   kChange, kSameAsSend},
  {"lower_rendition", kStart | kReconnect, 0, kJoinSchedule, kLower, kDowngrade, kChange},
  // The floor covers the lowest rendition, but not always the frames before the switch to it.
  {"short_floor_startup", kReconnect, kMayTakeSpare, kJoinSchedule, kLowest, kAtFloor, kChange,
   kSameAsSend, /*limits_stall=*/true},
  {"short_floor_startup_in_spare", kReconnect, kMayTakeSpare, kJoinSchedule, kLowest, kAtFloor,
   kUrgent, kSameAsSend, /*limits_stall=*/true},
  {"lower_rendition_in_spare", kReconnect | kFailover | kStay, kKeepsRendition, kJoinSchedule,
   kLower, kDowngrade},
  // Playing without a backup is better than a long startup, which would not restore the spare.
  {"lowest_rendition_in_spare", kMayTakeSpare | kLeavesWindow, kInterrupted | kKeepsRendition, kJoinSchedule,
   kLowest, kDowngradeOrMinGuard},
  {"lowest_rendition_on_whole_link", kInterrupted, kKeepsRendition, kJoinSchedule, kLowest,
   kDowngradeOrMinGuard, kCritical},
  {"floor", kStart, kMayTakeSpare | kLeavesWindow, kJoinSchedule, kLowest, kNearFloor, kChange, kSameAsSend},
  {"floor_in_spare", kInSpare, kInterrupted | kKeepsRendition | kLeavesWindow, kJoinSchedule,
   kLowest, kNearFloor, kUrgent, kSameAsSend},
  {"floor_on_whole_link", kInterrupted, kKeepsRendition, kJoinSchedule, kLowest, kNearFloor,
   kCritical, kSameAsSend},
  // These wait outside the log until other streams have shed the excess.
  {"forced_short_startup", kStalledFailover | kLeavesWindow, 0, kJoinSchedule, kLowest, kMinGuard, kForced,
   kSameAsSend},
  {"forced_floor", kHasFloor, kStalledFailover, kJoinSchedule, kLowest, kAtFloor, kForced,
   kSameAsSend},

  // A deep drop is a partial failure, for which the link's streams have backups.
  {.name = "move_into_spare", .when = kDeepDrop, .action = kMove, .harm = Harm::kBackupCapacity},
  {.name = "move_late_stream", .when = kDeepDrop, .action = kMoveLate},
  {.name = "relay_buffer", .when = kDrop, .action = kAddRelayBuffer, .priority = kChange,
   .fetch_choice = kLowestRate, .horizon = kTransientDuration},
  {.name = "move", .when = kDrop, .action = kMove, .priority = kChange, .harm = Harm::kConnection},
  // The lasting load determines the renditions. Guard time protects against the next fault, so it
  // covers only what is left of the transient once most of the video's share is removed.
  {.name = "downgrade", .when = kAnyDrop, .unless = kFloorsExhausted, .renditions = kLower,
   .schedules = kDowngrade, .harm = Harm::kQuality, .horizon = kTransientDuration},
  {.name = "downgrade", .when = kAnyDrop, .unless = kFloorsExhausted, .renditions = kLower,
   .schedules = kDowngrade, .harm = Harm::kQuality, .max_video_share = 0.9},
  {.name = "deferral", .when = kAnyDrop, .unless = kFloorsExhausted, .schedules = kDeferred,
   .harm = Harm::kGuardTime},
  {.name = "deferred_downgrade", .when = kAnyDrop, .unless = kFloorsExhausted, .renditions = kLower,
   .schedules = kDeferred, .harm = Harm::kQuality},
  // A buffer full of the lowest rendition delays an upgrade by a minute.
  {.name = "deferral_at_floor", .when = kAnyDrop, .unless = kFloorsExhausted,
   .schedules = kDeferredAtFloor, .harm = Harm::kGuardTime},
  {.name = "undo_downgrade", .when = kAnyDrop, .unless = kFloorsExhausted, .action = kUndoDowngrade},
  {.name = "longer_startup", .when = kAnyDrop, .unless = kFloorsExhausted, .action = kExtendStartup,
   .renditions = kLowest, .schedules = kAboveFloor},
  {.name = "next_keyframe", .when = kAnyDrop, .unless = kFloorsExhausted, .renditions = kLowest,
   .schedules = kDeferredAtFloor},
  // Such a stream has no constant floor to lose, so it need not wait for the final round.
  {.name = "less_prefetch", .when = kDrop, .unless = kFloorsExhausted, .renditions = kLowest,
   .schedules = kFloorless, .harm = Harm::kPlayback, .needs_varying_floor = true},
  {.name = "move_into_spare", .when = kFinalRound, .action = kMove, .harm = Harm::kBackupCapacity},
  // A viewer that connects during this change can play its burst first, and may then stall.
  {.name = "cancel_burst", .when = kFinalRound, .action = kExtendStartup, .renditions = kLowest,
   .schedules = kAboveFloor, .harm = Harm::kPlayback},
  {.name = "park", .when = kFinalRound, .action = kPark},
  {.name = "release_floor", .when = kFinalRound, .renditions = kLowest, .schedules = kFloorless,
   .harm = Harm::kPlayback, .drains_backlog = true},
  {.name = "suspend_late_stream", .when = kDeepDrop, .action = kSuspendLate},
  // Streams that only free capacity for the transient can resume after it. A suspension also frees
  // the seconds around a peak, to which other streams can then defer.
  {.name = "suspend", .when = kFinalRound, .action = kSuspend, .harm = Harm::kPlayback,
   .horizon = kFloorSettlingTime, .remaining_fraction = 0.5},
  {.name = "suspend", .when = kFinalRound, .action = kSuspend, .harm = Harm::kPlayback,
   .remaining_fraction = 0.5},
  {.name = "release_floor", .when = kFinalRound, .renditions = kLowest, .schedules = kFloorless,
   .harm = Harm::kPlayback},
  {.name = "suspend", .when = kFinalRound, .action = kSuspend, .harm = Harm::kPlayback},
  {.name = "suspend_disconnected_stream", .when = kFinalRound, .action = kSuspendDisconnected,
   .harm = Harm::kPlayback},
});
// clang-format on

}  // namespace

std::span<const PlanOption> ListPlanOptions() { return kPlanOptions; }

}  // namespace wavelength
