#include "relay/driver/audio_segment_store.h"

#include <algorithm>

namespace wavelength {
namespace {

// The shortest timeout of a player for the first byte is 10 s, and the leader needs some of it.
constexpr Duration kMaxWait = 8s;
// For a session whose release the relay has missed, or that only audio requests have created.
constexpr Duration kIdleSessionLifetime = 60s;
// Every track of a title, from a player that requests one segment early.
constexpr size_t kMaxWaiterCount = size_t{2} * kMaxAudioTrackCount;

}  // namespace

void AudioSegmentStore::BeginVideo(SessionKey key, uint32_t segment_index) {
  const std::lock_guard lock(mutex_);
  Session* session = GetOrAddSession(key, ReadClock());
  if (!session) return;
  ++session->open_video_count;
  if (session->first_index) return;
  session->first_index = segment_index;
  NotifyWaiters(*session);
}

void AudioSegmentStore::EndVideo(SessionKey key, const SegmentInterval& interval,
                                 std::optional<std::vector<ElementaryStream>> audio) {
  const std::lock_guard lock(mutex_);
  const auto entry = sessions_.find(key.stream_id);
  if (entry == sessions_.end() || entry->second.generation != key.generation) return;
  Session& session = entry->second;
  --session.open_video_count;
  session.video_time = ReadClock();
  session.is_interrupted |= !audio;
  if (audio) {
    for (ElementaryStream& track : *audio) track.payloads.shrink_to_fit();
    session.segments.push_back(std::make_shared<Segment>(Segment{interval, std::move(*audio)}));
    // The oldest segment that may be requested starts in the one before it.
    if (session.segments.size() > kMaxLag + 2) session.segments.pop_front();
  }
  NotifyWaiters(session);
}

void AudioSegmentStore::EraseSession(SessionKey key) {
  const std::lock_guard lock(mutex_);
  const auto entry = sessions_.find(key.stream_id);
  if (entry == sessions_.end() || entry->second.generation > key.generation) return;
  entry->second.segments.clear();
  entry->second.is_interrupted = true;
  NotifyWaiters(entry->second);
}

Task<std::optional<std::string>> AudioSegmentStore::WaitForSegment(SessionKey key,
                                                                   CmafSegmentPrefix prefix,
                                                                   uint32_t segment_index) {
  const Instant arrival_time = ReadClock();
  const auto event = std::make_shared<AsyncEvent>();
  Lookup lookup;
  while (true) {
    lookup = FindSegmentOrAddWaiter(key, segment_index, arrival_time, event);
    if (lookup.segment) break;
    const Instant now = ReadClock();
    if (lookup.deadline <= now) co_return std::nullopt;
    co_await event->Wait(lookup.deadline - now);
  }
  if (!TryMarkServed(*lookup.segment, prefix.track.index)) co_return std::nullopt;
  std::vector<const ElementaryStream*> sources;
  for (const Segment* segment : {lookup.previous_segment.get(), lookup.segment.get()}) {
    if (segment && prefix.track.index < segment->tracks.size()) {
      sources.push_back(&segment->tracks[prefix.track.index]);
    }
  }
  std::string body = FormatAudioSegment(sources, lookup.segment->interval, prefix.time_offset);
  if (body.empty()) co_return std::nullopt;  // Only the leader knows whether the track exists.
  co_return body;
}

AudioSegmentStore::Lookup AudioSegmentStore::FindSegmentOrAddWaiter(
    SessionKey key, uint32_t segment_index, Instant arrival_time,
    std::shared_ptr<AsyncEvent> event) {
  const std::lock_guard lock(mutex_);
  Session* session = GetOrAddSession(key, ReadClock());
  if (!session || (segment_index > 0 && session->first_index >= segment_index)) return {};
  const auto& segments = session->segments;
  const auto segment = std::ranges::lower_bound(
      segments, segment_index, {}, [](const auto& stored) { return stored->interval.index; });
  if (segment != segments.end()) {
    if ((*segment)->interval.index == 0) return {.segment = *segment};
    const bool has_both = segment != segments.begin() &&
                          segment[-1]->interval.index + 1 == segment_index &&
                          (*segment)->interval.index == segment_index;
    return has_both ? Lookup{segment[-1], *segment} : Lookup();
  }
  // Only a waiter that has ended has no other owner.
  std::erase_if(session->waiters,
                [&](const auto& waiter) { return waiter == event || waiter.use_count() == 1; });
  if (session->is_interrupted || session->waiters.size() == kMaxWaiterCount) return {};
  session->waiters.push_back(std::move(event));
  const Instant deadline = arrival_time + kMaxWait;
  if (session->open_video_count > 0) return {.deadline = deadline};
  return {.deadline = std::min(deadline,
                               std::max(arrival_time, session->video_time) + kVideoRequestTimeout)};
}

bool AudioSegmentStore::TryMarkServed(const Segment& segment, uint32_t track_index) {
  const std::lock_guard lock(mutex_);
  if (track_index >= kMaxAudioTrackCount || segment.served_tracks[track_index]) return false;
  segment.served_tracks[track_index] = true;
  return true;
}

AudioSegmentStore::Session* AudioSegmentStore::GetOrAddSession(SessionKey key, Instant now) {
  if (now >= next_sweep_time_) {
    next_sweep_time_ = now + kIdleSessionLifetime;
    std::erase_if(sessions_, [&](const auto& entry) {
      return entry.second.open_video_count == 0 &&
             now - entry.second.video_time >= kIdleSessionLifetime;
    });
  }
  const auto [entry, is_new] = sessions_.try_emplace(key.stream_id);
  Session& session = entry->second;
  if (is_new || session.generation < key.generation) {
    NotifyWaiters(session);
    session = {.generation = key.generation, .video_time = now};
  }
  return session.generation == key.generation ? &session : nullptr;
}

void AudioSegmentStore::NotifyWaiters(Session& session) {
  for (const auto& waiter : std::exchange(session.waiters, {})) waiter->Notify();
}

}  // namespace wavelength
