#include <gtest/gtest.h>

#include <set>

#include "node/core/controller_session.h"

namespace wavelength {
namespace {

pb::StreamReport MakeReport(pb::ReportKind kind, uint64_t id) {
  pb::StreamReport report;
  report.set_kind(kind);
  report.set_stream_id(id);
  report.set_is_connected(kind == pb::REPORT_CONNECTED);
  return report;
}

TEST(ViewerlessStreamsTest, PeersGetEveryCurrentReportAndNoClaimOfADrop) {
  constexpr uint64_t kStreamCount = 500;
  ControllerSession session({}, {}, [](ControllerConnectionId, const pb::NodeMessage&) {});
  const Instant start(1h);
  for (uint64_t id = 0; id < kStreamCount; ++id) {
    session.SendReports({MakeReport(pb::REPORT_NO_VIEWER, id)}, start);
  }
  session.SendReports({MakeReport(pb::REPORT_CONNECTED, 7)}, start);

  std::set<uint64_t> ids;
  for (Instant now = start; now < start + 1s; now += kForwardingInterval) {
    const pb::ForwardedCapacity message = session.GetUnreportedCapacity(now).value();
    EXPECT_TRUE(message.shards().empty());
    for (const pb::StreamReport& report : message.viewerless_streams()) {
      ids.insert(report.stream_id());
    }
  }
  EXPECT_EQ(ids.size(), kStreamCount - 1);
  EXPECT_FALSE(ids.contains(7));
  EXPECT_FALSE(session.GetUnreportedCapacity(start + 2s));
}

}  // namespace
}  // namespace wavelength
