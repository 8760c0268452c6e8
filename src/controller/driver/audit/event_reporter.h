#pragma once

#include <condition_variable>
#include <deque>
#include <thread>

#include "controller/driver/audit/token_refusal_limiter.h"
#include "controller/driver/audit/token_refusal_spool.h"
#include "controller/driver/core_runner.h"
#include "controller/driver/leader_directory.h"
#include "net/metrics.h"

namespace wavelength {

// Takes the events that any controller observes to the log of its shard's leader, and repeats that
// until they are durable. Thread-safe, and only WaitUntilLogged blocks. The arguments must outlive
// it.
class EventReporter {
 public:
  EventReporter(const ClusterConfig& config, const ControllerConfig& self,
                const LeaderDirectory& leaders, HttpClient& client, BearerTokens operator_token,
                MetricRegistry& metrics);

  // `version` is 0 for a removal.
  void ReportPublication(const std::string& title_id, uint64_t version);
  // Blocks until the events that were reported before the call are in the log, or fails.
  Status WaitUntilLogged();
  // `token` is "viewer" or "operator", and `reason` is "missing", "invalid" or "expired". Or
  // `token` is "rights", for a title's details or subtitles, and `reason` is that of the response.
  void ReportTokenRefusal(const char* token, const char* reason, const std::string& address,
                          const std::string& viewer = {});

  // Adds the route on which a leader receives events.
  void AddRoutes(HttpRouter& router, CoreRunner& core) const;

 private:
  // These require mutex_.
  void QueueRefusals(const std::vector<pb::TokenRefusalRecord>& refusals);
  void UpdateSpool();
  void QueueEvent(pb::LogRecord event);
  pb::LogBatch CopyOldestEvents() const;

  void SendEvents(const std::stop_token& stop);
  // Returns the status of the response, or 0.
  int SendBatch(const pb::LogBatch& events);

  const ClusterConfig& config_;
  const uint32_t shard_;
  const LeaderDirectory& leaders_;
  HttpClient& client_;
  const BearerTokens operator_token_;
  MetricRegistry& metrics_;
  std::mutex mutex_;
  std::condition_variable_any changed_;
  TokenRefusalLimiter limiter_;       // Guarded by mutex_.
  TokenRefusalSpool spool_;           // Guarded by mutex_.
  std::deque<pb::LogRecord> events_;  // Guarded by mutex_.
  uint64_t logged_count_ = 0;         // Guarded by mutex_.
  std::jthread thread_;
};

}  // namespace wavelength
