#include <gmock/gmock.h>

#include <boost/json/array.hpp>

#include "base/file.h"
#include "testbed/summary/host_summary.h"
#include "testbed/summary/play_summary.h"
#include "testbed/summary/summary_text.h"

namespace wavelength {
namespace {

using ::testing::HasSubstr;

// `rows` are those of a history file, sorted by viewer.
boost::json::value Summarize(const std::string& rows,
                             ValueInterval<Duration> interval = {0s, 10s}) {
  const ViewerHistory history{"viewers-0",
                              ParseViewerEvents(std::string(kViewerEventHeader) + rows).value()};
  return SummarizePlays({&history, 1}, interval, 10s);
}

double GetNumber(const boost::json::value& summary, std::string_view pointer) {
  return summary.at_pointer(pointer).to_number<double>();
}

const std::string kCompletePlay =
    "1002000,1,0,requested,2000,0,region-1\n"
    "1042000,1,0,call_connected,42000,0,\n"
    "1080000,1,a,admitted,80000,0,\n"
    "1090000,1,a,first_byte,90000,1,\n"
    "1110000,1,a,connected,0,0,relay-4\n"
    "1150000,1,a,started,150000,0,\n"
    "4500000,1,a,ended,0,0,stop\n";

TEST(PlaySummaryTest, DividesAPlayIntoItsPhases) {
  const boost::json::value summary = Summarize(kCompletePlay);
  std::vector<double> medians;
  for (const auto& row : summary.at("play_phases").as_array())
    medians.push_back(GetNumber(row, "/p50_ms"));
  EXPECT_EQ(medians, (std::vector<double>{2, 40, 38, 10, 20, 40, 80, 30, 150}));
  EXPECT_EQ(GetNumber(summary, "/plays/redirected_share"), 1);
  EXPECT_EQ(summary.at_pointer("/plays_by_region/0/region"), "region-1");
  EXPECT_EQ(summary.at_pointer("/slowest_relays/0/name"), "relay-4");
}

TEST(PlaySummaryTest, AnIntervalKeepsTheViewersThatStartedBeforeIt) {
  const boost::json::value summary = Summarize(kCompletePlay, {3s, 5s});
  EXPECT_EQ(GetNumber(summary, "/plays/viewer_count"), 0);
  EXPECT_EQ(GetNumber(summary, "/timeline/0/playing"), 1);
  EXPECT_EQ(GetNumber(summary, "/timeline/1/playing"), 0);
}

TEST(PlaySummaryTest, AWaitCountsFromTheFirstRefusedRequest) {
  const boost::json::value summary = Summarize(
      "0,1,0,requested,0,0,region-0\n"
      "100000,1,0,refused,100000,0,overloaded\n"
      "2000000,1,0,requested,0,1,region-0\n"
      "2100000,1,a,admitted,100000,0,\n"
      "2200000,1,a,started,200000,0,\n");
  EXPECT_EQ(GetNumber(summary, "/plays/viewer_count"), 1);
  EXPECT_EQ(GetNumber(summary, "/plays/played_viewer_count"), 1);
  EXPECT_EQ(GetNumber(summary, "/plays/refused_viewer_count"), 0);
  EXPECT_EQ(GetNumber(summary, "/plays/retry_count"), 1);
  EXPECT_EQ(GetNumber(summary, "/plays/wait_max_ms"), 2200);
}

TEST(PlaySummaryTest, AnUnansweredPlayNeverPlaysUnlessTheRunEndedFirst) {
  const boost::json::value summary = Summarize(kCompletePlay +
                                               "1000000,2,0,requested,0,0,region-0\n"
                                               "9900000,3,0,requested,0,0,region-0\n");
  EXPECT_EQ(GetNumber(summary, "/plays/unanswered_count"), 1);
  EXPECT_EQ(GetNumber(summary, "/plays/wait_p50_ms"), 150);
  EXPECT_TRUE(summary.at_pointer("/plays/wait_p90_ms").is_null());
  EXPECT_THAT(FormatSummaryTables(summary.as_object()), HasSubstr("never"));
}

TEST(PlaySummaryTest, ReadsAHistoryWithoutRequestEvents) {
  const boost::json::value summary = Summarize(
      "1010000,1,a,queued,10000,5000000,\n"
      "2000000,1,a,admitted,1000000,0,\n"
      "2200000,1,a,started,200000,0,\n"
      "3000000,2,0,refused,2000000,0,no_reply\n");
  EXPECT_EQ(GetNumber(summary, "/plays/viewer_count"), 2);
  EXPECT_EQ(GetNumber(summary, "/plays/wait_p50_ms"), 1200);
  EXPECT_EQ(GetNumber(summary, "/plays/unanswered_count"), 1);
}

TEST(PlaySummaryTest, NamesALateLoadProcess) {
  EXPECT_TRUE(Summarize("1000000,-1,0,load_lateness,20000,0,\n")
                  .at("late_load_processes")
                  .as_array()
                  .empty());
  const boost::json::value summary = Summarize("3000000,-1,0,load_lateness,900000,0,\n");
  EXPECT_EQ(summary.at_pointer("/late_load_processes/0/name"), "viewers-0");
  EXPECT_EQ(GetNumber(summary, "/late_load_processes/0/max_lateness_ms"), 900);
}

// A host with two cores, of which the relay's workers take `run_cores`.
std::string FormatSamples(double run_cores) {
  std::string text;
  for (const int64_t time_us : {0, 2'000'000, 4'000'000}) {
    const auto run_us = static_cast<int64_t>(run_cores * time_us);
    text += FormatHostSample(
        {.unix_time = 100s + Duration(time_us),
         .cpu_us = {{"user", run_us}, {"steal", time_us / 2}, {"idle", time_us * 3 / 2 - run_us}},
         .run_us = {{"relay/worker", run_us}},
         .wait_us = {{"relay/worker", time_us / 10}},
         .sent_bytes = {{"relay", time_us}}});
  }
  return text;
}

TEST(HostSummaryTest, SumsRolesAndListsTheBusiestHostFirst) {
  const TemporaryDirectory directory = TemporaryDirectory::Create().value();
  const std::vector files = {directory.path() / "a.jsonl", directory.path() / "b.jsonl"};
  WriteFileAtomically(files[0], FormatSamples(0.25)).value();
  WriteFileAtomically(files[1], FormatSamples(1)).value();
  const boost::json::value summary = SummarizeHosts(ReadHostHistories(files).value(), {102s, 104s});
  EXPECT_EQ(GetNumber(summary, "/usage_by_thread/0/run_cores"), 1.25);
  EXPECT_EQ(GetNumber(summary, "/usage_by_thread/0/wait_cores"), 0.2);
  EXPECT_EQ(GetNumber(summary, "/traffic_by_role/0/sent_mbps"), 16);
  EXPECT_EQ(GetNumber(summary, "/usage_by_host_roles/0/steal_share_p50"), 0.25);
  EXPECT_EQ(summary.at_pointer("/usage_by_host/0/host"), "b");

  WriteFileAtomically(files[0], "{}\n").value();
  EXPECT_THAT(ReadHostHistories(files).error().message, HasSubstr("a.jsonl: line 1"));
}

}  // namespace
}  // namespace wavelength
