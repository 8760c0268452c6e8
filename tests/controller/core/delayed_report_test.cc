#include <gtest/gtest.h>

#include "protocol/timing.h"
#include "tests/controller/core/scripted_shard.h"

namespace wavelength {
namespace {

// The relay of one connected stream is cut off for 3 s. It writes the report of the stream's
// disconnection 0.5 s into that partition.
class DelayedReportTest : public testing::Test {
 protected:
  DelayedReportTest() {
    relay_.next_reports.push_back(MakeReport(pb::REPORT_CONNECTED));
    shard_.RunFor(20s);
    relay_.is_responsive = false;
    shard_.RunFor(500ms);
    disconnection_time_ = shard_.now;
    shard_.RunFor(2500ms);
  }

  pb::StreamReport MakeReport(pb::ReportKind kind) const {
    pb::StreamReport report;
    report.set_kind(kind);
    report.set_stream_id(1);
    report.set_generation(admission_.generation);
    report.set_is_connected(kind == pb::REPORT_CONNECTED);
    if (kind == pb::REPORT_DISCONNECTED) report.set_disconnected_us(0);
    return report;
  }

  // Delivers the report with `ledger_time`, and returns the time from the disconnection until the
  // release of the reservation.
  double MeasureSecondsToRelease(LedgerTime ledger_time) {
    pb::NodeMessage message;
    message.set_epoch(relay_.epoch);
    message.set_ledger_time_us(ledger_time.count());
    *message.add_reports() = MakeReport(pb::REPORT_DISCONNECTED);
    ControllerCore& core = *shard_.controllers[0].core;
    core.HandleNodeMessage(&relay_ - shard_.nodes.data() + 1, message, shard_.now);
    shard_.ResumeNode(relay_);
    while (shard_.HasReservations() && shard_.now < disconnection_time_ + 30s) {
      shard_.RunFor(50ms);
    }
    return ToSeconds(shard_.now - disconnection_time_);
  }

  ScriptedShard shard_;
  StreamReply admission_ = shard_.ExecuteCall(MakePlayCall(1));
  ScriptedNode& relay_ = shard_.GetNode(admission_.relay);
  Instant disconnection_time_;
};

TEST_F(DelayedReportTest, VanishTimeoutCountsFromWhenTheRelayWroteTheReport) {
  const LedgerTime now(shard_.log.rbegin()->second->ledger_time_us());
  EXPECT_NEAR(MeasureSecondsToRelease(now - 2500ms), 9, 0.3);
}

TEST_F(DelayedReportTest, ReportIsNoOlderThanTheLastAcknowledgedCommand) {
  EXPECT_NEAR(MeasureSecondsToRelease(1us), 8.5, 0.3);
}

}  // namespace
}  // namespace wavelength
