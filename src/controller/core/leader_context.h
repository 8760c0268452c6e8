#pragma once

#include "controller/core/batch_sizer.h"
#include "controller/core/controller_effects.h"
#include "controller/core/lasting_delay_detector.h"
#include "controller/core/shard_state.h"

namespace wavelength {

// What the parts of one Leader share. The Leader owns it and sets `now` at each event.
struct LeaderContext {
  const ControllerOptions& options;
  ControllerEffects& effects;
  ShardState& state;
  Planner& planner;
  NodeTable& nodes;
  const uint64_t epoch;
  const Instant start_time;
  Instant now;
  Instant ledger_origin;               // The local time at which the ledger time was 0.
  const Duration max_ledger_time_lag;  // See Follower.
  bool has_planned_streams = false;    // This leader has admitted, replanned or queued one.
  // The local time at which the Unix time was 0, as of the last flush. No node has a session, and
  // so no play is admitted, before the first one.
  Instant unix_origin;
  BatchSizer batch_sizer;
  Instant resume_time = Instant::min();  // When the last pause of this process ended.
  LastingDelayDetector commit_delay;     // From the plan of an admission until its commit.
  LastingDelayDetector failover_delay;   // From the arrival of a failover until its reply.

  LedgerTime ledger_time() const { return now - ledger_origin; }
  Duration unix_time() const { return now - unix_origin; }
};

}  // namespace wavelength
