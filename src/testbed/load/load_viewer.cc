#include "testbed/load/load_viewer.h"

#include "scenario/viewer_commands.h"
#include "testbed/load/faulty_viewer.h"

namespace wavelength {

LoadViewer::LoadViewer(const ViewerRequest& play, const SyntheticParameters& title,
                       ViewerPopulation& population)
    : viewer_(play.viewer),
      title_duration_(title.duration),
      population_(population),
      recorder_(play.viewer, play.is_slow, population.start_time) {
  if (play.is_slow) slow_read_rate_ = title.rendition_sizes[0] / title.duration / 2;
  const StreamClientOptions options{.request = MakePlayCall(play, title.duration),
                                    .applies_backpressure = false};
  client_ = std::make_shared<StreamClient>(population.context, options,
                                           static_cast<StreamObserver&>(*this));
  recorder_.SetCommandTime(play.time);
  client_->ExecuteCommand(&ClientCore::Start);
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
  if (const auto entry = recorder_.TranslateEvent(event)) population_.history.AppendEvent(*entry);
  if (event.kind == ClientEventKind::kPlaybackStarted && slow_read_rate_) {
    slow_reader_lifetime_ = std::make_shared<bool>();
    SpawnTask(population_.context.loop.executor(), RunSlowReader(slow_reader_lifetime_));
  }
}

void LoadViewer::HandleFinished() { population_.viewers.erase(int64_t{viewer_}); }

void LoadViewer::Vanish() {
  AdvancePlayout();
  if (const auto entry = recorder_.MakeVanishEvent(ReadClock())) {
    population_.history.AppendEvent(*entry);
  }
  if (std::optional<StreamSocket> socket = client_ ? client_->DetachSocket() : std::nullopt) {
    SpawnTask(population_.context.loop.executor(), SilenceSocket(std::move(*socket)));
  }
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
