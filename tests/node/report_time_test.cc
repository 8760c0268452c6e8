#include <gtest/gtest.h>

#include "node/core/controller_session.h"

namespace wavelength {
namespace {

TEST(ReportTimeTest, ReportsStateTheLedgerTimeOfTheLeadersShard) {
  pb::NodeMessage last_message;
  ControllerSession session({}, {},
                            [&](auto, const pb::NodeMessage& message) { last_message = message; });
  const Instant start(1000s);
  session.HandleConnect(1, /*shard=*/2);
  pb::NodeCommand command;
  command.set_shard(2);
  command.set_epoch(1);
  command.set_ledger_time_us(Duration(50s).count());
  ASSERT_TRUE(session.AcceptCommand(1, command, start));

  pb::StreamReport report;
  report.set_kind(pb::REPORT_DISCONNECTED);
  session.SendReports({report}, start + 3s);
  ASSERT_EQ(last_message.reports_size(), 1);
  EXPECT_EQ(Duration(last_message.ledger_time_us()), 53s);
}

}  // namespace
}  // namespace wavelength
