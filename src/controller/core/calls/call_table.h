#pragma once

#include <memory>

#include "controller/core/leader_context.h"

namespace wavelength {

struct OpenCall {
  StreamCall call;
  Instant arrival_time;
};

// The calls that the leader has not answered. Whatever waits on behalf of a call keeps only its
// ID, so that the call can be failed at any time and is still answered exactly once.
class CallTable {
 public:
  explicit CallTable(LeaderContext& context) : context_(context) {}

  void Add(CallId id, StreamCall call);
  // Null if the call was answered. The address is stable until then.
  const OpenCall* Find(CallId id) const;

  // These do nothing if the call was answered.
  void SendReply(CallId id, StreamReply reply);
  void FailCall(CallId id, Problem problem);
  // Describes the call's stream, which must exist and have no pending change.
  void ReplyWithStream(CallId id);

  void FailAll(const Problem& problem);
  size_t size() const { return calls_.size(); }

 private:
  LeaderContext& context_;
  boost::unordered_flat_map<CallId, std::unique_ptr<OpenCall>> calls_;
};

}  // namespace wavelength
