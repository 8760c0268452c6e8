#include "scenario/request_generator.h"

#include <numeric>
#include <queue>
#include <utility>

#include "base/random.h"

namespace wavelength {
namespace {

// Draws an index with a probability that is proportional to its weight.
class WeightedSampler {
 public:
  // Without `weights`, index i of `count` has the Zipf weight (i + 1) ^ -zipf_exponent.
  WeightedSampler(std::vector<double> weights, size_t count, double zipf_exponent)
      : cumulative_weights_(std::move(weights)) {
    for (size_t index = cumulative_weights_.size(); index < count; ++index) {
      cumulative_weights_.push_back(std::pow(index + 1, -zipf_exponent));
    }
    std::partial_sum(cumulative_weights_.begin(), cumulative_weights_.end(),
                     cumulative_weights_.begin());
  }

  uint32_t DrawIndex(Random& random) const {
    const double value = random.DrawUniform(0, cumulative_weights_.back());
    return std::ranges::lower_bound(cumulative_weights_, value) - cumulative_weights_.begin();
  }

 private:
  std::vector<double> cumulative_weights_;
};

// A viewer and its next request.
struct ViewerSession {
  ViewerRequest request;
  Random random;
  Duration end_time;  // When the viewer leaves, or at the latest finishes the longest title.
  std::optional<ViewerAction> end_action;
  bool plays_hls = false;
  Duration pause_duration{};  // If `request` is a pause.

  bool operator>(const ViewerSession& other) const {
    return std::tie(request.time, request.viewer) >
           std::tie(other.request.time, other.request.viewer);
  }
};

Duration DrawInterval(Random& random, double mean_seconds) {
  constexpr double kMaxIntervalSeconds = 1e10;
  return FromSeconds(std::min(kMaxIntervalSeconds, random.DrawExponential(mean_seconds))) + 1us;
}

ViewerAction ToViewerAction(MassAction action) {
  if (action == MassAction::kPause) return ViewerAction::kPause;
  return action == MassAction::kSeek ? ViewerAction::kSeek : ViewerAction::kStop;
}

// In descending order.
std::vector<Duration> ListBurstArrivalTimes(const std::vector<BurstModel>& bursts) {
  std::vector<Duration> times;
  for (const BurstModel& burst : bursts) {
    for (int index = 0; index < burst.play_count; ++index) {
      times.push_back(burst.time +
                      Duration(MultiplyDivideFloor(burst.spread.count(), index, burst.play_count)));
    }
  }
  std::ranges::sort(times, std::greater());
  return times;
}

class RequestGenerator final : public RequestSource {
 public:
  explicit RequestGenerator(const Scenario& scenario)
      : scenario_(scenario),
        load_(*scenario_.load),
        titles_({}, scenario.catalog.title_count, load_.title_zipf_exponent),
        regions_(load_.region_weights, scenario.topology.region_count, load_.region_zipf_exponent),
        buffers_(load_.client_buffer_weights, load_.client_buffers.size(), 0),
        arrival_random_(MixBits(scenario.seed)),
        burst_times_(ListBurstArrivalTimes(load_.bursts)) {
    ScheduleArrival();
  }

  std::optional<ViewerRequest> ReadNext() override {
    if (sessions_.empty()) return std::nullopt;
    ViewerSession session = sessions_.top();
    sessions_.pop();
    const ViewerRequest request = session.request;
    if (request.action == ViewerAction::kPlay) ScheduleArrival();
    if (AdvanceSession(session) && session.request.time <= scenario_.duration)
      sessions_.push(session);
    return request;
  }

 private:
  double InterpolateArrivalShape(Duration time) const {
    const std::vector<double>& shape = load_.arrival_shape;
    const double position = ToSeconds(time) / ToSeconds(scenario_.duration) * (shape.size() - 1);
    const auto index = static_cast<size_t>(position);
    return std::lerp(shape[index], shape[std::min(index + 1, shape.size() - 1)], position - index);
  }

  // After the ramp, this thins a Poisson process that runs at the peak rate.
  std::optional<Duration> DrawSteadyArrivalTime() {
    if (steady_viewer_count_ < load_.initial_viewer_count) {
      return Duration(MultiplyDivideFloor(load_.ramp.count(), steady_viewer_count_,
                                          load_.initial_viewer_count));
    }
    const double peak = std::ranges::max(load_.arrival_shape);
    if (load_.plays_per_second * peak == 0) return std::nullopt;
    for (Duration time = last_steady_time_;;) {
      time += FromSeconds(
          std::min(ToSeconds(scenario_.duration) + 1,
                   arrival_random_.DrawExponential(1 / (load_.plays_per_second * peak))));
      if (time > scenario_.duration) return std::nullopt;
      if (arrival_random_.DrawBernoulli(InterpolateArrivalShape(time) / peak)) return time;
    }
  }

  // Merges the bursts with the ramp and the Poisson process. Duration::max() follows the last one.
  Duration TakeArrivalTime() {
    if (!next_steady_time_) next_steady_time_ = DrawSteadyArrivalTime().value_or(Duration::max());
    if (!burst_times_.empty() && burst_times_.back() < *next_steady_time_) {
      const Duration time = burst_times_.back();
      burst_times_.pop_back();
      return time;
    }
    ++steady_viewer_count_;
    last_steady_time_ = *std::exchange(next_steady_time_, std::nullopt);
    return last_steady_time_;
  }

  void ScheduleArrival() {
    const Duration time = TakeArrivalTime();
    if (time > scenario_.duration) return;
    Random random(arrival_random_.DrawBits());
    const ViewerRequest play = DrawPlay(time, viewer_count_++, random);
    Duration watch_time = scenario_.catalog.duration.high;
    std::optional<ViewerAction> end_action;
    if (random.DrawBernoulli(load_.early_stop_fraction)) {
      watch_time = DrawInterval(random, ToSeconds(load_.mean_watch_time));
      end_action =
          random.DrawBernoulli(load_.vanish_fraction) ? ViewerAction::kVanish : ViewerAction::kStop;
    }
    sessions_.push({play, random, time + watch_time, end_action, play.plays_hls});
  }

  ViewerRequest DrawPlay(Duration time, int64_t viewer, Random& random) const {
    ViewerRequest play{.time = time, .viewer = viewer};
    play.title_index = titles_.DrawIndex(random);
    play.region_index = regions_.DrawIndex(random);
    play.buffer_size =
        load_.client_buffers[buffers_.DrawIndex(random)].ScaleBy(scenario_.byte_scale);
    play.is_slow = random.DrawBernoulli(load_.slow_fraction);
    play.plays_hls = load_.hls_fraction > 0 && random.DrawBernoulli(load_.hls_fraction);
    if (random.DrawBernoulli(load_.bookmark_fraction)) {
      play.position = random.DrawUniform(0, load_.max_position);
    }
    for (const PremiereModel& premiere : load_.premieres) {
      if (time < premiere.start_time || !random.DrawBernoulli(premiere.request_fraction)) continue;
      play.title_index = premiere.title_index;
      play.position = 0;
    }
    return play;
  }

  // Replaces session.request with its successor. Returns false if there is none.
  bool AdvanceSession(ViewerSession& session) const {
    const ViewerRequest previous = session.request;
    if (previous.action == ViewerAction::kStop || previous.action == ViewerAction::kVanish)
      return false;
    ViewerRequest& next = session.request;
    next = {session.end_time, previous.viewer, session.end_action.value_or(ViewerAction::kStop)};
    const auto keep_if_earlier = [&](Duration time, ViewerAction action, Duration pause_duration) {
      if (time >= next.time) return;
      next.time = time;
      next.action = action;
      session.pause_duration = pause_duration;
    };

    Random& random = session.random;
    if (previous.action == ViewerAction::kPause) {
      keep_if_earlier(previous.time + session.pause_duration, ViewerAction::kResume, {});
    } else {
      const Duration pause_duration = DrawInterval(random, ToSeconds(load_.mean_pause_time));
      for (const auto& [count_per_hour, action] :
           {std::pair(load_.pauses_per_hour, ViewerAction::kPause),
            std::pair(load_.seeks_per_hour, ViewerAction::kSeek)}) {
        if (count_per_hour == 0) continue;
        keep_if_earlier(previous.time + DrawInterval(random, 3600 / count_per_hour), action,
                        pause_duration);
      }
      for (const MassEventModel& event : load_.mass_events) {
        if (event.time <= previous.time || !random.DrawBernoulli(event.viewer_fraction)) continue;
        keep_if_earlier(event.time + FromSeconds(random.DrawUniform(0, ToSeconds(event.spread))),
                        ToViewerAction(event.action), event.pause_duration);
      }
    }
    if (next.action == ViewerAction::kSeek) {
      next.position = random.DrawUniform(0, load_.max_position);
      if (session.plays_hls && random.DrawBernoulli(load_.hls_skip_fraction)) {
        next.skip_distance = FromSeconds(random.DrawUniform(0.5, 15));
      }
    }
    return next.time < session.end_time || session.end_action;
  }

  const Scenario scenario_;
  const LoadModel& load_;
  const WeightedSampler titles_;
  const WeightedSampler regions_;
  const WeightedSampler buffers_;
  Random arrival_random_;
  int64_t viewer_count_ = 0;
  std::vector<Duration> burst_times_;  // Of the remaining arrivals, in descending order.
  int64_t steady_viewer_count_ = 0;    // The viewers outside the bursts.
  Duration last_steady_time_{};
  std::optional<Duration> next_steady_time_;
  std::priority_queue<ViewerSession, std::vector<ViewerSession>, std::greater<>> sessions_;
};

}  // namespace

std::unique_ptr<RequestSource> MakeRequestGenerator(const Scenario& scenario) {
  return std::make_unique<RequestGenerator>(scenario);
}

}  // namespace wavelength
