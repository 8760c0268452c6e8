#pragma once

#include <memory>
#include <span>

#include "admission/plan_encoder.h"
#include "protocol/log_page.h"
#include "protocol/node.pb.h"
#include "protocol/stream_api.h"

namespace wavelength {

// The driver chooses both; neither is 0 or reused.
using CallId = uint64_t;
using ConnectionId = uint64_t;

// The actions of a ControllerCore. No method may call back into the core.
class ControllerEffects {
 public:
  virtual ~ControllerEffects() = default;

  // Called exactly once for each call.
  virtual void SendReply(CallId call, StreamReply reply) = 0;

  // Sends `command` with `plans` as its prepares, which the driver writes with a PlanEncoder. It
  // may append them to `command`, or move them to another thread.
  virtual void SendCommand(ConnectionId connection, pb::NodeCommand& command,
                           std::span<PlanSource> plans) = 0;

  // Appends `batch` if and only if the log ends at batch->sequence() - 1. The driver answers with
  // HandleAppendResult: success (also if this very batch is already there), kConflict, or any
  // other error, after which the core repeats the append.
  virtual void AppendBatch(std::shared_ptr<const pb::LogBatch> batch) = 0;

  // Reads from `sequence`, or from the first retained batch if that is later. The driver answers
  // with HandleReadResult.
  virtual void ReadBatches(uint64_t sequence) = 0;

  // Reports each durable batch once, in order, on the leader and on a standby. Batches that were
  // trimmed before this controller read them are absent.
  virtual void PublishBatch(std::shared_ptr<const pb::LogBatch> batch) = 0;
};

}  // namespace wavelength
