#pragma once

#include <boost/intrusive/list.hpp>
#include <queue>

#include "controller/core/leader_context.h"
#include "controller/core/log/log_writer.h"

namespace wavelength {

struct ExpiredStream {
  StreamId stream_id = 0;
  // Or CAUSE_PAUSE_TIMEOUT or CAUSE_CACHE_EVICTION. With CAUSE_PAUSE, the stream is paused.
  pb::ChangeCause cause = pb::CAUSE_VANISH;
  bool is_parked = false;  // Otherwise the stream ends.
};

// Tracks which viewers are connected, and finds the streams whose viewers vanished or paused for
// too long, and the cache fills that their relays lost.
class ViewerMonitor {
 public:
  ViewerMonitor(LeaderContext& context, LogWriter& log);

  // Restarts the stream's vanish timeout, as of `age` ago. Returns true if that appended a record,
  // without which the next leader would continue the earlier timeout.
  bool RecordContact(StreamEntry& entry, Duration age = {});
  void RecordConnection(StreamEntry& entry);  // To entry.GetViewerRelay().
  // The vanish timeout counts from `time`, unless the viewer has called since.
  void RecordDisconnection(StreamEntry& entry, Instant time);
  // Must follow each change of entry.state.
  void HandleStateChange(StreamEntry& entry, pb::StreamState previous_state);
  // The relay is down, or is about to report all of its connections anew.
  void DisconnectRelay(NodeIndex relay);
  // Restarts every vanish timeout, because viewers' calls could not be answered.
  void PostponeVanishing() { earliest_contact_time_ = context_.now; }

  // Returns a stream again later for as long as it exists and remains expired.
  std::vector<ExpiredStream> CollectExpiredStreams();

 private:
  using Check = std::pair<Instant, StreamId>;
  using ConnectionList = boost::intrusive::list<
      StreamEntry,
      boost::intrusive::member_hook<StreamEntry, decltype(StreamEntry::connection_hook),
                                    &StreamEntry::connection_hook>,
      boost::intrusive::constant_time_size<false>>;

  void ScheduleInheritedChecks();
  void ScheduleCheck(StreamEntry& entry, Instant time);
  void InheritContactTime(StreamEntry& entry) const;
  bool RestartSilence(StreamEntry& entry, Instant time, Duration log_delay);
  void LogSilence(StreamEntry& entry, std::optional<LedgerTime> start);
  bool MayHaveUnreportedConnection(const StreamEntry& entry) const;
  bool ShouldParkAtVanishTime(const StreamEntry& entry) const;
  Instant GetCheckTime(const StreamEntry& entry) const;
  Instant GetSilenceLogTime(const StreamEntry& entry) const;
  Instant GetVanishTime(const StreamEntry& entry) const;
  Instant GetPauseTime(const StreamEntry& entry) const;
  bool IsPausedSegmentPlayer(const StreamEntry& entry) const;
  Instant GetParkTime(const StreamEntry& entry) const;

  LeaderContext& context_;
  LogWriter& log_;
  std::priority_queue<Check, std::vector<Check>, std::greater<>> checks_;
  std::map<NodeIndex, ConnectionList> connected_by_relay_;
  // The former leader's streams that have no check yet. Most are reported as connected before
  // their turn, and then need none.
  std::vector<StreamId> inherited_streams_;
  Instant earliest_contact_time_ = Instant::min();
};

}  // namespace wavelength
