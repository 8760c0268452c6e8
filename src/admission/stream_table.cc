#include "admission/stream_table.h"

#include "base/check.h"
#include "base/prefetch.h"

namespace wavelength {
namespace {

const StreamLoad kNoStreamLoad;

// What `former_load` has on the nodes of `former_path` beyond the load of `next`.
CapacityHold ComputeHold(const StreamPath& former_path, const StreamLoad& former_load,
                         const Reservation& next, const StreamLoad& next_load) {
  const bool keeps_relay = next.has_path() && next.path.relay == former_path.relay;
  const bool keeps_origin = next.has_path() && next.path.origin == former_path.origin;
  const StreamLoad& on_relay = keeps_relay ? next_load : kNoStreamLoad;
  const StreamLoad& on_origin = keeps_origin ? next_load : kNoStreamLoad;
  return {former_path.relay,
          former_path.origin,
          {FindMaxDifference(former_load.send, on_relay.send),
           FindMaxDifference(former_load.fetch, on_relay.fetch),
           FindMaxDifference(former_load.buffer, on_relay.buffer),
           FindMaxDifference(former_load.fetch, on_origin.fetch)}};
}

CapacityHold ComputeBackupHold(const StreamPath& path, const StreamLoad& load) {
  const LoadUnits send = path.backup_relay ? load.backup_send.FindPeak() : 0;
  return {path.backup_relay.value_or(0),
          path.backup_origin.value_or(0),
          {send, send, path.backup_relay ? load.backup_buffer.floor : 0,
           path.backup_origin ? load.backup_fetch.FindPeak() : 0}};
}

}  // namespace

bool LacksLead(const Reservation& reservation) {
  return reservation.fetch ? reservation.fetch->lead <= 0s
                           : reservation.send && reservation.send->lead < 0s;
}

bool IsDegraded(const PlannedStream& stream) {
  return LacksLead(stream.reservation) || stream.reservation.rendition() > stream.renditions.best;
}

const PlannedStream& StreamTable::Insert(PlannedStream stream) {
  const bool is_new = entry_indices_.emplace(stream.id, entries_.size()).second;
  WL_CHECK(is_new && stream.reservation.state == pb::STREAM_ENDED);
  StreamTableEntry& entry = entries_.emplace_back();
  entry.title_version = stream.title_version();
  entry.stream = std::make_unique<PlannedStream>(std::move(stream));
  return *entry.stream;
}

void StreamTable::Erase(StreamId id) {
  StreamTableEntry& entry = GetEntry(id);
  if (entry.is_pending) ledger_.AddHold(TakePendingChange(id).hold, -1);
  if (entry.stream->reservation.state != pb::STREAM_ENDED) RestoreReservation(id, {});
  entry_indices_[entries_.back().stream->id] = &entry - entries_.data();
  entry_indices_.erase(id);
  std::swap(entry, entries_.back());
  entries_.pop_back();
}

const PlannedStream* StreamTable::Find(StreamId id) const {
  const auto index = entry_indices_.find(id);
  return index == entry_indices_.end() ? nullptr : entries_[index->second].stream.get();
}

const PlannedStream& StreamTable::Get(StreamId id) const {
  const PlannedStream* stream = Find(id);
  WL_CHECK(stream != nullptr);
  return *stream;
}

StreamTableEntry& StreamTable::GetEntry(StreamId id) {
  const auto index = entry_indices_.find(id);
  WL_CHECK(index != entry_indices_.end());
  return entries_[index->second];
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

void StreamTable::ReplaceReservation(const PlannedStream& stream, Reservation reservation) {
  StreamLoad load;
  if (reservation.has_path()) load.Compute(reservation, ledger_.scale(), ledger_.now());
  ReservationEdit(*this, stream).Commit(std::move(reservation), &load);
}

void StreamTable::RestoreReservation(StreamId id, Reservation reservation) {
  StreamTableEntry& entry = GetEntry(id);
  AddToLedger(*entry.stream, -1);
  ExchangeReservation(entry, std::move(reservation));
  AddToLedger(*entry.stream, 1);
}

CapacityHold StreamTable::ConfirmChange(StreamId id) {
  const CapacityHold hold = TakePendingChange(id).hold;
  if (Get(id).reservation.state == pb::STREAM_ENDED) Erase(id);
  return hold;
}

void StreamTable::AbortChange(StreamId id) {
  PendingChange change = TakePendingChange(id);
  ledger_.AddHold(change.hold, -1);
  RestoreReservation(id, std::move(change.confirmed));
  if (Get(id).reservation.state == pb::STREAM_ENDED) Erase(id);
}

void StreamTable::AddToLedger(const PlannedStream& stream, int sign) {
  const Reservation& reservation = stream.reservation;
  has_load_ = false;
  if (!reservation.has_path()) return;
  const bool is_deferred = ledger_.CanDeferUpdate(reservation.path.relay, reservation.path.origin);
  ledger_.AddReservation(stream, is_deferred ? nullptr : &ComputeLoad(reservation), sign);
}

const StreamLoad& StreamTable::ComputeLoad(const Reservation& reservation) {
  load_.Compute(reservation, ledger_.scale(), ledger_.now());
  has_load_ = true;
  return load_;
}

Reservation StreamTable::ExchangeReservation(StreamTableEntry& entry, Reservation reservation) {
  PlannedStream& stream = *entry.stream;
  for (ReservationObserver* observer : observers_) observer->CountReservation(stream, -1);
  std::swap(stream.reservation, reservation);
  const std::vector<StreamSplice>& splices = stream.reservation.splices;
  stream.first_keyframe =
      splices.empty() ? Keyframe() : GetSpliceKeyframe(stream.ladder, splices.front());
  for (ReservationObserver* observer : observers_) observer->CountReservation(stream, 1);
  entry.path = stream.reservation.path;
  entry.has_path = stream.reservation.has_path();
  entry.is_playing = stream.reservation.send.has_value();
  entry.is_degraded = IsDegraded(stream);
  entry.is_cached = stream.reservation.is_cached();
  entry.is_cache_fill = stream.reservation.is_cache_fill();
  entry.uses_origin = stream.reservation.uses_origin();
  return reservation;
}

void StreamTable::RecordChange(StreamId id, Reservation reservation, const StreamLoad* load) {
  StreamTableEntry& entry = GetEntry(id);
  reservation.planned_at = ledger_.now();
  Reservation former = ExchangeReservation(entry, std::move(reservation));
  ledger_.AddReservation(*entry.stream, load, 1);

  PendingChange& change = pending_changes_[id];
  if (std::exchange(entry.is_pending, true)) {
    // One batch has changed the stream twice. The hold is relative to what the relay executes.
    ledger_.AddHold(change.hold, -1);
    ledger_.AddHold(std::exchange(change.backup_hold, {}), -1);
    ComputeLoad(change.confirmed);
  } else {
    change.confirmed = std::move(former);
  }
  if (!change.confirmed.has_path()) return;
  SetHolds(entry.stream->reservation, load, change);
  ledger_.AddHold(change.hold, 1);
  ledger_.AddHold(change.backup_hold, 1);
}

void StreamTable::SetHolds(const Reservation& next, const StreamLoad* next_load,
                           PendingChange& change) const {
  const StreamPath& path = change.confirmed.path;
  // Such a change waits for its relay, so a later admission can reach the log before it does.
  const bool holds_backups = next.state == pb::STREAM_ADMITTED;
  if (!has_load_) {
    change.hold = {path.relay, path.origin};
    std::ranges::copy(BoundPathLoads(change.confirmed, ledger_.scale()),
                      change.hold.amounts.begin());
    if (!holds_backups) return;
    change.backup_hold = {path.backup_relay.value_or(path.relay),
                          path.backup_origin.value_or(path.origin), change.hold.amounts};
    return;
  }
  change.hold = ComputeHold(path, load_, next, next_load != nullptr ? *next_load : kNoStreamLoad);
  if (!holds_backups) return;
  change.hold.amounts.back() += load_.refetch.FindPeak();
  change.backup_hold = ComputeBackupHold(path, load_);
}

StreamTable::PendingChange StreamTable::TakePendingChange(StreamId id) {
  const auto pending = pending_changes_.find(id);
  WL_CHECK(pending != pending_changes_.end());
  PendingChange change = std::move(pending->second);
  pending_changes_.erase(pending);
  ledger_.AddHold(change.backup_hold, -1);
  GetEntry(id).is_pending = false;
  return change;
}

ReservationEdit::ReservationEdit(StreamTable& table, const PlannedStream& stream)
    : table_(table), stream_(stream) {
  table_.AddToLedger(stream_, -1);
}

ReservationEdit::~ReservationEdit() {
  if (!is_committed_)
    table_.ledger_.AddReservation(stream_, table_.has_load_ ? &table_.load_ : nullptr, 1);
}

void ReservationEdit::Commit(Reservation reservation, const StreamLoad* load) {
  WL_CHECK(!is_committed_);
  is_committed_ = true;
  table_.RecordChange(stream_.id, std::move(reservation), load);
}

}  // namespace wavelength
