#include "report/play_summarizer.h"

#include <gtest/gtest.h>

#include <boost/json.hpp>

namespace wavelength {
namespace {

namespace json = boost::json;

constexpr Duration kUnixOffset = 1'900'000'000s;

class PlaySummarizerTest : public testing::Test {
 protected:
  void AddRecord(const pb::LogRecord& record) {
    pb::LogBatch batch;
    batch.set_ledger_time_us(now.count());
    batch.set_unix_time_us((now + kUnixOffset).count());
    *batch.add_records() = record;
    summarizer.AddBatch(batch);
  }

  // The stream clock reads `clock` now. `splices` has pairs of a clock and a rendition.
  pb::LogRecord MakeStream(StreamId id, pb::ChangeCause cause,
                           pb::StreamState state = pb::STREAM_ADMITTED, Duration clock = 0s,
                           const std::vector<std::pair<Duration, int>>& splices = {{0s, 0}}) const {
    pb::LogRecord record;
    record.mutable_stream()->set_stream_id(id);
    record.mutable_stream()->set_cause(cause);
    pb::Reservation& reservation = *record.mutable_stream()->mutable_reservation();
    reservation.set_state(state);
    reservation.set_clock_origin_us((now - clock).count());
    *reservation.mutable_request() = MakeRequest();
    for (const auto& [time, rendition] : splices) {
      pb::Splice& splice = *reservation.add_splices();
      splice.set_time_us(time.count());
      splice.set_rendition(rendition);
    }
    return record;
  }

  pb::StreamRequest MakeRequest() const {
    pb::StreamRequest request;
    request.set_region(region);
    request.set_title_id(title);
    return request;
  }

  void AddPlay(StreamId id) { AddRecord(MakeStream(id, pb::CAUSE_PLAY)); }
  void AddStop(StreamId id) { AddRecord(MakeStream(id, pb::CAUSE_STOP, pb::STREAM_ENDED)); }

  void AddPlayback(StreamId id, Duration startup, uint32_t stall_count = 0, Duration stall = 0s) {
    pb::LogRecord record;
    record.mutable_playback()->set_stream_id(id);
    record.mutable_playback()->set_startup_us(startup.count());
    record.mutable_playback()->set_stall_count(stall_count);
    record.mutable_playback()->set_stall_us(stall.count());
    AddRecord(record);
  }

  void AddRefusal(const std::string& reason, uint32_t repeat_count = 0) {
    pb::LogRecord record;
    *record.mutable_refusal()->mutable_request() = MakeRequest();
    record.mutable_refusal()->set_reason(reason);
    record.mutable_refusal()->set_repeat_count(repeat_count);
    AddRecord(record);
  }

  json::value FinishReport() { return summarizer.FinishReport(now + kUnixOffset).DescribeGroups(); }

  PlaySummarizer summarizer;
  Duration now = 1000s;
  std::string region = "north";
  std::string title = "film";
};

TEST_F(PlaySummarizerTest, DividesThePlayedTimeAtEachSwitchAndOmitsStartupsAndPauses) {
  AddRecord(MakeStream(1, pb::CAUSE_PLAY, pb::STREAM_ADMITTED, -1s));
  now += 11s;
  AddRecord(MakeStream(1, pb::CAUSE_CAPACITY_DROP, pb::STREAM_ADMITTED, 10s, {{0s, 0}, {14s, 2}}));
  now += 10s;
  AddRecord(MakeStream(1, pb::CAUSE_PAUSE, pb::STREAM_PAUSED));
  now += 100s;
  AddRecord(MakeStream(1, pb::CAUSE_SEEK, pb::STREAM_ADMITTED, 500s, {{500s, 0}, {600s, 3}}));
  now += 10s;
  const json::value total = FinishReport().at("total");
  EXPECT_EQ(total.at("played_s_by_rendition"), json::parse("[24.0, 0.0, 6.0]"));
  EXPECT_EQ(total.at("top_rendition_share"), 0.8);
  EXPECT_EQ(total.at("downgraded_play_count"), 1);
}

TEST_F(PlaySummarizerTest, GroupsPlaysStallsAndRefusalsByRegionAndByTitle) {
  AddPlay(1);
  AddPlayback(1, 100ms);
  region = "south";
  AddPlay(2);
  AddRefusal("no_capacity", /*repeat_count=*/4);
  title = "news";
  AddPlay(3);
  AddPlayback(3, 2s, 1, 500ms);
  AddStop(3);
  now += 60s;
  AddPlayback(3, 0s, 2, 1s);
  region = "a viewer's text";
  AddRefusal("unknown_region");

  const json::value report = FinishReport();
  EXPECT_EQ(report.at_pointer("/total/refusals_by_reason"),
            json::parse(R"({"no_capacity": 5, "unknown_region": 1})"));
  const json::value& south = report.at_pointer("/regions/0");
  EXPECT_EQ(south.at("region"), "south");
  EXPECT_EQ(south.at("play_count"), 2);
  EXPECT_EQ(south.at("refusal_count"), 5);
  EXPECT_EQ(south.at("stalled_play_count"), 1);
  EXPECT_EQ(south.at("stall_count"), 3);
  EXPECT_EQ(south.at("stall_s"), 1.5);
  EXPECT_EQ(report.at_pointer("/regions/2/region"), "");
  EXPECT_EQ(report.at_pointer("/titles/0/title"), "film");
  EXPECT_EQ(report.at_pointer("/titles/0/startup_count"), 1);
  EXPECT_NEAR(report.at_pointer("/titles/1/startup_p50_ms").to_number<double>(), 2000, 20);
}

TEST_F(PlaySummarizerTest, CountsOnlyAdmissionsThatViewersReceivedInThePeriod) {
  AddRecord(MakeStream(1, pb::CAUSE_SEEK));
  AddPlayback(1, 1s, 1, 1s);
  pb::LogRecord snapshot = MakeStream(2, pb::CAUSE_PLAY);
  snapshot.set_is_snapshot(true);
  AddRecord(snapshot);
  AddPlay(3);
  AddRecord(MakeStream(3, pb::CAUSE_ROLLBACK, pb::STREAM_ENDED));
  AddRecord(MakeStream(4, pb::CAUSE_PLAY, pb::STREAM_QUEUED));
  AddRecord(MakeStream(4, pb::CAUSE_DEQUEUE));
  AddRecord(MakeStream(4, pb::CAUSE_ROLLBACK, pb::STREAM_QUEUED));
  AddRecord(MakeStream(4, pb::CAUSE_QUEUE_TIMEOUT, pb::STREAM_ENDED));
  const json::value total = FinishReport().at("total");
  EXPECT_EQ(total.at("play_count"), 0);
  EXPECT_EQ(total.at("queued_count"), 1);
  EXPECT_EQ(total.at("stall_count"), 0);
  EXPECT_TRUE(total.at("startup_p50_ms").is_null());
}

TEST_F(PlaySummarizerTest, CountsEachPlayOfARepeatedStreamId) {
  AddPlay(1);
  AddStop(1);
  AddPlay(1);
  now += 100s;
  AddPlayback(1, 1s);
  now += 100s;
  const json::value total = FinishReport().at("total");
  EXPECT_EQ(total.at("play_count"), 2);
  EXPECT_EQ(total.at("played_s"), 200.0);
}

TEST_F(PlaySummarizerTest, KeepsOnlyRecentPlaysAndEstimatesPercentilesWithinOnePercent) {
  for (int id = 1; id <= 10'000; ++id) {
    AddPlay(id);
    AddPlayback(id, 1ms * id);
    now += 1s;
    AddStop(id);
    ASSERT_LT(summarizer.open_play_count(), 100);
  }
  const json::value total = FinishReport().at("total");
  EXPECT_EQ(total.at("play_count"), 10'000);
  EXPECT_NEAR(total.at("startup_p50_ms").to_number<double>(), 5000, 50);
  EXPECT_NEAR(total.at("startup_p99_ms").to_number<double>(), 9900, 99);
}

TEST_F(PlaySummarizerTest, ListsOnlyRegionsThatALeaderHasAccepted) {
  AddRefusal("unknown_title");
  AddPlay(1);
  for (int index = 0; index < 2000; ++index) {
    region = "(all)" + std::string(index, ' ');
    AddRefusal("unknown_title");
  }
  region = "south";
  AddRefusal("node_unavailable");
  const json::value report = FinishReport();
  std::map<std::string, int64_t> refusal_counts;
  for (const json::value& row : report.at("regions").as_array())
    refusal_counts[std::string(row.at("region").as_string())] = row.at("refusal_count").as_int64();
  EXPECT_EQ(refusal_counts,
            (std::map<std::string, int64_t>{{"", 2000}, {"north", 1}, {"south", 1}}));
}

TEST_F(PlaySummarizerTest, BoundsTheRegionsThatRefusalsNameAndSurvivesHugeReports) {
  AddPlay(1);
  for (int index = 0; index < 2000; ++index) {
    region = std::to_string(index);
    AddRefusal("unknown_title");
    AddPlayback(1, Duration::max(), UINT32_MAX, Duration::max());
  }
  const json::value report = FinishReport();
  EXPECT_LE(report.at("regions").as_array().size(), 1001);
  EXPECT_EQ(report.at_pointer("/total/refusal_count"), 2000);
  EXPECT_GT(report.at_pointer("/total/stall_s").to_number<double>(), 0);
}

}  // namespace
}  // namespace wavelength
