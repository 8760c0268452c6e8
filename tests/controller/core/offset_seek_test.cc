// A player that seeks by requests for byte offsets, as mpv does.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/controller/core/scripted_shard.h"

namespace wavelength {
namespace {

using enum StreamCallKind;

class OffsetSeekTest : public testing::Test {
 protected:
  OffsetSeekTest() {
    relay_.amend_acknowledgement = [this](const auto& command, pb::NodeMessage&) {
      for (const pb::StreamPlan& plan : command.prepares()) plan_ = plan;
    };
    StreamCall play = MakePlayCall(1);
    play.is_stock_player = true;
    shard_.ExecuteCall(play);
    SendReport(MakeReport(pb::REPORT_CONNECTED));
  }

  pb::StreamReport MakeReport(pb::ReportKind kind) const {
    pb::StreamReport report;
    report.set_kind(kind);
    report.set_stream_id(1);
    report.set_generation(plan_.generation());
    report.set_is_connected(kind != pb::REPORT_DISCONNECTED);
    report.set_is_clock_running(true);
    *report.mutable_splices() = plan_.splices();
    return report;
  }

  void SendReport(pb::StreamReport report) {
    relay_.next_reports.push_back(std::move(report));
    shard_.RunFor(1s);
  }

  void CloseConnectionAt(int64_t offset) {
    pb::StreamReport report = MakeReport(pb::REPORT_DISCONNECTED);
    report.set_disconnected_us(0);
    report.set_acknowledged_offset(offset - 1000);
    report.set_sent_offset(offset);
    SendReport(std::move(report));
    shard_.RunFor(14s);
  }

  StreamReply RequestOffset(int64_t offset) {
    StreamCall call{.kind = kLocate, .stream_id = 1};
    call.client_position = ClientPosition{.offset = Bytes(offset)};
    call.seeks_by_offset = true;
    return shard_.ExecuteCall(call);
  }

  // Returns the switch.
  pb::Splice DowngradeStream() {
    const Rate top_rate = shard_.titles().FindById("title-0")->title->renditions()[0].mean_rate();
    const Bytes offset = top_rate * 10s;
    relay_.link_rate = top_rate.ScaleBy(0.7);
    RequestOffset(offset.count());
    shard_.RunFor(200ms);
    RequestOffset(offset.count());
    SendReport(MakeReport(pb::REPORT_CONNECTED));
    return *plan_.splices().rbegin();
  }

  ScriptedShard shard_{1};
  ScriptedNode& relay_ = shard_.GetNode("relay-0");
  pb::StreamPlan plan_;
};

TEST_F(OffsetSeekTest, ContinuesLongAfterThePlayerHasReceivedTheLastByte) {
  CloseConnectionAt(plan_.end_offset());
  EXPECT_FALSE(shard_.HasReservations());
  EXPECT_EQ(GetReason(RequestOffset(100'000)), std::nullopt);
}

TEST_F(OffsetSeekTest, EndsAfterThePlayerHasClosedItsConnectionBeforeTheLastByte) {
  CloseConnectionAt(plan_.end_offset() - 1);
  EXPECT_EQ(GetReason(RequestOffset(100'000)), ProblemReason::kUnknownStream);
}

TEST_F(OffsetSeekTest, AnOffsetPastTheSentBytesNamesTheSameByteAsBeforeASwitch) {
  const pb::Splice first_splice = plan_.splices(0);
  ASSERT_GT(DowngradeStream().stream_offset(), 0);
  const int64_t offset = plan_.end_offset() * 3 / 4;
  ASSERT_EQ(GetReason(RequestOffset(offset)), std::nullopt);
  EXPECT_EQ(plan_.splices(0).rendition(), first_splice.rendition());
  for (int index = 1; index < plan_.splices_size(); ++index) {
    EXPECT_GE(plan_.splices(index).stream_offset(), offset);
  }
}

// An expected failure: the same request may be a reconnection, as in the next test.
TEST_F(OffsetSeekTest, ANearOffsetNamesTheSameByteAsBeforeASwitch) {
  const int64_t offset = DowngradeStream().stream_offset() + 100'000;
  ASSERT_EQ(GetReason(RequestOffset(offset)), std::nullopt);
  const bool has_switch_before_offset =
      plan_.splices_size() > 1 && plan_.splices(1).stream_offset() < offset;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_switch_before_offset), "has_switch_before_offset");
}

TEST_F(OffsetSeekTest, AReconnectionKeepsASwitchThatThePlayerHasPassed) {
  const pb::Splice splice = DowngradeStream();
  ASSERT_GT(splice.stream_offset(), 0);
  ASSERT_EQ(GetReason(RequestOffset(splice.stream_offset() + 100'000)), std::nullopt);
  EXPECT_TRUE(std::ranges::any_of(plan_.splices(), [&](const pb::Splice& other) {
    return other.SerializeAsString() == splice.SerializeAsString();
  }));
}

}  // namespace
}  // namespace wavelength
