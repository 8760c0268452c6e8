#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <functional>
#include <map>

#include "controller/core/nodes/node_sessions.h"

namespace wavelength {

// A relay's answer about one stream.
struct ReportedProgress {
  StreamProgress progress;
  uint64_t relay_generation = 0;   // Of the plan that the relay executes; 0 if it has none.
  uint64_t logged_generation = 0;  // The stream's generation when the query was sent.
};

// Asks relays where their streams actually are.
class ProgressQueries {
 public:
  using Callback = std::function<void(std::vector<ReportedProgress>)>;

  ProgressQueries(LeaderContext& context, NodeSessions& sessions)
      : context_(context), sessions_(sessions) {}

  // Calls back once: when every relay has answered or become unreachable, or earlier if most
  // streams have answers and the other relays are later than their measured round trips predict.
  // Calls back at once if there is no relay to ask.
  void QueryStreams(std::span<const StreamId> ids, Callback callback);
  // `report` is a REPORT_PROGRESS from the stream's relay.
  void HandleReport(NodeIndex relay, const pb::StreamReport& report);
  void RunTimers();

 private:
  struct PendingQuery {
    Instant deadline;
    boost::unordered_flat_map<StreamId, uint64_t> unanswered;  // With the logged generation.
    boost::unordered_flat_set<NodeIndex> relays;               // Those that have not answered.
    Instant start_time;
    boost::unordered_flat_map<NodeIndex, Instant> report_times;  // Of those that have.
    std::vector<ReportedProgress> answers;
    Callback callback;
  };

  void FinishQuery(uint64_t query_id);

  LeaderContext& context_;
  NodeSessions& sessions_;
  std::map<uint64_t, PendingQuery> queries_;
  std::multimap<NodeIndex, uint64_t> queries_by_relay_;
  uint64_t last_query_id_ = 0;
};

}  // namespace wavelength
