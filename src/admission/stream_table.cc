#include "admission/stream_table.h"

#include <bit>

#include "admission/placement/scene_downgrade.h"
#include "admission/placement/start_burst.h"
#include "admission/playback_position.h"
#include "base/check.h"
#include "base/prefetch.h"

namespace wavelength {

bool LacksLead(const Reservation& reservation) {
  return reservation.fetch ? reservation.fetch->lead <= 0s
                           : reservation.send && reservation.send->lead < 0s;
}

bool IsDegraded(const PlannedStream& stream) {
  return LacksLead(stream.reservation) || stream.reservation.rendition() > stream.renditions.best;
}

const PlannedStream& StreamTable::Insert(PlannedStream stream) {
  return *AppendEntry(std::make_unique<PlannedStream>(std::move(stream))).stream;
}

const PlannedStream& StreamTable::InsertRestored(std::unique_ptr<PlannedStream> stream,
                                                 bool is_load_added) {
  Reservation reservation = std::exchange(stream->reservation, {});
  StreamTableEntry& entry = AppendEntry(std::move(stream));
  ExchangeReservation(entry, std::move(reservation));
  if (is_load_added) {
    ledger_.CountClaims(ledger_.ListPrimaryClaims(entry.stream->reservation), *entry.stream, 1);
  } else {
    AddToLedger(*entry.stream, 1);
  }
  return *entry.stream;
}

void StreamTable::ReserveEntries(size_t added_count) {
  if (added_count <= entries_.size()) return;  // They grow at most once.
  entries_.reserve(std::bit_ceil(entries_.size() + added_count));
  entry_indices_.reserve(entries_.size() + added_count);
}

StreamTableEntry& StreamTable::AppendEntry(std::unique_ptr<PlannedStream> stream) {
  const bool is_new = entry_indices_.emplace(stream->id, entries_.size()).second;
  WL_CHECK(is_new && stream->reservation.state == pb::STREAM_ENDED);
  StreamTableEntry& entry = entries_.emplace_back();
  entries_by_relay_.AppendEntry();
  entries_by_origin_.AppendEntry();
  replan_flags_.push_back(1);
  entry.title_version = stream->title_version();
  stream->demanded_rendition = stream->renditions.best;
  entry.stream = std::move(stream);
  return entry;
}

void StreamTable::Erase(StreamId id) {
  StreamTableEntry& entry = GetEntry(id);
  ledger_.RemoveWaiter(id);
  if (entry.is_pending) ledger_.AddHold(TakePendingChange(id).hold, -1);
  if (entry.stream->reservation.state != pb::STREAM_ENDED) RestoreReservation(id, {});
  const auto index = static_cast<uint32_t>(&entry - entries_.data());
  entries_by_relay_.EraseEntry(index);
  entries_by_origin_.EraseEntry(index);
  entry_indices_[entries_.back().stream->id] = index;
  entry_indices_.erase(id);
  std::swap(entry, entries_.back());
  entries_.pop_back();
  replan_flags_[index] = replan_flags_.back();
  replan_flags_.pop_back();
}

const PlannedStream* StreamTable::Find(StreamId id) const {
  const auto index = entry_indices_.find(id);
  return index == entry_indices_.end() ? nullptr : entries_[index->second].stream.get();
}

StreamTableEntry& StreamTable::GetEntry(StreamId id) {
  const auto index = entry_indices_.find(id);
  WL_CHECK(index != entry_indices_.end());
  return entries_[index->second];
}

std::vector<StreamTableEntry*> StreamTable::ListEntries(const LedgerResource& link) {
  std::vector<StreamTableEntry*> entries;
  const auto append_entries = [&](std::span<const uint32_t> indices) {
    for (const uint32_t index : indices) {
      if (entries_[index].UsesLink(link)) entries.push_back(&entries_[index]);
    }
  };
  if (link.scope == nullptr) {
    append_entries(entries_by_relay_.GetEntryIndices(link.id.node));
    append_entries(entries_by_origin_.GetEntryIndices(link.id.node));
  } else {
    for (const NodeIndex relay : link.scope->description.relays) {
      append_entries(entries_by_relay_.GetEntryIndices(relay));
    }
  }
  std::ranges::sort(entries);
  return entries;
}

// Each pass follows one more pointer, so that no load waits for another within a pass.
void StreamTable::PrefetchStreams(std::span<const StreamId> ids) const {
  std::vector<const StreamTableEntry*> entries;
  entries.reserve(ids.size());
  for (const StreamId id : ids) {
    const auto index = entry_indices_.find(id);
    if (index == entry_indices_.end()) continue;
    PrefetchObject(*entries.emplace_back(&entries_[index->second]));
  }
  for (const StreamTableEntry* entry : entries) PrefetchObject(*entry->stream);
  for (const StreamTableEntry* entry : entries) {
    const PlannedStream& stream = *entry->stream;
    __builtin_prefetch(stream.title.get());
    __builtin_prefetch(stream.reservation.splices.data());
    for (const auto* schedule : {&stream.reservation.send, &stream.reservation.fetch}) {
      if (!*schedule) continue;
      const Polyline& prefix = (*schedule)->prefix;
      PrefetchBytes(prefix.data(), std::span(prefix).size_bytes());
      __builtin_prefetch((*schedule)->stored);
    }
  }
}

void StreamTable::ReplaceReservation(const PlannedStream& stream, Reservation reservation,
                                     const StreamLoad* load) {
  StreamTableEntry& entry = GetEntry(stream.id);
  const ClaimList claims = ledger_.ListClaims(reservation);
  // A change of the path leaves most series as they are.
  const bool has_same_load = HaveSameLoad(stream.reservation, reservation);
  const ClaimList former_claims =
      has_same_load ? ledger_.ListClaims(stream.reservation) : ClaimList();
  const StreamLoad* confirmed_load = AddToLedger(stream, -1, has_same_load ? claims : ClaimList());
  if (has_same_load && load == nullptr) load = confirmed_load;
  reservation.planned_at = ledger_.now();
  Reservation former = ExchangeReservation(entry, std::move(reservation));
  if (load == nullptr && !claims.empty() && !ledger_.CanQueueUpdate(claims)) {
    next_load_.Compute(stream.reservation, ledger_.scale(), ledger_.now());
    load = &next_load_;
  }
  ledger_.AddClaims(claims, stream, load, 1, former_claims);

  PendingChange& change = pending_changes_[stream.id];
  if (std::exchange(entry.is_pending, true)) {
    // One batch has changed the stream twice. The hold is relative to what the relay executes.
    ledger_.AddHold(std::exchange(change.hold, {}), -1);
    ledger_.AddHold(std::exchange(change.backup_hold, {}), -1);
    if (load == &load_) load = &(next_load_ = load_);
    confirmed_load = &ComputeLoad(change.confirmed);
    load_key_ = {};
  } else {
    change.confirmed = std::move(former);
  }
  if (change.confirmed.has_path()) AddHolds(change, confirmed_load, stream.reservation, load);
}

StreamChange StreamTable::ParkStream(const PlannedStream& stream, pb::ChangeCause cause) {
  const Reservation& former = stream.reservation;
  ReplaceReservation(stream, {.state = pb::STREAM_PARKED,
                              .splices = former.splices,
                              .stopped_position = EstimatePosition(former, ledger_.now())});
  return {stream.id, cause, pb::CLOCK_STOPPED};
}

StreamChange StreamTable::EndStream(const PlannedStream& stream, pb::ChangeCause cause) {
  ReplaceReservation(stream,
                     {.state = pb::STREAM_ENDED, .fill_rate = stream.reservation.fill_rate});
  return {stream.id, cause, pb::CLOCK_STOPPED};
}

void StreamTable::BeginReplacement(const PlannedStream& stream) {
  EndStream(stream, pb::CAUSE_STOP);
  ledger_.AddHold(std::exchange(pending_changes_.at(stream.id).hold, {}), -1);
}

void StreamTable::HoldReplacedLoad(StreamId replaced_id, const PlannedStream& successor) {
  PendingChange& change = pending_changes_.at(replaced_id);
  if (!change.confirmed.has_path()) return;
  next_load_.Compute(successor.reservation, ledger_.scale(), ledger_.now());
  AddHolds(change, &ComputeLoad(change.confirmed), successor.reservation, &next_load_);
  load_key_ = {};
}

void StreamTable::SetSharedLink(SharedLinkIndex index, LinkScope scope) {
  const LedgerResource& link = ledger_.GetResource(ResourceId::ForSharedLink(index));
  const bool has_new_members = scope.members != link.scope->members;
  const auto is_changed = [&](std::optional<NodeIndex> origin, std::optional<NodeIndex> relay) {
    return origin && relay &&
           (scope.Contains(*origin) && scope.Contains(*relay)) !=
               link.CarriesFetch(*origin, *relay);
  };
  std::vector<const PlannedStream*> streams;
  for (const StreamTableEntry& entry : entries().first(has_new_members ? entries_.size() : 0)) {
    const StreamPath& path = entry.path;
    if ((entry.uses_origin || entry.has_uncached_backup) &&
        (is_changed(path.origin, path.relay) || is_changed(path.origin, path.backup_relay) ||
         is_changed(path.backup_origin, path.relay))) {
      streams.push_back(entry.stream.get());
    }
  }
  const auto add_claims = [&](int sign) {
    for (const PlannedStream* stream : streams) {
      listener_(*stream, sign);
      ClaimList claims = ledger_.ListClaims(stream->reservation);
      const auto is_elsewhere = [&](const Claim& claim) { return claim.resource != &link; };
      claims.erase(std::remove_if(claims.begin(), claims.end(), is_elsewhere), claims.end());
      if (claims.empty()) continue;
      ledger_.AddClaims(claims, *stream,
                        ledger_.CanQueueUpdate(claims) ? nullptr : &GetLoad(*stream), sign);
    }
  };
  add_claims(-1);
  ledger_.SetSharedLink(index, std::move(scope));
  add_claims(1);
  // These bursts were planned without the link, and are yet to be sent.
  for (const PlannedStream* stream : streams) {
    const auto change = pending_changes().find(stream->id);
    if (change != pending_changes().end() && !change->second.is_logged)
      ReserveBurst(ledger_, stream->reservation, &link);
  }
}

void StreamTable::SetFillProgress(StreamId id, FillProgress progress) {
  PlannedStream& fill = *GetEntry(id).stream;
  if (!fill.reservation.has_path()) {
    fill.fill_progress = progress;
    return;
  }
  const bool is_first = !fill.fill_progress;
  fill.fill_progress = progress;
  const Duration former_lag = std::exchange(fill.fill_lag, ComputeLag(fill));
  if (is_first || fill.fill_lag > former_lag) {
    cache_.RecordFillChange(fill.reservation.path.relay);
  }
}

void StreamTable::SetFillDisplaced(StreamId id, bool is_displaced) {
  StreamTableEntry& entry = GetEntry(id);
  entry.stream->is_displaced = is_displaced;
  cache_.RecordFillChange(entry.path.relay);
}

void StreamTable::RestoreReservation(StreamId id, Reservation reservation) {
  StreamTableEntry& entry = GetEntry(id);
  AddToLedger(*entry.stream, -1);
  ExchangeReservation(entry, std::move(reservation));
  AddToLedger(*entry.stream, 1);
}

CapacityHold StreamTable::ConfirmChange(StreamId id) {
  PendingChange change = TakePendingChange(id);
  // A stream that has not gained everything that it waits for enters the list again at its retry.
  // A viewer that has returned at a lower rendition no longer precedes backups and upgrades.
  if (!GetEntry(id).is_degraded || !GetEntry(id).has_path || !change.confirmed.has_path()) {
    ledger_.RemoveWaiter(id);
  }
  if (Get(id).reservation.state == pb::STREAM_ENDED) Erase(id);
  return std::move(change.hold);
}

void StreamTable::AbortChange(StreamId id) {
  PendingChange change = TakePendingChange(id);
  ledger_.AddHold(change.hold, -1);
  RestoreReservation(id, std::move(change.confirmed));
  if (Get(id).reservation.state == pb::STREAM_ENDED) Erase(id);
}

const StreamLoad& StreamTable::ComputeLoad(const Reservation& reservation) {
  const std::pair key(&reservation, ledger_.now());
  if (std::exchange(load_key_, key) != key) {
    load_.Compute(reservation, ledger_.scale(), ledger_.now());
  }
  return load_;
}

const StreamLoad* StreamTable::AddToLedger(const PlannedStream& stream, int sign,
                                           const ClaimList& kept_claims) {
  const ClaimList claims = ledger_.ListClaims(stream.reservation);
  if (claims.empty()) return nullptr;
  const StreamLoad* load = ledger_.CanQueueUpdate(claims) ? nullptr : &GetLoad(stream);
  ledger_.AddClaims(claims, stream, load, sign, kept_claims);
  return load;
}

Reservation StreamTable::ExchangeReservation(StreamTableEntry& entry, Reservation reservation) {
  PlannedStream& stream = *entry.stream;
  cache_.CountReservation(stream, -1);
  listener_(stream, -1);
  std::swap(stream.reservation, reservation);
  if (reservation.state == pb::STREAM_SUSPENDED) suspended_floor_ -= stream.GetFloor();
  if (stream.reservation.state == pb::STREAM_SUSPENDED) suspended_floor_ += stream.GetFloor();
  load_key_ = {};
  const std::vector<StreamSplice>& splices = stream.reservation.splices;
  stream.first_keyframe =
      splices.empty() ? Keyframe() : GetSpliceKeyframe(stream.ladder, splices.front());
  const Reservation& next = stream.reservation;
  if (!next.is_cache_fill() || !next.has_path() || next.cohort.is_whole()) {
    stream.window_schedule.reset();
  } else if (!stream.window_schedule || next.fill_rate != reservation.fill_rate ||
             next.stopped_position != reservation.stopped_position) {
    stream.window_schedule = std::make_shared<WindowSchedule>(
        ComputeWindowSchedule(stream.ladder, next, ledger_.config().byte_scale));
  }
  stream.fill_lag = next.is_cache_fill() && next.has_path() ? ComputeLag(stream) : 0us;
  cache_.CountReservation(stream, 1);
  listener_(stream, 1);
  entry.next_scene_upgrade_time = ChooseSceneUpgradeTime(stream, ledger_.now());
  SetReplanFlag(entry);
  entry.next_resume_time = {};
  entry.supplied_change_count = 0;
  entry.upgrade_failure_time.reset();
  entry.path = stream.reservation.path;
  entry.has_path = stream.reservation.has_path();
  entry.is_playing = stream.reservation.send.has_value();
  entry.is_degraded = IsDegraded(stream);
  entry.is_cached = stream.reservation.is_cached();
  entry.is_cache_fill = stream.reservation.is_cache_fill();
  entry.uses_origin = stream.reservation.uses_origin();
  entry.has_uncached_backup = stream.reservation.has_uncached_backup;
  entry.is_guest =
      entry.has_path && ledger_.topology().FindRegionOfRelay(entry.path.relay) != stream.region;
  const auto index = static_cast<uint32_t>(&entry - entries_.data());
  entries_by_relay_.SetNode(index, entry.has_path ? entry.path.relay : kNoNode);
  entries_by_origin_.SetNode(index,
                             entry.has_path && entry.uses_origin ? entry.path.origin : kNoNode);
  return reservation;
}

void StreamTable::AddHolds(PendingChange& change, const StreamLoad* confirmed_load,
                           const Reservation& next, const StreamLoad* next_load) {
  const ClaimList kept_claims = next_load != nullptr ? ledger_.ListClaims(next) : ClaimList();
  const PeakBounds bounds(change.confirmed, ledger_.scale());
  for (const Claim& claim : ledger_.ListClaims(change.confirmed)) {
    // A change to this state waits for its relay, so a later admission can reach the log first.
    if (claim.is_backup() && next.state != pb::STREAM_ADMITTED) continue;
    LoadUnits amount = bounds[claim.load];
    if (confirmed_load != nullptr && claim.is_backup()) {
      amount = confirmed_load->GetBackup(claim.load).FindPeak();
    } else if (confirmed_load != nullptr) {
      const SlotLoad& former = confirmed_load->GetPrimary(claim.load);
      const SlotLoad* kept = FindClaimedLoad(kept_claims, next_load, *claim.resource).primary;
      amount = kept == &former ? 0 : FindMaxDifference(former, *kept);
    }
    CapacityHold& hold = claim.is_backup() ? change.backup_hold : change.hold;
    if (amount > 0) hold.amounts.emplace_back(claim.resource->id, amount);
  }
  ledger_.AddHold(change.hold, 1);
  ledger_.AddHold(change.backup_hold, 1);
}

PendingChange StreamTable::TakePendingChange(StreamId id) {
  const auto pending = pending_changes_.find(id);
  WL_CHECK(pending != pending_changes_.end());
  PendingChange change = std::move(pending->second);
  pending_changes_.erase(pending);
  ledger_.AddHold(change.backup_hold, -1);
  GetEntry(id).is_pending = false;
  return change;
}

}  // namespace wavelength
