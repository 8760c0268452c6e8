#include "sizing/capacity_plan.h"

#include <boost/unordered/unordered_flat_map.hpp>
#include <queue>

#include "catalog/title_generator.h"
#include "catalog/title_registry.h"
#include "protocol/timing.h"
#include "replication/placement.h"
#include "scenario/request_source.h"
#include "sizing/planned_network.h"

namespace wavelength {
namespace {

constexpr Duration kTickInterval = 100ms;
constexpr int kWindowSampleCount = 200;
constexpr int kTimelineSampleCount = 120;
constexpr int kTitleRateRangeCount = 4;
constexpr Duration kSeekPollInterval = 500ms;
// A viewer's stream and the one that replaces it differ in this bit of their IDs.
constexpr StreamId kSuccessorBit = StreamId{1} << (kStreamIdShardShift - 1);

// The mean rate between the two keyframes around `clock`.
Rate ComputeDecodeRate(const Rendition& rendition, Duration clock) {
  const size_t index = rendition.keyframes().FindAtOrBeforeTime(clock);
  const Keyframe from = rendition.keyframes()[index];
  const Keyframe to = rendition.keyframes()[index + 1];
  return ComputeSegmentRate({from.time, from.offset}, {to.time, to.offset});
}

Rate SumOriginRates(const ClusterConfig& cluster) {
  Rate sum;
  for (const OriginConfig& origin : cluster.origins) sum += origin.egress;
  return sum;
}

class CapacityRun {
 public:
  CapacityRun(const Scenario& scenario, const ClusterConfig& cluster, const TitleRegistry& titles)
      : scenario_(scenario),
        cluster_(cluster),
        titles_(titles),
        planner_(cluster.admission, 0, scenario.seed, SumOriginRates(cluster)),
        network_(cluster, planner_),
        random_(DeriveSeed(scenario.seed, 1)) {}

  CapacityReport Run(RequestSource& requests, const ProgressReporter& report_progress) {
    std::optional<ViewerRequest> request = requests.ReadNext();
    for (Duration tick = kTickInterval; tick <= scenario_.duration; tick += kTickInterval) {
      for (; request && request->time <= tick; request = requests.ReadNext()) {
        now_ = request->time;
        ExecuteRequest(*request);
      }
      now_ = tick;
      EndFinishedStreams();
      SwitchDueScenes();
      RunBackgroundChanges();
      MeasureLoad();
      if (report_progress)
        report_progress(tick / kTickInterval, scenario_.duration / kTickInterval);
    }
    report_.resource_classes = network_.ComputeMeanUsage();
    return std::move(report_);
  }

 private:
  struct Viewer {
    const Title* title = nullptr;
    Bytes buffer_size;
    std::optional<NodeIndex> called_relay;
    pb::StreamState state = pb::STREAM_ENDED;
    int rendition = 0;
    int played_rendition = 0;                    // Lower than `rendition` during a scene downgrade.
    LedgerTime switch_time = LedgerTime::max();  // When a scene downgrade next begins or ends.
    LedgerTime clock_origin{};
    LedgerTime timer = LedgerTime::max();  // The end of playback, or the pause timeout.
    std::optional<LedgerTime> seek_time;   // While a seek waits for a cache fill.
    bool has_vanished = false;
  };

  void ExecuteRequest(const ViewerRequest& request) {
    StreamId id = request.viewer + 1;
    if (viewers_.contains(id ^ kSuccessorBit)) id ^= kSuccessorBit;
    if (request.action == ViewerAction::kPlay) return RequestPlay(id, request);
    const auto entry = viewers_.find(id);
    if (entry == viewers_.end() || entry->second.has_vanished) return;
    Viewer& viewer = entry->second;
    if (request.action == ViewerAction::kStop)
      return ApplyOutcome(planner_.EndStream(id, pb::CAUSE_STOP, now_));
    if (request.action == ViewerAction::kVanish) {
      SetTimer(id, viewer, now_ + kVanishTimeout);
      viewer.has_vanished = true;
    } else if (viewer.state != pb::STREAM_QUEUED) {
      ControlPlayback(id, viewer, request);
    }
  }

  void ControlPlayback(StreamId id, const Viewer& viewer, const ViewerRequest& request) {
    const bool is_playing = viewer.state == pb::STREAM_ADMITTED;
    if (request.action == ViewerAction::kSeek) {
      ApplyOutcome(planner_.SeekStream(id, ConvertPosition(*viewer.title, request), now_));
    } else if (request.action == ViewerAction::kPause && is_playing) {
      ApplyOutcome(planner_.PauseStream(planner_.EstimateProgress(id, now_), now_));
    } else if (request.action == ViewerAction::kResume && !is_playing && !viewer.seek_time) {
      ApplyOutcome(
          planner_.ContinueStream(planner_.EstimateProgress(id, now_), std::nullopt, now_));
    }
  }

  static Duration ConvertPosition(const Title& title, const ViewerRequest& request) {
    return FromSeconds(request.position * ToSeconds(title.duration()));
  }

  void RequestPlay(StreamId id, const ViewerRequest& request) {
    const StreamId former_id = id;
    const bool is_replacement = request.replaces_stream && viewers_.contains(former_id);
    if (is_replacement) {
      id ^= kSuccessorBit;
    } else if (viewers_.contains(id)) {
      ApplyOutcome(planner_.EndStream(id, pb::CAUSE_STOP, now_));
    }
    const auto placed = titles_.FindById(FormatGeneratedTitleId(request.title_index));
    if (!placed) return;
    const std::string& region = cluster_.regions[request.region_index].name;
    const Viewer viewer{placed->title.get(), request.buffer_size,
                        network_.DrawRelay(region, random_)};
    CountDecision(viewer, &DecisionCounts::request_count);

    pb::StreamRequest message;
    message.set_region(region);
    message.set_client_buffer_bytes(request.buffer_size.count());
    message.set_awaits_burst(true);
    message.set_position_us(ConvertPosition(*viewer.title, request).count());
    if (!report_.first_bottleneck && !is_replacement) FindBottleneck(id, placed, message);
    const PlanOutcome outcome =
        is_replacement ? planner_.ReplaceStream(former_id, id, placed, message, now_,
                                                /*can_await_probe=*/false, viewer.called_relay)
                       : planner_.AdmitStream(
                             id, placed, message, cluster_.admission.default_queue_wait, now_,
                             /*viewer_key=*/0, /*queues_for_probe=*/false, viewer.called_relay);
    if (const auto* refusal = std::get_if<Refusal>(&outcome)) {
      if (refusal->resource) network_.CountRefusal(*refusal->resource);
      return CountDecision(viewer, &DecisionCounts::refused_count);
    }
    if (is_replacement) ApplyOutcome(StreamChange{former_id, pb::CAUSE_STOP});
    viewers_[id] = viewer;
    ApplyOutcome(outcome);
  }

  // Only a refusal names a resource, so this tries the request without the queue.
  void FindBottleneck(StreamId id, const std::shared_ptr<const PlacedTitle>& title,
                      const pb::StreamRequest& request) {
    const PlanOutcome outcome = planner_.AdmitStream(id, title, request, 0s, now_);
    const auto* refusal = std::get_if<Refusal>(&outcome);
    if (refusal == nullptr) return planner_.AbortChange(id, now_);
    if (refusal->resource) {
      report_.first_bottleneck = {now_, planner_.FormatResource(*refusal->resource)};
    }
  }

  void ApplyOutcome(const PlanOutcome& outcome) {
    const auto* change = std::get_if<StreamChange>(&outcome);
    if (change == nullptr) {
      if (std::get<Refusal>(outcome).resource) ++report_.refused_seek_count;
      return;
    }
    const StreamId id = change->stream_id;
    const StreamSummary summary = planner_.SummarizeStream(id);
    if (summary.is_cache_fill) return planner_.ReleaseHold(planner_.ConfirmChange(id));
    Viewer& viewer = viewers_.at(id);
    CountChange(viewer, change->cause, summary);
    CountViewer(viewer, -1);
    viewer.state = summary.state;
    viewer.rendition = viewer.played_rendition = summary.rendition;
    viewer.switch_time = LedgerTime::max();
    CountViewer(viewer, 1);
    if (summary.state != pb::STREAM_PAUSED) viewer.seek_time.reset();
    if (summary.state == pb::STREAM_ADMITTED) {
      viewer.clock_origin = now_ - *planner_.EstimateProgress(id, now_).clock;
      SetTimer(id, viewer, viewer.clock_origin + viewer.title->duration());
      if (summary.has_scene_downgrades) FollowSplices(id, viewer);
    } else if (change->cause == pb::CAUSE_SEEK) {
      viewer.seek_time = now_;
      SetTimer(id, viewer, now_ + kSeekPollInterval);
    } else if (summary.state == pb::STREAM_PAUSED && !viewer.seek_time) {
      SetTimer(id, viewer, now_ + cluster_.admission.pause_timeout);
    } else if (summary.state == pb::STREAM_ENDED) {
      viewers_.erase(id);
    }
    planner_.ReleaseHold(planner_.ConfirmChange(id));
  }

  void SetTimer(StreamId id, Viewer& viewer, LedgerTime time) {
    if (viewer.has_vanished || viewer.timer == time) return;
    viewer.timer = time;
    timers_.emplace(time, id);
  }

  void EndFinishedStreams() {
    for (; !timers_.empty() && timers_.top().first <= now_; timers_.pop()) {
      const auto [time, id] = timers_.top();
      const auto entry = viewers_.find(id);
      if (entry == viewers_.end() || entry->second.timer != time) continue;
      if (entry->second.seek_time && !entry->second.has_vanished) {
        PollSeek(id, entry->second);
        continue;
      }
      const bool parks = entry->second.state == pb::STREAM_PAUSED && !entry->second.has_vanished;
      ApplyOutcome(parks ? planner_.ParkStream(id, now_)
                         : planner_.EndStream(id, pb::CAUSE_STOP, now_));
    }
  }

  // Sets the rendition that the viewer plays now, and the time of its next switch.
  void FollowSplices(StreamId id, Viewer& viewer) {
    CountViewer(viewer, -1);
    const std::vector<pb::Splice> splices = planner_.EstimateProgress(id, now_).splices;
    const auto get_time = [&](const pb::Splice& splice) {
      return viewer.clock_origin + Duration(splice.time_us());
    };
    const auto next =
        std::ranges::upper_bound(splices.begin() + 1, splices.end(), now_, {}, get_time);
    viewer.played_rendition = static_cast<int>(std::prev(next)->rendition());
    viewer.switch_time = next == splices.end() ? LedgerTime::max() : get_time(*next);
    if (next != splices.end()) switch_timers_.emplace(viewer.switch_time, id);
    CountViewer(viewer, 1);
  }

  void SwitchDueScenes() {
    while (!switch_timers_.empty() && switch_timers_.top().first <= now_) {
      const auto [time, id] = switch_timers_.top();
      switch_timers_.pop();
      const auto entry = viewers_.find(id);
      if (entry == viewers_.end() || entry->second.switch_time != time) continue;
      const int former_rendition = entry->second.played_rendition;
      FollowSplices(id, entry->second);
      report_.scene_downgrade_count += entry->second.played_rendition > former_rendition;
    }
  }

  void PollSeek(StreamId id, Viewer& viewer) {
    const PlanOutcome outcome =
        planner_.ContinueStream(planner_.EstimateProgress(id, now_), std::nullopt, now_);
    if (std::holds_alternative<StreamChange>(outcome)) return ApplyOutcome(outcome);
    report_.max_startup_delay = std::max(report_.max_startup_delay, now_ - *viewer.seek_time);
    SetTimer(id, viewer, now_ + kSeekPollInterval);
  }

  void RunBackgroundChanges() {
    std::vector<StreamProgress> reports;
    for (const StreamId id : planner_.SelectStreamsToReplan(now_)) {
      reports.emplace_back(planner_.EstimateProgress(id, now_)).is_connected = true;
    }
    for (const StreamChange& change : planner_.ReplanStreams(reports, now_)) ApplyOutcome(change);
    for (const StreamChange& change : planner_.RunMaintenance(now_)) ApplyOutcome(change);
  }

  void CountViewer(const Viewer& viewer, int sign) {
    if (viewer.state != pb::STREAM_ADMITTED) return;
    playing_count_ += sign;
    if (viewer.played_rendition == 0) top_rendition_count_ += sign;
  }

  void CountChange(const Viewer& viewer, pb::ChangeCause cause, const StreamSummary& summary) {
    const bool is_admitted = summary.state == pb::STREAM_ADMITTED;
    if (is_admitted) {
      const Duration delay = now_ - viewer.seek_time.value_or(now_) + summary.startup_delay;
      report_.max_startup_delay = std::max(report_.max_startup_delay, delay);
    }
    if (cause == pb::CAUSE_PLAY || cause == pb::CAUSE_DEQUEUE) {
      CountDecision(viewer,
                    is_admitted ? &DecisionCounts::admitted_count : &DecisionCounts::queued_count);
      if (is_admitted && summary.path->relay != viewer.called_relay) {
        CountDecision(viewer, &DecisionCounts::redirected_count);
      }
    } else if (cause == pb::CAUSE_QUEUE_TIMEOUT) {
      CountDecision(viewer, &DecisionCounts::refused_count);
      ++report_.queue_timeout_count;
    } else if (is_admitted && summary.rendition != viewer.rendition) {
      ++(summary.rendition > viewer.rendition ? report_.downgrade_count : report_.upgrade_count);
    }
  }

  void CountDecision(const Viewer& viewer, int64_t DecisionCounts::* counter) {
    const double inverse_scale = 1 / scenario_.byte_scale;
    const auto [min_rate, max_rate] = scenario_.catalog.mean_rate;
    const Rate rate = viewer.title->renditions()[0].mean_rate().ScaleBy(inverse_scale);
    Rate range_end;
    for (int range = 1; range <= kTitleRateRangeCount && range_end < rate; ++range) {
      range_end = min_rate + (max_rate - min_rate) * range / kTitleRateRangeCount;
    }
    ++(report_.decisions.*counter);
    ++(report_.decisions_by_title_rate[range_end].*counter);
    ++(report_.decisions_by_buffer_size[viewer.buffer_size.ScaleBy(inverse_scale)].*counter);
  }

  Rate SumPlayedRate() const {
    Rate sum;
    for (const auto& [id, viewer] : viewers_) {
      if (viewer.state != pb::STREAM_ADMITTED || viewer.has_vanished) continue;
      sum += ComputeDecodeRate(viewer.title->renditions()[viewer.played_rendition],
                               now_ - viewer.clock_origin);
    }
    return sum;
  }

  void MeasureLoad() {
    if (now_ >= scenario_.duration * (std::ssize(report_.samples) + 1) / kTimelineSampleCount) {
      report_.samples.push_back({now_, playing_count_, top_rendition_count_,
                                 SumPlayedRate().ScaleBy(1 / scenario_.byte_scale)});
    }
    const auto [window_start, window_end] = scenario_.measurement_window;
    if (now_ < window_start || now_ > window_end) return;
    const bool is_first = !next_usage_time_;
    const auto lower = [&](int64_t& minimum, int64_t count) {
      minimum = is_first ? count : std::min(minimum, count);
    };
    lower(report_.min_playing_count, playing_count_);
    lower(report_.min_top_rendition_count, top_rendition_count_);
    if (is_first || now_ >= *next_usage_time_) {
      next_usage_time_ = now_ + (window_end - window_start) / kWindowSampleCount;
      network_.SampleUsage(SumPlayedRate(), now_);
    }
  }

  using Timer = std::pair<LedgerTime, StreamId>;

  const Scenario& scenario_;
  const ClusterConfig& cluster_;
  const TitleRegistry& titles_;
  Planner planner_;
  PlannedNetwork network_;
  Random random_;
  LedgerTime now_{};
  boost::unordered_flat_map<StreamId, Viewer> viewers_;
  std::priority_queue<Timer, std::vector<Timer>, std::greater<>> timers_;
  decltype(timers_) switch_timers_;
  int64_t playing_count_ = 0;
  int64_t top_rendition_count_ = 0;
  std::optional<LedgerTime> next_usage_time_;
  CapacityReport report_;
};

}  // namespace

Result<CapacityReport> PlanCapacity(const Scenario& scenario, const ClusterConfig& cluster,
                                    const TitleList& titles,
                                    const ProgressReporter& report_progress) {
  const ReplicaPlacement placement(cluster.origins);
  WL_ASSIGN_OR_RETURN(const std::unique_ptr<RequestSource> requests, OpenRequestSource(scenario));
  TitleRegistry registry;
  for (const auto& title : titles) {
    registry.Put({title, placement.SelectOrigins(title->id(), cluster.catalog.replica_count)});
  }
  return CapacityRun(scenario, cluster, registry).Run(*requests, report_progress);
}

}  // namespace wavelength
