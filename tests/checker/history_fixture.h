#pragma once

#include <gmock/gmock.h>

#include "checker/checker.h"

namespace wavelength {

// A correct history for tests to extend or mutate: viewer 1 plays stream 1 from relay-0 and
// origin-0. Every link carries 9.56 Mb/s and reports 9 Mb/s.
class HistoryFixture : public ::testing::Test {
 protected:
  using ViolationCounts = std::map<std::string_view, int64_t>;
  using enum ViewerEventKind;
  enum NodeIndex : uint32_t { kRelay0, kRelay1, kOrigin0, kOrigin1 };

  HistoryFixture() {
    for (const std::string suffix : {"-0", "-1"}) {
      RelayConfig& relay = history.cluster.relays.emplace_back();
      OriginConfig& origin = history.cluster.origins.emplace_back();
      relay.name = "relay" + suffix;
      origin.name = "origin" + suffix;
      relay.ingress = relay.egress = origin.egress = 10_Mbps;
    }
    for (const NodeIndex node : {kRelay0, kRelay1, kOrigin0, kOrigin1})
      LogCapacity(0s, node, 9_Mbps);
    LogStream(1s, 1, 4_Mbps);
    AddEvent(1010ms, kAdmitted).latency = 12ms;
    AddEvent(1200ms, kConnected, 0, "relay-0");
    AddEvent(1800ms, kStarted).latency = 802ms;
  }

  pb::LogBatch& LogBatch(Duration time) {
    const auto batch = std::make_shared<pb::LogBatch>();
    std::vector<TimedBatch>& log = history.shard_logs.back();
    batch->set_sequence(log.size() + 1);
    batch->set_epoch(2);
    batch->set_leader("controller-0");
    batch->set_ledger_time_us(time.count());
    log.push_back({time, batch});
    return *batch;
  }

  pb::NodeRecord& LogCapacity(Duration time, NodeIndex node, Rate rate) {
    pb::NodeRecord& record = *LogBatch(time).add_records()->mutable_node();
    record.set_index(node);
    record.set_share_ppm(1'000'000);
    pb::NodeHello& hello = *record.mutable_hello();
    hello.set_name(fmt::format("{}-{}", node < kOrigin0 ? "relay" : "origin", node % 2));
    hello.set_role(node < kOrigin0 ? pb::ROLE_RELAY : pb::ROLE_ORIGIN);
    hello.set_buffer_bytes((10_MiB).count());
    for (pb::LinkCapacity* link : {record.mutable_capacity()->mutable_egress(),
                                   record.mutable_capacity()->mutable_ingress()}) {
      link->set_measured_bps(rate.count());
      link->set_limit_bps(rate.count());
    }
    return record;
  }

  pb::StreamRecord& LogStream(Duration time, StreamId id, Rate rate, NodeIndex relay = kRelay0,
                              NodeIndex origin = kOrigin0) {
    pb::LogBatch& batch = LogBatch(time);
    pb::StreamRecord& record = *batch.add_records()->mutable_stream();
    record.set_stream_id(id);
    record.set_generation(batch.sequence());
    pb::Reservation& reservation = *record.mutable_reservation();
    reservation.mutable_path()->set_relay(relay);
    reservation.mutable_path()->set_origin(origin);
    reservation.add_splices();
    reservation.set_send_floor_bps(rate.count());
    reservation.set_fetch_floor_bps(rate.count());
    return record;
  }

  ViewerEvent& AddEvent(Duration time, ViewerEventKind kind, int64_t value = 0,
                        std::string detail = {}) {
    return history.viewer_events.emplace_back(ViewerEvent{
        time, viewer, static_cast<StreamId>(viewer), kind, {}, value, std::move(detail)});
  }

  // Checks the history, and returns the counts that are not 0.
  ViolationCounts CountViolations() {
    report = CheckHistory(history);
    ViolationCounts counts;
    for (size_t index = 0; index < kViolationKindCount; ++index) {
      const auto kind = static_cast<ViolationKind>(index);
      if (const int64_t count = report.violations.GetCount(kind))
        counts[GetViolationName(kind)] = count;
    }
    return counts;
  }

  static auto IsOnly(std::string_view violation) {
    return ::testing::ElementsAre(::testing::Pair(violation, 1));
  }

  History history{.duration = 60s, .measurement_window = {10s, 60s}, .shard_logs = {{}}};
  int64_t viewer = 1;  // Of the next events; also their stream ID.
  HistoryReport report;
};

}  // namespace wavelength
