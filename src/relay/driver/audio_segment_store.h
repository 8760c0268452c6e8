#pragma once

#include <bitset>
#include <deque>
#include <memory>
#include <mutex>
#include <unordered_map>

#include "media/cmaf/file_names.h"
#include "media/cmaf/fragments.h"
#include "net/async_event.h"
#include "protocol/stream_id.h"

namespace wavelength {

// Keeps the audio of each CMAF stream's last few video segments for the player's audio requests.
// That audio has been fetched and paced as a part of the stream. Thread-safe.
class AudioSegmentStore {
 public:
  // The segments of one media token.
  struct SessionKey {
    StreamId stream_id = 0;
    uint64_t generation = 0;
  };

  // An audio request may be this many segments behind the last video request.
  static constexpr uint32_t kMaxLag = 2;
  // How long an audio request waits while no video request is open. A player that is playing asks
  // for the next video within one segment of 2 s and a poll.
  static constexpr Duration kVideoRequestTimeout = 3s;

  // Each BeginVideo is followed by one EndVideo.
  void BeginVideo(SessionKey key, uint32_t segment_index);
  // `audio` is absent if the response was interrupted.
  void EndVideo(SessionKey key, const SegmentInterval& interval,
                std::optional<std::vector<ElementaryStream>> audio);
  // Erases the stream's audio, unless it is of a later generation.
  void EraseSession(SessionKey key);

  // The CMAF segment, once the session has passed it. Absent if the session will not do that soon,
  // or if an earlier call has returned it: the stream's reservation covers each track only once.
  Task<std::optional<std::string>> WaitForSegment(SessionKey key, CmafSegmentPrefix prefix,
                                                  uint32_t segment_index);

 private:
  struct Segment {
    SegmentInterval interval;
    std::vector<ElementaryStream> tracks;
    mutable std::bitset<kMaxAudioTrackCount> served_tracks;  // Guarded by mutex_.
  };
  struct Session {
    uint64_t generation = 0;
    std::optional<uint32_t> first_index;  // Of its video requests.
    int open_video_count = 0;
    bool is_interrupted = false;
    Instant video_time;                                   // Of the last change.
    std::deque<std::shared_ptr<const Segment>> segments;  // Ascending.
    std::vector<std::shared_ptr<AsyncEvent>> waiters;
  };
  // Without `segment`, the caller may wait until `deadline`.
  struct Lookup {
    std::shared_ptr<const Segment> previous_segment;
    std::shared_ptr<const Segment> segment;
    Instant deadline = Instant::min();
  };

  // These require the lock of mutex_. The session is null if one of a later generation exists.
  Session* GetOrAddSession(SessionKey key, Instant now);
  static void NotifyWaiters(Session& session);

  Lookup FindSegmentOrAddWaiter(SessionKey key, uint32_t segment_index, Instant arrival_time,
                                std::shared_ptr<AsyncEvent> event);
  // False if `track_index` is out of range, or that track of `segment` has been served.
  bool TryMarkServed(const Segment& segment, uint32_t track_index);

  std::mutex mutex_;
  std::unordered_map<StreamId, Session> sessions_;
  Instant next_sweep_time_ = Instant::min();
};

}  // namespace wavelength
