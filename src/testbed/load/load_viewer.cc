#include "testbed/load/load_viewer.h"

#include "scenario/play_retry.h"
#include "scenario/scenario_cluster.h"
#include "scenario/viewer_commands.h"
#include "testbed/load/faulty_viewer.h"

namespace wavelength {

LoadViewer* ViewerPopulation::FindViewer(int64_t number) const {
  const auto successor = successor_numbers.find(number);
  const auto viewer =
      viewers.find(successor == successor_numbers.end() ? number : successor->second);
  return viewer == viewers.end() ? nullptr : viewer->second.get();
}

LoadViewer::LoadViewer(const ViewerRequest& play, const SyntheticParameters& title,
                       ViewerPopulation& population, std::optional<Predecessor> predecessor)
    : play_(play),
      predecessor_(std::move(predecessor)),
      title_duration_(title.duration),
      population_(population),
      recorder_(play.viewer, play.is_slow, population.start_time) {
  if (play.is_slow) slow_read_rate_ = title.rendition_sizes[0] / title.duration / 2;
  SendPlay(play.time);
}

void LoadViewer::SendPlay(Duration scheduled_time) {
  play_.time = scheduled_time;
  recorder_ = ViewerRecorder(play_.viewer, play_.is_slow, population_.start_time);
  awaits_decision_ = true;
  awaits_first_byte_ = true;
  answered_request_time_.reset();
  has_media_answer_ = false;
  RecordPhase(ViewerEventKind::kRequested, ReadClock(), retry_count_,
              FormatRegionName(play_.region_index));
  StreamClientOptions options{.request = MakePlayCall(play_, title_duration_),
                              .relays = population_.relays_by_region.at(play_.region_index),
                              .applies_backpressure = false};
  if (predecessor_) options.request.replaces_stream = predecessor_->stream_id;
  client_ = std::make_shared<StreamClient>(population_.context, options,
                                           static_cast<StreamObserver&>(*this));
  recorder_.SetCommandTime(scheduled_time);
  population_.play_starter.StartPlay([client = std::weak_ptr(client_)]() -> const TlsContext* {
    const auto self = client.lock();
    if (!self) return nullptr;
    self->ExecuteCommand(&ClientCore::Start);
    return self->play_tls();
  });
}

void LoadViewer::RecordPhase(ViewerEventKind kind, Instant time, int64_t value,
                             std::string_view detail) {
  ViewerEvent event = recorder_.MakeEvent(kind, time, value, detail);
  event.latency = event.time - play_.time;
  population_.history.AppendEvent(event);
}

void LoadViewer::ApplyRequest(const ViewerRequest& request) {
  if (request.action == ViewerAction::kVanish) return Vanish();
  if (!client_) {
    if (request.action == ViewerAction::kStop) Vanish();
    return;
  }
  recorder_.SetCommandTime(request.time);
  client_->ExecuteCommand([&](ClientCore& core, Instant now) {
    ApplyViewerRequest(request, title_duration_, core, now);
  });
}

void LoadViewer::AdvancePlayout() {
  if (!client_) return;
  client_->ExecuteCommand(&ClientCore::AdvancePlayout);
  CountPlayedBytes();
}

void LoadViewer::CountPlayedBytes() {
  const Bytes offset = client_->core().buffer().played_offset();
  population_.played_size += offset - std::exchange(counted_offset_, offset);
}

void LoadViewer::HandleEvent(const ClientEvent& event) {
  CountPlayedBytes();
  const bool is_decision = event.kind == ClientEventKind::kAdmitted ||
                           event.kind == ClientEventKind::kQueued ||
                           event.kind == ClientEventKind::kRefused;
  if (is_decision && std::exchange(awaits_decision_, false) && answered_request_time_)
    RecordPhase(ViewerEventKind::kCallConnected, *answered_request_time_);
  if (const auto entry = recorder_.TranslateEvent(event)) population_.history.AppendEvent(*entry);
  if (event.kind == ClientEventKind::kPlaybackStarted && slow_read_rate_) {
    task_lifetime_ = std::make_shared<bool>();
    SpawnTask(population_.context.loop.executor(), RunSlowReader(task_lifetime_));
  }
  if (event.kind == ClientEventKind::kAdmitted && predecessor_) TakeOverViewer();
  if (event.kind == ClientEventKind::kSeekStarted) awaits_first_byte_ = false;
  if (event.kind != ClientEventKind::kRefused) return;
  if (const auto delay =
          ChoosePlayRetryDelay(population_.scenario, play_.viewer, retry_count_, *event.problem)) {
    retry_time_ = event.time - population_.start_time + *delay;
  }
}

void LoadViewer::TakeOverViewer() {
  if (LoadViewer* replaced = population_.FindViewer(predecessor_->viewer)) {
    replaced->ApplyRequest(
        {.time = ReadClock() - population_.start_time, .action = ViewerAction::kStop});
  }
  population_.successor_numbers[predecessor_->viewer] = play_.viewer;
}

void LoadViewer::HandleData(std::string_view /*data*/) {
  if (std::exchange(awaits_first_byte_, false))
    RecordPhase(ViewerEventKind::kFirstByte, ReadClock(), has_media_answer_ ? 0 : 1);
}

void LoadViewer::HandleRelayAnswer(Instant request_time, bool has_media) {
  answered_request_time_ = request_time;
  has_media_answer_ = has_media;
}

void LoadViewer::HandleFinished() {
  const std::optional<Duration> retry_time = std::exchange(retry_time_, std::nullopt);
  if (!retry_time) {
    population_.viewers.erase(int64_t{play_.viewer});
    return;
  }
  client_.reset();
  task_lifetime_ = std::make_shared<bool>();
  SpawnTask(population_.context.loop.executor(), RetryPlay(*retry_time, task_lifetime_));
}

Task<> LoadViewer::RetryPlay(Duration scheduled_time, std::weak_ptr<void> lifetime) {
  if (lifetime.expired()) co_return;
  const Duration delay = population_.start_time + scheduled_time - ReadClock();
  co_await SleepFor(delay);
  if (lifetime.expired()) co_return;
  ++retry_count_;
  SendPlay(scheduled_time);
}

void LoadViewer::Vanish() {
  AdvancePlayout();
  if (const auto entry = recorder_.MakeVanishEvent(ReadClock())) {
    population_.history.AppendEvent(*entry);
  }
  if (std::optional<StreamSocket> socket = client_ ? client_->DetachSocket() : std::nullopt) {
    SpawnTask(population_.context.loop.executor(), SilenceSocket(std::move(*socket)));
  }
  retry_time_.reset();
  HandleFinished();
}

// From here on the viewer is a plain HTTP reader, which makes no more calls.
Task<> LoadViewer::RunSlowReader(std::weak_ptr<void> lifetime) {
  if (lifetime.expired()) co_return;
  std::optional<StreamSocket> socket = client_->DetachSocket();
  if (!socket) co_return;
  client_.reset();
  co_await ReadSlowly(std::move(*socket), *slow_read_rate_, lifetime);
  if (!lifetime.expired()) Vanish();
}

}  // namespace wavelength
