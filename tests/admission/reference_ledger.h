#pragma once

#include <gtest/gtest.h>

#include "protocol/timing.h"
#include "protocol/window_size.h"
#include "tests/admission/test_network.h"

namespace wavelength {

// The load that reservation.proto defines, computed directly and with no slots.
class ReferenceLedger {
 public:
  explicit ReferenceLedger(const TestNetwork& network) : ReferenceLedger(network, network.log) {}
  ReferenceLedger(const TestNetwork& network, const decltype(TestNetwork::log)& log)
      : network_(network) {
    for (const auto& [id, reservation] : log) {
      if (!reservation.has_path()) continue;
      const Title& title = *network.planner.SummarizeStream(id).title->title;
      const Rendition& rendition = title.renditions()[reservation.splices().rbegin()->rendition()];
      streams_.push_back({reservation,
                          ListSteps(reservation, reservation.send_schedule(), rendition),
                          ListSteps(reservation, reservation.fetch_schedule(), rendition)});
    }
  }

  std::map<ResourceId, int64_t> ComputeLoads(LedgerTime time,
                                             std::optional<NodeIndex> failed_node = {}) const {
    std::map<ResourceId, int64_t> loads;
    for (const auto& [reservation, send_steps, fetch_steps] : streams_) {
      const pb::Path& path = reservation.path();
      const bool moves_relay = failed_node == path.relay() && path.has_backup_relay();
      const bool moves_origin = failed_node == path.origin() && path.has_backup_origin();
      const int64_t send = FindRate(send_steps, reservation.send_floor_bps(), time);
      const int64_t fetch =
          moves_relay && (reservation.cache_fill_id() == 0 || reservation.has_uncached_backup())
              ? send
              : FindRate(fetch_steps, reservation.fetch_floor_bps(), time);
      const NodeIndex relay = moves_relay ? path.backup_relay() : path.relay();
      const auto varying_floor =
          static_cast<int64_t>(double{reservation.floor_fraction()} * static_cast<double>(send));
      const int64_t floor = std::max(reservation.send_floor_bps(),
                                     std::min(varying_floor, reservation.max_floor_bps()));
      const int64_t max_relay_rate =
          moves_relay && reservation.has_floor_backup() ? floor : INT64_MAX;
      loads[{relay, ResourceKind::kEgress}] += std::min(send, max_relay_rate);
      loads[{relay, ResourceKind::kIngress}] += std::min(fetch, max_relay_rate);
      loads[{relay, ResourceKind::kBuffer}] +=
          moves_relay ? reservation.backup_buffer_bytes()
                      : GetWindowSize(Bytes(reservation.relay_buffer_bytes()),
                                      reservation.window_size_fractions(),
                                      time - LedgerTime(reservation.cohort_start_us()))
                            .count();
      const NodeIndex origin = moves_origin ? path.backup_origin() : path.origin();
      loads[{origin, ResourceKind::kEgress}] += fetch;
      for (size_t i = 0; i < network_.links.size(); ++i) {
        const SharedLinkDescription& link = network_.links[i];
        if (std::ranges::count(link.origins, origin) * std::ranges::count(link.relays, relay) > 0) {
          loads[ResourceId::ForSharedLink(i)] += fetch;
        }
      }
    }
    return loads;
  }

  // Checks times that are dense at first and cover the longest title.
  testing::AssertionResult FitsCapacity(std::optional<NodeIndex> failed_node = {}) const {
    for (Duration delay = 0s; delay < 650s; delay += 700ms + delay / 4) {
      for (const auto& [resource, load] : ComputeLoads(network_.now + delay, failed_node)) {
        if (load <= GetCapacity(resource)) continue;
        return testing::AssertionFailure()
               << network_.planner.FormatResource(resource) << " has load " << load << " after "
               << ToSeconds(delay) << " s; failed node: " << testing::PrintToString(failed_node);
      }
    }
    return testing::AssertionSuccess();
  }

  testing::AssertionResult SurvivesAnyFailure() const {
    for (NodeIndex node = 0; node < network_.nodes.size(); ++node) {
      if (auto result = FitsCapacity(node); !result) return result;
    }
    return FitsCapacity();
  }

 private:
  int64_t GetCapacity(ResourceId resource) const {
    if (resource.is_shared_link()) {
      const auto& budget = network_.links[resource.shared_link].budget;
      return budget ? budget->limit.count() : INT64_MAX;
    }
    const NodeDescription& node = network_.nodes[resource.node];
    const std::array capacities{node.egress.limit.count(), node.ingress.limit.count(),
                                node.buffer_size.count()};
    return capacities[static_cast<size_t>(resource.kind)];
  }

  struct Step {
    LedgerTime begin;
    LedgerTime end;
    int64_t rate;
  };
  struct Stream {
    pb::Reservation reservation;
    std::vector<Step> send_steps;
    std::vector<Step> fetch_steps;
  };

  static std::vector<Step> ListSteps(const pb::Reservation& reservation,
                                     const pb::ReservedSchedule& schedule,
                                     const Rendition& rendition) {
    Polyline points;
    SchedulePoint point;
    for (int i = 0; i < schedule.prefix_time_deltas_us_size(); ++i) {
      point.time += Duration(schedule.prefix_time_deltas_us(i));
      point.offset += Bytes(schedule.prefix_offset_deltas(i));
      points.push_back(point);
    }
    if (points.empty()) return {};
    const pb::Splice& splice = *reservation.splices().rbegin();
    const StoredSchedule& stored = rendition.schedules()[schedule.stored_schedule_index()];
    for (size_t i = 0; i < stored.point_count(); ++i) {
      point = stored.GetPoint(i);
      point.time -= Duration(schedule.lead_us());
      point.offset += Bytes(splice.stream_offset() - splice.source_offset());
      if (point.time > points.back().time && point.offset > points.back().offset) {
        points.push_back(point);
      }
    }
    const Rate min_rate = reservation.reserves_curve_rate() ? stored.curve_rate() : Rate();
    const LedgerTime origin(reservation.clock_origin_us());
    std::vector<Step> steps;
    for (size_t i = 1; i < points.size(); ++i) {
      steps.push_back({origin + points[i - 1].time, origin + points[i].time + kStartTolerance,
                       std::max(min_rate, ComputeSegmentRate(points[i - 1], points[i])).count()});
    }
    for (size_t i = steps.size(); reservation.reserves_remaining_peak() && i > 1; --i) {
      steps[i - 2].rate = std::max(steps[i - 2].rate, steps[i - 1].rate);
    }
    return steps;
  }

  static int64_t FindRate(const std::vector<Step>& steps, int64_t floor, LedgerTime time) {
    int64_t rate = floor;
    for (auto step = std::ranges::upper_bound(steps, time, {}, &Step::end);
         step != steps.end() && step->begin <= time; ++step) {
      rate = std::max(rate, step->rate);
    }
    return rate;
  }

  const TestNetwork& network_;
  std::vector<Stream> streams_;
};

// A test that runs under each policy, without cache fills.
class PolicyTest : public testing::TestWithParam<AdmissionPolicy> {
 protected:
  static AdmissionConfig MakeConfig() { return {.policy = GetParam(), .max_cache_fraction = 0}; }
};

inline auto ListPolicies() {
  return testing::Values(AdmissionPolicy::kPeak, AdmissionPolicy::kProfile);
}

inline std::optional<RefusalReason> GetRefusalReason(const PlanOutcome& outcome) {
  const auto* refusal = std::get_if<Refusal>(&outcome);
  return refusal != nullptr ? std::optional(refusal->reason) : std::nullopt;
}

}  // namespace wavelength
