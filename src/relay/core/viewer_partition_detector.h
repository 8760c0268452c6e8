#pragma once

#include <functional>

#include "relay/core/relay_stream.h"

namespace wavelength {

// Decides whether a relay receives nothing from its viewers. It does if no viewer acknowledges a
// byte although many owe acknowledgements. If only a few do, it waits until every viewer has had a
// write, and gives up only those few. If the fault is that of a sole viewer, that costs one locate.
class ViewerPartitionDetector {
 public:
  // Some viewer certainly responded at `time`.
  void RecordActivity(Instant time);

  // Returns false if no check is due. `poll_viewer` refreshes a stream's acknowledged offset, and
  // may call RecordActivity.
  bool CheckIfDue(RelayStreamTable& streams, const std::function<void(RelayStream&)>& poll_viewer,
                  Instant now);

  // False if IsPartitioned is false for every stream.
  bool has_partition() const { return scope_ != Scope::kNone; }
  // Whether the stream's viewer should continue on another relay.
  bool IsPartitioned(const RelayStream& stream, Instant now) const;

 private:
  enum class Scope { kNone, kSilentViewers, kAllViewers };

  Instant activity_time_{};
  Instant check_time_{};
  Scope scope_ = Scope::kNone;
};

}  // namespace wavelength
