#include "controller/core/shard_state.h"

#include "base/check.h"
#include "base/parallel_for.h"
#include "base/prefetch.h"

namespace wavelength {
namespace {

void SetSilenceStart(StreamEntry& entry, const auto& record) {
  entry.logged_silence_start.reset();
  if (record.has_silence_start_us()) entry.logged_silence_start.emplace(record.silence_start_us());
}

std::vector<SpliceList> ReadPreviousHistories(const pb::StreamRecord& record) {
  std::vector<SpliceList> histories;
  if (record.previous_splices().empty()) return histories;
  histories.emplace_back(record.previous_splices().begin(), record.previous_splices().end());
  for (const pb::SpliceHistory& history : record.other_histories()) {
    histories.emplace_back(history.splices().begin(), history.splices().end());
  }
  return histories;
}

StreamRevision ReadRevision(const pb::StreamRecord& record) {
  return {.generation = record.generation(),
          .min_token_generation = record.min_token_generation(),
          .playback_index = record.playback_index(),
          .call_sequence = record.call_sequence(),
          .cause = record.cause(),
          .prober_key = record.prober_key(),
          .parked_relay = record.has_parked_relay()
                              ? std::optional<NodeIndex>(record.parked_relay())
                              : std::nullopt,
          .previous_histories = ReadPreviousHistories(record)};
}

std::unique_ptr<StreamEntry> MakeEntry(StreamId id, std::string viewer, uint64_t quota_key) {
  auto entry = std::make_unique<StreamEntry>();
  entry->id = id;
  entry->viewer = std::move(viewer);
  entry->quota_key = quota_key;
  return entry;
}

using TitlesByVersion = boost::unordered_flat_map<uint64_t, std::shared_ptr<const PlacedTitle>>;

// The loaded versions that `streams` lack.
TitlesByVersion FindLoadedTitles(const UnloadedStreamTable& streams, const TitleRegistry& registry,
                                 size_t thread_count) {
  // The first use of a title verifies it, which takes about as long as starting a thread.
  constexpr size_t kMinTitlesPerThread = 64;
  std::vector<std::pair<uint64_t, std::shared_ptr<const PlacedTitle>>> titles;
  for (const auto& [version, count] : streams.counts_by_version())
    titles.emplace_back(version, nullptr);
  const auto find_title = [&](size_t index) {
    titles[index].second = registry.FindByVersion(titles[index].first);
  };
  if (titles.size() < 2 * kMinTitlesPerThread) {
    for (size_t index = 0; index < titles.size(); ++index) find_title(index);
  } else {
    RunInParallel(titles.size(), std::min(thread_count, titles.size() / kMinTitlesPerThread),
                  find_title);
  }
  std::erase_if(titles, [](const auto& title) { return title.second == nullptr; });
  return {titles.begin(), titles.end()};
}

std::vector<StreamId> ListStreamsWithKey(const std::set<std::pair<uint64_t, StreamId>>& index,
                                         uint64_t key) {
  std::vector<StreamId> ids;
  for (auto entry = index.lower_bound({key, 0}); entry != index.end() && entry->first == key;
       ++entry) {
    ids.push_back(entry->second);
  }
  return ids;
}

Rate SumEgress(std::span<const NetworkLayout::Origin> origins) {
  Rate sum;
  for (const NetworkLayout::Origin& origin : origins) sum += origin.egress;
  return sum;
}

}  // namespace

bool StreamEntry::RecordReportSequence(uint32_t sequence) {
  constexpr size_t kMaxCount = 16;
  if (sequence == 0) return true;
  if (std::ranges::count(report_sequences, sequence) > 0) return false;
  if (report_sequences.size() == kMaxCount) report_sequences.erase(report_sequences.begin());
  report_sequences.push_back(sequence);
  return true;
}

ShardState::ShardState(const ControllerOptions& options, const TitleRegistry& titles)
    : titles_(titles),
      restore_thread_count_(options.restore_thread_count),
      planner_(options.admission, options.shard, options.seed, SumEgress(options.layout.origins)),
      layout_(options.layout) {
  planner_.SetTitleRegistry(titles);
  if (options.has_ledger_worker) planner_.StartLedgerWorker();
  UpdateFallbackRegions();
  for (const std::string& name : options.other_shards_relays) {
    nodes_.ChangeSettings(name, [](NodeSettings& node) { node.is_in_other_shard = true; }, {});
  }
}

void ShardState::ReplayBatch(const pb::LogBatch& batch, bool defers_streams) {
  replayed_entry_count_ += 1 + batch.records_size();
  if (batch.snapshot_start_sequence() != 0) replayed_entry_count_ = 0;
  const LedgerTime now(batch.ledger_time_us());
  takedowns_.EraseExpired(now);
  ended_streams_.EraseExpired(now);
  for (const pb::LogRecord& record : batch.records()) {
    if (record.has_stream()) {
      ReplayStream(record.stream(), now, defers_streams);
    } else if (record.has_switch_applied()) {
      ReplaySwitch(record.switch_applied());
    } else if (record.has_silence()) {
      ReplaySilence(record.silence());
    } else if (record.has_playback()) {
      StreamEntry* entry = FindStream(record.playback().stream_id());
      if (entry) entry->RecordReportSequence(record.playback().call_sequence());
    } else if (record.has_node()) {
      ReplayNode(record.node(), now);
    } else if (record.has_shared_link()) {
      shared_links_.PutRecord(record.shared_link(), now);
    } else if (record.has_operator_command()) {
      ApplyOperatorCommand(record.operator_command(), now);
    }
  }
}

void ShardState::RestoreLoadedStreams(LedgerTime now) {
  const TitlesByVersion titles =
      FindLoadedTitles(unloaded_streams_, titles_, restore_thread_count_);
  if (titles.empty()) return;
  std::vector<std::tuple<uint64_t, StreamId, const UnloadedStreamTable::Entry*>> records;
  for (const auto& [id, entry] : unloaded_streams_.entries()) {
    if (titles.contains(entry.title_version)) records.emplace_back(entry.title_version, id, &entry);
  }
  // A title's data stays in the processor's cache while its streams are inserted.
  std::ranges::sort(records);
  std::vector<LoggedStream> streams;
  streams.reserve(records.size());
  for (const auto& [version, id, entry] : records) {
    streams.push_back({id, &titles.at(version), entry->relay});
  }

  std::vector<std::unique_ptr<StreamEntry>> entries(streams.size());
  const auto read_record = [&](size_t index, pb::StreamRecord& record) {
    std::get<2>(records[index])->ParseRecord(record);
    entries[index] = MakeEntry(record.stream_id(), record.viewer(), record.quota_key());
    entries[index]->revision = ReadRevision(record);
    SetSilenceStart(*entries[index], record);
  };
  const auto insert_entry = [&](size_t index) {
    constexpr size_t kPrefetchDistance = 4;
    PrefetchObject(*entries[std::min(index + kPrefetchDistance, entries.size() - 1)]);
    StreamRevision revision = std::exchange(entries[index]->revision, {});
    SetRevision(InsertEntry(std::move(entries[index])).id, std::move(revision));
  };
  streams_.reserve(streams_.size() + streams.size());
  planner_.RestoreStreams(streams, restore_thread_count_, read_record, insert_entry, now);
  unloaded_streams_.EraseVersions([&](uint64_t version) { return titles.contains(version); });
}

void ShardState::ReplaySwitch(const pb::StreamGeneration& applied) {
  StreamEntry* entry = FindStream(applied.stream_id());
  if (entry && entry->revision.generation == applied.generation()) {
    entry->revision.previous_histories.clear();
  }
  unloaded_streams_.UpdateRecord(applied.stream_id(), [&](pb::StreamRecord& record) {
    if (record.generation() != applied.generation()) return;
    record.clear_previous_splices();
    record.clear_other_histories();
  });
}

void ShardState::ReplaySilence(const pb::SilenceRecord& silence) {
  if (StreamEntry* entry = FindStream(silence.stream_id())) SetSilenceStart(*entry, silence);
  unloaded_streams_.UpdateRecord(silence.stream_id(), [&](pb::StreamRecord& record) {
    record.clear_silence_start_us();
    if (silence.has_silence_start_us()) record.set_silence_start_us(silence.silence_start_us());
  });
}

std::shared_ptr<const PlacedTitle> ShardState::FindTitle(const pb::StreamRecord& record) const {
  const uint64_t version = record.reservation().request().title_version();
  if (auto title = titles_.FindByVersion(version)) return title;
  if (!FindStream(record.stream_id())) return nullptr;
  // A stream keeps a version that the registry has erased, as it does on the leader.
  const PlacedTitle& title = *planner_.SummarizeStream(record.stream_id()).title;
  return title.title->version() == version ? std::make_shared<PlacedTitle>(title) : nullptr;
}

void ShardState::ReplayNode(const pb::NodeRecord& record, LedgerTime now) {
  const bool has_same_region =
      record.index() < nodes_.size() &&
      nodes_[record.index()].record.hello().region() == record.hello().region();
  nodes_.PutRecord(record, now);
  if (!has_same_region) shared_links_.UpdateMembers(now);
}

void ShardState::ReplayStream(const pb::StreamRecord& record, LedgerTime now, bool is_deferred) {
  const StreamId id = record.stream_id();
  const bool is_ended = record.reservation().state() == pb::STREAM_ENDED;
  StreamEntry* entry = FindStream(id);
  if (is_deferred && !entry && !is_ended) return unloaded_streams_.PutRecord(record);
  std::shared_ptr<const PlacedTitle> title = is_ended ? nullptr : FindTitle(record);
  unloaded_streams_.EraseRecord(id);
  if (!title) {
    if (is_ended) {
      takedowns_.RecordEnd(id, record.cause(), now);
      ended_streams_.RecordEnd(id, record.cause(), record.call_sequence(), now);
    } else {
      unloaded_streams_.PutRecord(record);
    }
    // Replay from a snapshot can meet the end of a stream before any other record of it.
    if (!entry) return;
    pb::Reservation ended;
    ended.set_state(pb::STREAM_ENDED);
    planner_.RestoreStream(id, nullptr, ended, now);
    return EraseStream(id);
  }
  // A snapshot repeats reservations faster than a standby could restore them.
  const bool is_known = entry && entry->revision.generation == record.generation();
  if (!entry) entry = &AddStream(id, record.viewer(), record.quota_key());
  if (!is_known) planner_.RestoreStream(id, std::move(title), record.reservation(), now);
  SetSilenceStart(*entry, record);
  SetRevision(id, ReadRevision(record));
}

StreamEntry& ShardState::AddStream(StreamId id, std::string viewer, uint64_t quota_key) {
  return InsertEntry(MakeEntry(id, std::move(viewer), quota_key));
}

StreamEntry& ShardState::InsertEntry(std::unique_ptr<StreamEntry> new_entry) {
  StreamEntry& entry = *new_entry;
  WL_CHECK(streams_.try_emplace(entry.id, std::move(new_entry)).second);
  ++state_counts_[entry.state];
  if (entry.quota_key != 0) ++quota_counts_[entry.quota_key];
  return entry;
}

void ShardState::EraseStream(StreamId id) {
  const auto found = streams_.find(id);
  const uint64_t quota_key = found->second->quota_key;
  if (quota_key != 0 && --quota_counts_[quota_key] == 0) quota_counts_.erase(quota_key);
  disposable_streams_.erase({quota_key, id});
  probed_streams_.erase({found->second->revision.prober_key, id});
  if (const auto relay = found->second->revision.parked_relay) {
    streams_by_parked_relay_.erase({*relay, id});
  }
  --state_counts_[found->second->state];
  cache_fill_count_ -= found->second->is_cache_fill;
  streams_.erase(found);
}

StreamEntry* ShardState::FindStream(StreamId id) const {
  const auto found = streams_.find(id);
  return found == streams_.end() ? nullptr : found->second.get();
}

void ShardState::PrefetchStreams(std::span<const StreamId> ids) const {
  for (const StreamId id : ids) {
    if (const StreamEntry* entry = FindStream(id)) PrefetchObject(*entry);
  }
  planner_.PrefetchStreams(ids);
}

void ShardState::SetRevision(StreamId id, StreamRevision revision) {
  const StreamSummary summary = planner_.SummarizeStream(id);
  StreamEntry& entry = *FindStream(id);
  if (entry.revision.prober_key != 0) probed_streams_.erase({entry.revision.prober_key, id});
  if (revision.prober_key != 0) probed_streams_.emplace(revision.prober_key, id);
  if (const auto relay = entry.revision.parked_relay) streams_by_parked_relay_.erase({*relay, id});
  if (revision.parked_relay) streams_by_parked_relay_.emplace(*revision.parked_relay, id);
  entry.revision = std::move(revision);
  --state_counts_[std::exchange(entry.state, summary.state)];
  ++state_counts_[entry.state];
  if (entry.state == pb::STREAM_PARKED &&
      (summary.is_stock_player || entry.revision.cause == pb::CAUSE_VANISH)) {
    disposable_streams_.emplace(entry.quota_key, id);
  } else {
    disposable_streams_.erase({entry.quota_key, id});
  }
  entry.relay = summary.path ? std::optional(summary.path->relay) : std::nullopt;
  entry.origin = summary.path ? summary.path->origin : 0;
  cache_fill_count_ -= std::exchange(entry.is_cache_fill, summary.is_cache_fill);
  cache_fill_count_ += entry.is_cache_fill;
  if (summary.state == pb::STREAM_QUEUED) entry.queue_deadline = summary.queue_deadline;
}

int ShardState::CountStreamsInQuota(uint64_t quota_key) const {
  const auto found = quota_counts_.find(quota_key);
  return found == quota_counts_.end() ? 0 : found->second;
}

std::vector<StreamId> ShardState::ListDisposableStreams(uint64_t quota_key) const {
  return ListStreamsWithKey(disposable_streams_, quota_key);
}

std::vector<StreamId> ShardState::ListProbedStreams(uint64_t prober_key) const {
  return ListStreamsWithKey(probed_streams_, prober_key);
}

std::vector<StreamId> ShardState::ListStreamsParkedOn(NodeIndex relay) const {
  return ListStreamsWithKey(streams_by_parked_relay_, relay);
}

void ShardState::ApplyOperatorCommand(const pb::OperatorRecord& command, LedgerTime now) {
  const std::pair<int, std::string> key(command.kind(), command.target());
  if (command.is_enabled()) {
    operator_settings_[key] = command;
  } else {
    operator_settings_.erase(key);
  }

  if (command.kind() == pb::OperatorRecord::REVOKE_NODE ||
      command.kind() == pb::OperatorRecord::TAKE_DOWN_TITLE) {
    ++revocation_count_;
  }
  if (command.kind() == pb::OperatorRecord::DRAIN_NODE) {
    nodes_.ChangeSettings(
        command.target(), [&](NodeSettings& node) { node.is_drained = command.is_enabled(); }, now);
  } else if (command.kind() == pb::OperatorRecord::REVOKE_NODE) {
    nodes_.ChangeSettings(
        command.target(), [&](NodeSettings& node) { node.is_revoked = command.is_enabled(); }, now);
  } else if (command.kind() == pb::OperatorRecord::CAP_LINK) {
    ApplyCap(command, now);
  } else if (command.kind() == pb::OperatorRecord::CLOSE_REGION) {
    UpdateFallbackRegions();
  } else if (command.kind() == pb::OperatorRecord::PIN_TITLE) {
    if (auto title = titles_.FindById(command.target())) {
      planner_.SetTitlePinned(std::move(title), command.is_enabled());
    } else {
      planner_.ClearTitleDemand(command.target());
    }
  } else if (command.kind() == pb::OperatorRecord::TAKE_DOWN_TITLE && command.is_enabled()) {
    planner_.ClearTitleDemand(command.target());
  }
}

// A closed region takes no viewers of other regions either.
void ShardState::UpdateFallbackRegions() {
  if (!layout_.config) return;
  for (const RegionConfig& region : layout_.config->regions) {
    if (region.fallback_regions.empty()) continue;
    std::vector<std::string> fallbacks = region.fallback_regions;
    std::erase_if(fallbacks, [this](const std::string& name) {
      return operator_settings_.contains({pb::OperatorRecord::CLOSE_REGION, name});
    });
    planner_.SetFallbackRegions(region.name, fallbacks);
  }
}

void ShardState::ApplyCap(const pb::OperatorRecord& command, LedgerTime now) {
  const auto cap = command.is_enabled() ? std::optional(Rate(command.rate_bps())) : std::nullopt;
  const std::string& link = command.target();
  const std::string name = link.substr(0, link.rfind('/'));
  if (link == FormatResourceName(name, ResourceKind::kEgress)) {
    nodes_.ChangeSettings(name, [&](NodeSettings& node) { node.egress_cap = cap; }, now);
  } else if (link == FormatResourceName(name, ResourceKind::kIngress)) {
    nodes_.ChangeSettings(name, [&](NodeSettings& node) { node.ingress_cap = cap; }, now);
  } else {
    shared_links_.SetCap(link, cap, now);
  }
}

std::vector<std::string> ShardState::ListSettingTargets(pb::OperatorRecord::Kind kind) const {
  std::vector<std::string> targets;
  for (auto setting = operator_settings_.lower_bound({kind, ""});
       setting != operator_settings_.end() && setting->first.first == kind; ++setting) {
    targets.push_back(setting->first.second);
  }
  return targets;
}

bool ShardState::IsTakenDown(std::string_view title_id) const {
  return operator_settings_.contains({pb::OperatorRecord::TAKE_DOWN_TITLE, std::string(title_id)});
}

bool ShardState::IsRevoked(const std::string& node_name) const {
  return operator_settings_.contains({pb::OperatorRecord::REVOKE_NODE, node_name});
}

void WriteStreamRecord(ShardState& state, StreamId id, const StreamRevision& revision,
                       pb::StreamRecord& record) {
  const StreamEntry& entry = *state.FindStream(id);
  record.set_stream_id(id);
  record.set_viewer(entry.viewer);
  record.set_quota_key(entry.quota_key);
  if (const auto start = entry.logged_silence_start) record.set_silence_start_us(start->count());
  record.set_cause(revision.cause);
  record.set_generation(revision.generation);
  record.set_min_token_generation(revision.min_token_generation);
  record.set_playback_index(revision.playback_index);
  record.set_prober_key(revision.prober_key);
  if (revision.parked_relay) record.set_parked_relay(*revision.parked_relay);
  record.set_call_sequence(std::max(revision.call_sequence, entry.answered_sequence));
  for (const SpliceList& history : revision.previous_histories) {
    auto* splices = record.previous_splices().empty()
                        ? record.mutable_previous_splices()
                        : record.add_other_histories()->mutable_splices();
    splices->Add(history.begin(), history.end());
  }
  state.planner().WriteReservation(id, *record.mutable_reservation());
}

}  // namespace wavelength
