#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <span>

#include "client/driver/stream_client.h"

namespace wavelength {

struct PlayerOptions {
  ClusterAccess cluster;
  StreamClientOptions stream;
  // Optional. Called on the player's thread; it must not block, or destroy the player.
  std::function<void(const ClientEvent&)> event_handler;
};

struct PlayerStatus {
  Duration position{};
  Duration queue_wait{};  // As stated, while the request is queued.
  Bytes buffer_level;
  int rendition = 0;
  int stall_count = 0;
  int frame_error_count = 0;  // Gaps, duplicates and corrupt frames.
  bool is_playing = false;
  std::string stream_id;  // For StreamCall::replaces_stream. Empty until the play is answered.
};

// Plays one stream on its own thread, and hands out each frame's bytes at its decode time. If the
// caller stops reading, the stream pauses until it reads again. Thread-safe.
class Player final : private StreamObserver {
 public:
  // Sends the play request. A refusal is an error of Read.
  static Result<std::unique_ptr<Player>> Start(PlayerOptions options);
  // Blocks until a controller has listed the relays of `region`. Later players of this process with
  // the same controller URLs and region then play through a relay, as they do after any first play.
  static Status PrefetchRelays(ClusterAccess cluster, const std::string& region);
  // Stops the stream and waits for its release, for a few seconds at most.
  ~Player() override;

  // Blocks until bytes are due. Returns 0 after the last frame, or after Stop.
  Result<size_t> Read(std::span<char> output);

  void Pause();
  void Resume();
  // Read continues with a keyframe at or before `position`.
  void Seek(Duration position);
  void SeekBy(Duration distance);  // Counts from the target of an earlier play or seek.
  void Stop();

  PlayerStatus GetStatus() const;

 private:
  explicit Player(PlayerOptions options);

  void HandleEvent(const ClientEvent& event) override;
  void HandlePlaybackBegin() override;
  void HandleData(std::string_view data) override;
  void HandleDataDiscarded(Bytes size) override;
  void HandleRelayList(const RelayList& relays) override;
  void HandleFinished() override;

  void PostCommand(StreamClient::Command command);
  Task<> RunPlayout();
  void PublishPlayedBytes();
  void FollowReader(ClientCore& core, Instant now);

  mutable std::mutex mutex_;
  std::condition_variable changed_;
  // The played bytes that Read has not taken, then the contents of the client buffer.
  std::deque<char> bytes_;
  size_t readable_size_ = 0;
  PlayerStatus status_;
  std::optional<Error> error_;
  bool has_ended_ = false;
  bool is_stopped_ = false;
  bool is_released_ = false;

  // The player's thread only.
  std::function<void(const ClientEvent&)> event_handler_;
  const std::string region_;
  Bytes published_offset_;
  Instant reader_idle_time_;  // When Read last had nothing to take.
  bool is_waiting_for_reader_ = false;
  ClientContext context_;
  std::shared_ptr<StreamClient> client_;
};

}  // namespace wavelength
