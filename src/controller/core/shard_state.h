#pragma once

#include <boost/intrusive/list_hook.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <memory>
#include <set>

#include "admission/planner.h"
#include "catalog/title_registry.h"
#include "controller/core/calls/ended_stream_table.h"
#include "controller/core/controller_options.h"
#include "controller/core/links/shared_link_table.h"
#include "controller/core/splice_resolution.h"
#include "controller/core/takedown_table.h"
#include "controller/core/unloaded_stream_table.h"

namespace wavelength {

// The fields of pb::StreamRecord that a change can alter, apart from the reservation.
struct StreamRevision {
  uint64_t generation = 0;  // 0 until the stream's first record is durable.
  uint64_t min_token_generation = 0;
  uint32_t playback_index = 0;
  uint32_t call_sequence = 0;
  pb::ChangeCause cause = pb::CAUSE_PLAY;
  uint64_t prober_key = 0;
  std::optional<NodeIndex> parked_relay;
  // While a switch is unresolved: each history that the viewer may have received instead of the
  // reservation's splices. No two are equal.
  std::vector<SpliceList> previous_histories;
};

// What the controller knows about a stream beyond the planner's reservation.
struct StreamEntry {
  // The relay to which the viewer may be connected.
  std::optional<NodeIndex> GetViewerRelay() const { return relay ? relay : revision.parked_relay; }
  // Adds `sequence` to report_sequences unless it is 0. Returns false if it is already there.
  bool RecordReportSequence(uint32_t sequence);

  StreamId id = 0;
  // These reflect the log: unlike the planner, they do not show a pending change.
  StreamRevision revision;
  pb::StreamState state = pb::STREAM_ENDED;  // Until the first record is durable.
  std::optional<NodeIndex> relay;
  NodeIndex origin = 0;  // Only with a relay.
  bool is_cache_fill = false;
  std::string viewer;
  uint64_t quota_key = 0;
  std::optional<LedgerTime> logged_silence_start;
  LedgerTime queue_deadline{};  // Kept after the stream has left the queue; a snapshot omits it.
  std::vector<uint32_t> report_sequences;  // Of the last playback reports; a snapshot omits them.

  // The leader's own observations.
  bool is_connected = false;
  bool was_reset_by_relay = false;           // As in the last StreamReport.has_reset_viewer.
  std::optional<pb::ClockMode> unused_plan;  // Of a plan whose viewer has not connected yet.
  // Where the next segment starts, if the last report has StreamReport.has_lease_expired.
  std::optional<Bytes> expired_lease_offset;
  uint32_t located_sequence = 0;   // Of the last kLocate that needed no change.
  uint32_t answered_sequence = 0;  // Of the last call of any kind that needed no change.
  uint32_t durable_sequence = 0;   // The highest answered_sequence that is in the log.
  // The viewer has closed its last connection, or has never had one. Only for a stock player does
  // that end the stream.
  bool has_viewer_left = false;
  bool has_inherited_silence = false;  // last_contact_time includes the former leader's.
  // No kLocate of this playback has been answered at or past it. Absent after a takeover.
  std::optional<Bytes> first_unlocated_offset;
  uint64_t connection_generation = 0;            // The min_token_generation of its last connection.
  Instant last_call_send_time = Instant::min();  // The latest of an executed call.
  Instant last_contact_time;  // Of its last call, or of an event that may have hidden one.
  Instant last_call_time = Instant::min();  // When this leader last got a call or a heartbeat.
  Instant disconnection_time;               // An estimate, until its relay reports it.
  Duration silence_log_delay{};             // From the later of those two.
  Instant last_seen_on_relay;               // When its relay last reported it or accepted a plan.
  Instant viewerless_report_time = Instant::min();  // Of the last REPORT_NO_VIEWER.
  Instant next_check = Instant::max();
  // Links the connected streams of one relay.
  boost::intrusive::list_member_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>
      connection_hook;
};

// The state of a shard that its log determines. A standby builds it by replay; the leader changes
// it as it decides.
class ShardState {
 public:
  ShardState(const ControllerOptions& options, const TitleRegistry& titles);
  ShardState(const ShardState&) = delete;
  ShardState& operator=(const ShardState&) = delete;

  // A stream whose title version is not loaded enters unloaded_streams() instead of streams().
  // If `defers_streams`, so does every new one. Most records of a long log are superseded, and only
  // a stream's last one then costs the planner any time.
  void ReplayBatch(const pb::LogBatch& batch, bool defers_streams = false);
  // Moves the streams whose versions have been loaded since from the first to the second.
  void RestoreLoadedStreams(LedgerTime now);
  // The replayed batches and records after the last complete snapshot.
  int64_t replayed_entry_count() const { return replayed_entry_count_; }

  // The entry's address is stable until EraseStream.
  StreamEntry& AddStream(StreamId id, std::string viewer, uint64_t quota_key);
  void EraseStream(StreamId id);
  StreamEntry* FindStream(StreamId id) const;
  void PrefetchStreams(std::span<const StreamId> ids) const;
  // Records that the planner's present reservation of the stream is in the log.
  void SetRevision(StreamId id, StreamRevision revision);
  size_t CountStreams(pb::StreamState state) const { return state_counts_[state]; }
  size_t cache_fill_count() const { return cache_fill_count_; }
  int CountStreamsInQuota(uint64_t quota_key) const;
  // Those of them that are parked for a viewer that may be gone.
  std::vector<StreamId> ListDisposableStreams(uint64_t quota_key) const;
  bool IsDisposable(const StreamEntry& entry) const {
    return disposable_streams_.contains({entry.quota_key, entry.id});
  }
  // The streams whose StreamRevision has `prober_key`.
  std::vector<StreamId> ListProbedStreams(uint64_t prober_key) const;
  // The streams whose StreamRevision has a parked_relay, with that relay.
  const auto& streams_by_parked_relay() const { return streams_by_parked_relay_; }
  std::vector<StreamId> ListStreamsParkedOn(NodeIndex relay) const;

  // The target need not exist yet.
  void ApplyOperatorCommand(const pb::OperatorRecord& command, LedgerTime now);
  // The targets of the commands of `kind` that are in force.
  std::vector<std::string> ListSettingTargets(pb::OperatorRecord::Kind kind) const;
  bool IsTakenDown(std::string_view title_id) const;
  bool IsRevoked(const std::string& node_name) const;
  // Increases whenever a node is revoked or a title is taken down, or that is undone.
  int64_t revocation_count() const { return revocation_count_; }

  UnloadedStreamTable& unloaded_streams() { return unloaded_streams_; }
  TakedownTable& takedowns() { return takedowns_; }
  EndedStreamTable& ended_streams() { return ended_streams_; }
  Planner& planner() { return planner_; }
  NodeTable& nodes() { return nodes_; }
  SharedLinkTable& shared_links() { return shared_links_; }
  const TitleRegistry& titles() const { return titles_; }
  const auto& streams() const { return streams_; }
  // The commands in force, by kind and target.
  const auto& operator_settings() const { return operator_settings_; }

 private:
  StreamEntry& InsertEntry(std::unique_ptr<StreamEntry> new_entry);
  void UpdateFallbackRegions();
  void ApplyCap(const pb::OperatorRecord& command, LedgerTime now);
  void ReplayNode(const pb::NodeRecord& record, LedgerTime now);
  void ReplayStream(const pb::StreamRecord& record, LedgerTime now, bool is_deferred = false);
  void ReplaySwitch(const pb::StreamGeneration& applied);
  void ReplaySilence(const pb::SilenceRecord& silence);
  // Null if neither the registry nor the planner has the version of `record`.
  std::shared_ptr<const PlacedTitle> FindTitle(const pb::StreamRecord& record) const;

  const TitleRegistry& titles_;
  const size_t restore_thread_count_;
  Planner planner_;
  const NetworkLayout layout_;
  NodeTable nodes_{planner_, layout_};
  SharedLinkTable shared_links_{planner_, nodes_};
  boost::unordered_flat_map<StreamId, std::unique_ptr<StreamEntry>> streams_;
  boost::unordered_flat_map<uint64_t, int> quota_counts_;
  std::set<std::pair<uint64_t, StreamId>> disposable_streams_;  // With their quota keys.
  std::set<std::pair<uint64_t, StreamId>> probed_streams_;      // With their prober keys.
  std::set<std::pair<uint64_t, StreamId>> streams_by_parked_relay_;
  std::array<size_t, pb::StreamState_ARRAYSIZE> state_counts_{};
  size_t cache_fill_count_ = 0;
  std::map<std::pair<int, std::string>, pb::OperatorRecord> operator_settings_;
  UnloadedStreamTable unloaded_streams_;
  TakedownTable takedowns_;
  EndedStreamTable ended_streams_;
  int64_t revocation_count_ = 0;
  int64_t replayed_entry_count_ = 0;
};

// Fills `record` with the planner's present reservation of the stream.
void WriteStreamRecord(ShardState& state, StreamId id, const StreamRevision& revision,
                       pb::StreamRecord& record);

}  // namespace wavelength
