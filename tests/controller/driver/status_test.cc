#include <gmock/gmock.h>

#include <boost/json/parse.hpp>

#include "controller/driver/status/resource_history.h"
#include "controller/driver/status/status_format.h"
#include "controller/driver/status/status_merge.h"
#include "controller/driver/status/status_metrics.h"
#include "tests/controller/core/scripted_shard.h"

namespace wavelength {
namespace {

namespace json = boost::json;
using ::testing::AllOf;
using ::testing::ElementsAre;
using ::testing::Field;
using ::testing::HasSubstr;

ShardReport MakeReport(ScriptedShard& shard, size_t controller_index) {
  return {.status = shard.controllers[controller_index].core->GetStatus(shard.now)};
}

pb::LogBatch MakeRefusalBatch(uint64_t sequence) {
  pb::LogBatch batch;
  batch.set_sequence(sequence);
  batch.add_records()->mutable_refusal()->set_reason("no_capacity");
  return batch;
}

int64_t CountRefusals(const LogStatistics& statistics) {
  const pb::LogSummary summary = statistics.TakeSnapshot(0).summary;
  return summary.refusals_by_reason().at("no_capacity").counts_by_resource().at("");
}

TEST(ShardReport, NamesAQuarantinedRelay) {
  ScriptedShard shard;
  std::vector<StreamId> ids;
  for (StreamId id = 1; id <= 30; ++id) {
    if (shard.ExecuteCall(MakePlayCall(id)).relay == "relay-0") ids.push_back(id);
  }
  for (const StreamId id : ids) {
    shard.ExecuteCall(
        {.kind = StreamCallKind::kLocate, .stream_id = id, .failed_relay = "relay-0"});
  }
  const ShardReport report = MakeReport(shard, 0);
  EXPECT_EQ(GetAvailabilityName(report.status.nodes.at(2)), "quarantined");
  EXPECT_EQ(ListProblems(report).at(0).kind, "node_quarantined");
}

TEST(ShardReport, WarnsOfANodeWhoseTimestampsGetNoReply) {
  ScriptedShard shard;
  ShardReport report = MakeReport(shard, 0);
  report.status.nodes.at(2).resources.front().whole_link.set_lacks_timestamps(true);
  const std::vector<ClusterProblem> problems = ListProblems(report);
  ASSERT_EQ(problems.size(), 1);
  EXPECT_EQ(problems[0].kind, "timestamps_blocked");
  EXPECT_EQ(problems[0].subject, "relay-0");
}

TEST(ShardReport, WarnsIfTheSizeLimitShortensTheAuditRetention) {
  ScriptedShard shard;
  ShardReport report = MakeReport(shard, 0);
  report.shortened_audit_retention = 270min;
  const std::vector<ClusterProblem> problems = ListProblems(report);
  ASSERT_EQ(problems.size(), 1);
  EXPECT_EQ(problems[0].kind, "audit_size_limit");
  EXPECT_EQ(problems[0].severity, Severity::kWarning);
  EXPECT_NE(problems[0].description.find("after 4.5 hours"), std::string::npos);
}

TEST(ShardReport, StandbyShowsConnectedNodesAsUp) {
  ScriptedShard shard;
  shard.RunFor(1s);
  EXPECT_THAT(ListProblems(MakeReport(shard, 1)),
              ElementsAre(Field(&ClusterProblem::kind, "not_admitting")));
}

TEST(ShardReport, NamesADroppedSharedLinkWithItsLossAndViewers) {
  ShardReport report{.status = {.is_leader = true}};
  ResourceStatus& link = report.status.shared_links.emplace_back().resource;
  link = {.name = "backbone", .kind = ResourceKind::kSharedLink};
  link.whole_link.set_nominal_bps((10_Gbps).count());
  link.whole_link.set_measured_bps((6_Gbps).count());
  link.whole_link.set_limit_bps((9500_Mbps).count());
  EXPECT_THAT(ListProblems(report), ElementsAre());

  link.whole_link.set_limit_bps((6_Gbps).count());
  report.statistics.changed_viewer_counts["backbone"] = 3000;
  (*report.statistics.summary.mutable_changed_viewers())["backbone"] = {};
  const ClusterProblem problem = ListProblems(report).at(0);
  EXPECT_EQ(problem.subject, "backbone");
  EXPECT_EQ(problem.description, "capacity dropped by 40%, from 10 Gb/s to 6 Gb/s");
  EXPECT_EQ(problem.viewer_count, 3000);
  EXPECT_THAT(FormatStatusMetrics(report),
              AllOf(HasSubstr(R"(loss_ratio{resource="backbone",shard="0"} 0.4)"),
                    HasSubstr(R"({kind="link_dropped",resource="backbone",shard="0"} 3000)")));
}

TEST(LogStatistics, ContinuesAnEarlierSummaryWithoutCountingABatchTwice) {
  MetricRegistry metrics;
  LogStatistics leader(metrics);
  LogStatistics restarted(metrics);
  for (uint64_t sequence = 1; sequence <= 3; ++sequence) {
    leader.HandleBatch(MakeRefusalBatch(sequence));
  }
  const pb::LogSummary outdated = leader.TakeSnapshot(SIZE_MAX).summary;
  restarted.HandleBatch(MakeRefusalBatch(4));
  restarted.AdoptSummary(outdated);
  EXPECT_EQ(CountRefusals(restarted), 1);

  for (const uint64_t sequence : {4, 5}) leader.HandleBatch(MakeRefusalBatch(sequence));
  restarted.AdoptSummary(leader.TakeSnapshot(SIZE_MAX).summary);
  for (const uint64_t sequence : {5, 6}) restarted.HandleBatch(MakeRefusalBatch(sequence));
  EXPECT_EQ(CountRefusals(restarted), 6);
}

TEST(LogStatistics, CountsEachViewerOnceUntilItsResourceRecovers) {
  MetricRegistry metrics;
  LogStatistics statistics(metrics);
  pb::LogBatch batch;
  batch.set_sequence(1);
  for (const StreamId id : {7, 7, 8}) {
    pb::StreamRecord& record = *batch.add_records()->mutable_stream();
    record.set_stream_id(id);
    record.set_cause(pb::CAUSE_CAPACITY_DROP);
    record.set_resource("backbone");
  }
  statistics.HandleBatch(batch);
  statistics.ExpireViewers({"backbone"}, 24h);
  EXPECT_EQ(statistics.TakeSnapshot(1).changed_viewer_counts.at("backbone"), 2);
  statistics.ExpireViewers({}, 24h);
  EXPECT_TRUE(statistics.TakeSnapshot(1).changed_viewer_counts.empty());
}

TEST(ResourceHistory, CopiesTheLastTenMinutesInPagesBeforeItsOwnSamples) {
  const auto add_sample = [](ResourceHistory& history, int64_t time) {
    pb::HistoryPage page;
    page.set_end_time_s(time);
    page.add_series()->set_resource("backbone");
    page.mutable_series(0)->add_samples()->set_unix_time_s(time);
    history.AddPage(page);
  };
  ResourceHistory source;
  ResourceHistory copy;
  for (int64_t time = 1000; time <= 2000; time += 2) add_sample(source, time);
  add_sample(copy, 2000);
  pb::HistoryPage page;
  do {
    page = source.ReadPage(std::chrono::seconds(page.end_time_s()));
    copy.AddPage(page);
  } while (page.has_more());
  const auto samples = copy.GetSamples("backbone");
  EXPECT_EQ(samples.size(), kHistoryDuration / kSampleInterval);
  EXPECT_TRUE(std::ranges::is_sorted(samples, {}, &pb::ResourceSample::unix_time_s));
}

TEST(StatusMerge, SumsOnlySharesAndDropsSamplesThatAShardLacks) {
  json::value total;
  MergeShardReply(total, json::parse(R"({"availability": "up", "shard_count": 1, "limit_bps": 30,
      "demand_bps": 5, "loss_fraction": 1, "forecast_interval_s": 60, "forecast_bps": [1, 2],
      "history": {"2": {"shard_count": 1}, "4": {"shard_count": 1}}})"));
  MergeShardReply(total, json::parse(R"({"availability": "down", "shard_count": 1, "limit_bps": 10,
      "demand_bps": 5, "loss_fraction": 1, "forecast_interval_s": 60, "forecast_bps": [1, 2],
      "history": {"2": {"shard_count": 1}}})"));
  CompleteResourceDetail(total.as_object());
  EXPECT_EQ(total, json::parse(R"({"availability": "down", "shard_count": 2, "limit_bps": 40,
      "demand_bps": 10, "loss_fraction": 1, "forecast_interval_s": 60, "forecast_bps": [2, 4],
      "history": {"2": {"shard_count": 2}}, "demand_fraction": 0.25})"));
}

}  // namespace
}  // namespace wavelength
