#pragma once

#include <memory>
#include <unordered_map>

#include "checker/viewer_recorder.h"
#include "client/driver/stream_client.h"
#include "media/synthetic_recipe.h"
#include "scenario/request_source.h"
#include "testbed/load/history_writer.h"
#include "testbed/load/play_starter.h"

namespace wavelength {

class SegmentViewer;
struct ViewerPopulation;

// One viewer of the load generator. It is used only on the thread of its context.
class LoadViewer final : private StreamObserver {
 public:
  // The stream that a play replaces, and the number of its viewer in the requests.
  struct Predecessor {
    int64_t viewer = 0;
    std::string stream_id;
  };

  // Sends the play request. The viewer removes itself from `population` when it has left.
  LoadViewer(const ViewerRequest& play, const SyntheticParameters& title,
             ViewerPopulation& population, std::optional<Predecessor> predecessor = std::nullopt);

  std::string GetStreamId() const { return client_ ? client_->public_id() : ""; }

  // Can destroy this object.
  void ApplyRequest(const ViewerRequest& request);

  // Records what has happened since the viewer's last delivery.
  void AdvancePlayout();

 private:
  void SendPlay(Duration scheduled_time);
  void RecordPhase(ViewerEventKind kind, Instant time, int64_t value = 0,
                   std::string_view detail = {});
  void HandleEvent(const ClientEvent& event) override;
  void HandlePlaybackBegin() override { counted_offset_ = 0_B; }
  void HandleData(std::string_view data) override;
  void HandleRelayAnswer(Instant request_time, bool has_media) override;
  void HandleFinished() override;
  void CountPlayedBytes();
  void Vanish();
  void TakeOverViewer();
  Task<> RunSlowReader(std::weak_ptr<void> lifetime);
  Task<> RetryPlay(Duration scheduled_time, std::weak_ptr<void> lifetime);

  ViewerRequest play_;  // With the time of the latest retry.
  std::optional<Predecessor> predecessor_;
  int retry_count_ = 0;
  std::optional<Duration> retry_time_;  // From a refusal until the retry.
  bool awaits_decision_ = false;
  bool awaits_first_byte_ = false;
  std::optional<Instant> answered_request_time_;  // Of the latest answer of a relay.
  bool has_media_answer_ = false;
  Duration title_duration_;
  std::optional<Rate> slow_read_rate_;
  Bytes counted_offset_;
  ViewerPopulation& population_;
  ViewerRecorder recorder_;
  std::shared_ptr<StreamClient> client_;  // Null while the viewer reads slowly or waits to retry.
  std::shared_ptr<void> task_lifetime_;   // Of the slow reader or the retry.
};

// The viewers of one thread, and what they share.
struct ViewerPopulation {
  // The one that executes the requests of viewer `number`, or null.
  LoadViewer* FindViewer(int64_t number) const;

  const Scenario& scenario;
  Instant start_time;
  ClientContext context;
  PlayStarter play_starter{context.loop.executor()};
  ViewerHistoryWriter history;
  std::vector<RelayList> relays_by_region;  // What a viewer knows when it presses play.
  Bytes played_size;                        // Up to each viewer's last event or AdvancePlayout.
  std::unordered_map<int64_t, std::unique_ptr<LoadViewer>> viewers;
  std::unordered_map<int64_t, std::weak_ptr<SegmentViewer>> segment_viewers;
  // Of the viewers that have replaced their streams.
  std::unordered_map<int64_t, int64_t> successor_numbers;
  int64_t successor_count = 0;
};

}  // namespace wavelength
