#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>
#include <vector>

#include "protocol/node.pb.h"
#include "protocol/stream_api.h"
#include "smoothing/polyline.h"

namespace wavelength {

// A relay or an origin that follows its plans exactly, and moves no media.
class ModeledNode {
 public:
  struct Stream {
    pb::StreamReport MakeReport(pb::ReportKind kind, StreamId id, Instant now) const {
      pb::StreamReport report;
      report.set_kind(kind);
      report.set_stream_id(id);
      report.set_generation(generation);
      report.set_is_connected(true);
      report.set_is_clock_running(true);
      if (kind == pb::REPORT_CONNECTED) return report;
      const Duration clock = now - clock_origin;
      report.set_clock_us(clock.count());
      report.set_sent_offset(EvaluatePolyline(send, clock).count());
      report.set_acknowledged_offset(report.sent_offset());
      report.set_fetched_offset(EvaluatePolyline(fetch, clock).count());
      report.mutable_splices()->Add(splices.begin(), splices.end());
      report.set_origin(origin);
      return report;
    }

    ClientPosition GetClientPosition(Instant receive_time, Instant now) const {
      const Bytes offset = EvaluatePolyline(send, receive_time - clock_origin);
      int rendition = 0;
      for (const pb::Splice& splice : splices) {
        if (Bytes(splice.stream_offset()) < offset) rendition = splice.rendition();
      }
      return {offset, now - clock_origin, rendition};
    }

    uint64_t generation = 0;
    pb::ClockMode clock_mode = pb::CLOCK_STOPPED;
    Instant clock_origin;
    Polyline send;
    Polyline fetch;
    std::vector<pb::Splice> splices;
    std::string origin;
    std::string backup_origin;
    bool is_off_plan = false;
  };

  ModeledNode(pb::NodeHello node_hello, Rate egress, Rate ingress) : hello(std::move(node_hello)) {
    capacity_.mutable_egress()->set_limit_bps(egress.count());
    capacity_.mutable_ingress()->set_limit_bps(ingress.count());
  }

  // Returns the acknowledgement.
  pb::NodeMessage ExecuteCommand(const pb::NodeCommand& command, Instant now) {
    pb::NodeMessage message;
    const auto add_report = [&](pb::ReportKind kind, StreamId id) {
      if (const auto stream = streams.find(id); stream != streams.end()) {
        *message.add_reports() = stream->second.MakeReport(kind, id, now);
      }
    };
    for (const pb::StreamGeneration& commit : command.commits()) {
      if (const auto kind = CommitPlan(commit, now)) add_report(*kind, commit.stream_id());
    }
    for (const pb::StreamGeneration& release : command.releases()) {
      streams.erase(release.stream_id());
    }
    for (const pb::StreamPlan& plan : command.prepares()) PreparePlan(plan, now);
    for (const StreamId id : command.progress_queries()) add_report(pb::REPORT_PROGRESS, id);
    if (command.query_all_streams()) {
      for (const auto& [id, stream] : streams) add_report(pb::REPORT_PROGRESS, id);
    }
    if (now >= next_proof_time_) {
      next_proof_time_ = now + proof_interval;
      ProveDemand(std::exchange(egress_demand_bps_, command.egress_demand_bps()),
                  *capacity_.mutable_egress());
      ProveDemand(std::exchange(ingress_demand_bps_, command.ingress_demand_bps()),
                  *capacity_.mutable_ingress());
    }
    message.set_epoch(command.epoch());
    message.set_acknowledged_sequence(command.sequence());
    message.set_ledger_time_us(command.ledger_time_us());
    *message.mutable_capacity() = capacity_;
    return message;
  }

  const pb::NodeHello hello;
  bool is_alive = true;
  Duration proof_interval = 240ms;
  boost::unordered_flat_map<StreamId, Stream> streams;

 private:
  static constexpr Duration kScheduleHorizon = 2min;

  static Polyline DecodeSchedule(const pb::Polyline& encoded) {
    Polyline points;
    for (int i = 0; i < encoded.time_us_size(); ++i) {
      points.push_back({Duration(encoded.time_us(i)), Bytes(encoded.offset(i))});
      if (points.back().time > points.front().time + kScheduleHorizon) break;
    }
    return points;
  }

  // The measurement leads the demand by the headroom of docs/capacity.md, one batch late.
  static void ProveDemand(int64_t demand_bps, pb::LinkCapacity& link) {
    const int64_t headroom_bps =
        std::max({demand_bps / 10, link.limit_bps() / 20, (200_Mbps).count()});
    const int64_t margin_bps = link.measured_bps() - demand_bps;
    if (margin_bps >= headroom_bps && margin_bps < 2 * headroom_bps) return;
    link.set_measured_bps(std::min(link.limit_bps(), demand_bps + headroom_bps * 5 / 4));
  }

  void PreparePlan(const pb::StreamPlan& plan, Instant now) {
    prepared_[plan.stream_id()] = {.generation = plan.generation(),
                                   .clock_mode = plan.clock_mode(),
                                   .clock_origin = now - Duration(plan.clock_us()),
                                   .send = DecodeSchedule(plan.send_schedule()),
                                   .fetch = DecodeSchedule(plan.fetch_schedule()),
                                   .splices = {plan.splices().begin(), plan.splices().end()},
                                   .origin = plan.origin(),
                                   .backup_origin = plan.backup_origin()};
  }

  // Returns the kind of the report that follows, if any.
  std::optional<pb::ReportKind> CommitPlan(const pb::StreamGeneration& commit, Instant now) {
    const auto prepared = prepared_.find(commit.stream_id());
    if (prepared == prepared_.end()) return std::nullopt;
    Stream next = std::move(prepared->second);
    prepared_.erase(prepared);
    Stream& stream = streams[commit.stream_id()];
    const bool keeps_clock = next.clock_mode == pb::CLOCK_UNCHANGED;
    const bool has_switch = next.splices.size() > stream.splices.size();
    if (keeps_clock) next.clock_origin = stream.clock_origin;
    if (next.clock_mode == pb::CLOCK_STARTS_ON_CONNECT) {
      next.clock_origin = std::min(now - next.send.front().time, next.clock_origin + 400ms);
    }
    stream = std::move(next);
    if (!keeps_clock) return pb::REPORT_CONNECTED;
    return has_switch ? std::optional(pb::REPORT_APPLIED) : std::nullopt;
  }

  boost::unordered_flat_map<StreamId, Stream> prepared_;
  pb::NodeCapacity capacity_;
  int64_t egress_demand_bps_ = 0;
  int64_t ingress_demand_bps_ = 0;
  Instant next_proof_time_;
};

}  // namespace wavelength
