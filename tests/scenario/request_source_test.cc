#include "scenario/request_source.h"

#include <gmock/gmock.h>

#include <map>
#include <set>

#include "base/file.h"
#include "scenario/play_retry.h"

namespace wavelength {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using enum ViewerAction;
using RequestList = std::vector<ViewerRequest>;

const std::string kHeader = "time_s,viewer,action,title,region,client_buffer_bytes,position\n";

Result<RequestList> ReadAllRequests(const Scenario& scenario) {
  WL_ASSIGN_OR_RETURN(const auto source, OpenRequestSource(scenario));
  RequestList requests;
  while (const auto request = source->ReadNext()) requests.push_back(*request);
  return requests;
}

Result<RequestList> ParseRequestsText(std::string_view text) {
  const TemporaryDirectory directory = TemporaryDirectory::Create().value();
  const Scenario scenario{.byte_scale = 0.25, .requests_file = directory.path() / "requests.csv"};
  WriteFileAtomically(scenario.requests_file, text, {.sync = false}).value();
  return ReadAllRequests(scenario);
}

RequestList GenerateRequests(std::string_view scenario_text) {
  return ReadAllRequests(ParseScenario(scenario_text, {}).value()).value();
}

double CountPlays(const RequestList& requests, auto predicate) {
  return std::ranges::count_if(
      requests, [&](const auto& request) { return request.action == kPlay && predicate(request); });
}

TEST(RequestsFileTest, ScalesBuffersAndDropsRowsAfterTheEnd) {
  EXPECT_THAT(
      ParseRequestsText(kHeader +
                        "0.5,7,play,title-3,region-0,4194304,\n2,7,seek,,,,0.25\n61,7,stop,,,,\n")
          .value(),
      ElementsAre(ViewerRequest{500ms, 7, kPlay, 0, 0s, 3, 0, 1_MiB},
                  ViewerRequest{2s, 7, kSeek, 0.25}));
}

TEST(RequestsFileTest, AcceptsASpreadsheetExport) {
  EXPECT_EQ(ParseRequestsText("\xEF\xBB\xBFRequests\r\nTime_s;Viewer;Action;Title;Region;Client_"
                              "buffer_bytes;Position\r\n"
                              "0,5;7;PLAY;Title-3;Region-0;4096;0,1\r\n;;;;;;\r\n")
                .value(),
            ParseRequestsText(kHeader + "0.5,7,play,title-3,region-0,4096,0.1\n").value());
}

TEST(RequestsFileTest, ErrorsNameTheColumnAndValue) {
  const std::vector<std::pair<std::string, std::string_view>> cases = {
      {"1,1,jump,,,,", R"("action": "jump")"},
      {"1,1,play,title-20,region-0,4096,", R"("title": "title-20")"},
      {"1,1,play,title-0,region-1,4096,", R"("region": "region-1")"},
      {"1,1,play,title-0,region-0,-5,", R"("client_buffer_bytes": "-5")"},
      {"1,1,seek,,,,1.5", R"("position": "1.5")"},
      {"1,x,stop,,,,", R"("viewer": "x")"},
      {"2,1,stop,,,,\n1,1,stop,,,,", "sort the rows by time"},
  };
  for (const auto& [rows, expected] : cases) {
    EXPECT_THAT(ParseRequestsText(kHeader + rows).error().message, HasSubstr(expected));
  }
}

TEST(RequestGeneratorTest, DependsOnlyOnTheSeed) {
  const RequestList requests = GenerateRequests("load.plays_per_second = 10");
  EXPECT_EQ(requests, GenerateRequests("load.plays_per_second = 10"));
  EXPECT_NE(requests, GenerateRequests("seed = 2\nload.plays_per_second = 10"));
}

TEST(RequestGeneratorTest, EachViewerFollowsAValidSequenceInTimeOrder) {
  const RequestList requests = GenerateRequests(R"(duration_s = 600
      load = {plays_per_second = 5, pauses_per_hour = 60, seeks_per_hour = 60, mean_watch_s = 100})");
  EXPECT_TRUE(std::ranges::is_sorted(requests, {}, &ViewerRequest::time));
  std::map<int64_t, ViewerAction> last_actions;
  std::map<ViewerAction, int> action_counts;
  for (const ViewerRequest& request : requests) {
    const auto [last, is_first] = last_actions.try_emplace(request.viewer, kPlay);
    ASSERT_EQ(request.action == kPlay, is_first);
    ASSERT_TRUE(last->second != kStop && last->second != kVanish);
    ASSERT_TRUE(request.action != kResume || last->second == kPause);
    last->second = request.action;
    ++action_counts[request.action];
  }
  EXPECT_EQ(action_counts.size(), 6);
  EXPECT_NEAR(action_counts[kPlay], 3000, 200);
}

TEST(RequestGeneratorTest, FollowsTheConfiguredDistributions) {
  const RequestList requests = GenerateRequests(R"(topology.region_count = 2
      [load]
      initial_viewer_count = 10000
      title_zipf_exponent = 1
      region_weights = [3, 1]
      client_buffers = ["1 MiB", "4 MiB"]
      client_buffer_weights = [1, 9])");
  EXPECT_EQ(CountPlays(requests, [](const auto& play) { return play.time < 5s; }), 5000);
  // The 20th harmonic number is 3.6.
  EXPECT_NEAR(CountPlays(requests, [](const auto& play) { return play.title_index == 0; }),
              10000 / 3.6, 200);
  EXPECT_NEAR(CountPlays(requests, [](const auto& play) { return play.region_index == 0; }), 7500,
              200);
  EXPECT_NEAR(CountPlays(requests, [](const auto& play) { return play.buffer_size == 1_MiB; }),
              1000, 150);
  EXPECT_NEAR(CountPlays(requests, [](const auto& play) { return play.position > 0; }), 3000, 200);
}

TEST(RequestGeneratorTest, ShapesArrivalsAndAddsPremieres) {
  const RequestList requests = GenerateRequests(R"([load]
      plays_per_second = 200
      arrival_shape = [0, 1]
      title_zipf_exponent = 10
      premiere = [{at_s = 30, title_index = 19, request_fraction = 0.5}])");
  EXPECT_NEAR(CountPlays(requests, [](const auto& play) { return play.time < 30s; }), 1500, 150);
  EXPECT_NEAR(CountPlays(requests, [](const auto& play) { return play.title_index == 19; }), 2250,
              200);
}

TEST(RequestGeneratorTest, PausesAndResumesViewersTogether) {
  const RequestList requests = GenerateRequests(R"([load]
      initial_viewer_count = 2000
      mass_event = [{at_s = 20, action = "pause", viewer_fraction = 0.5, pause_s = 5}])");
  const auto is_mass_resume = [](const auto& request) {
    return request.action == kResume && request.time == 25s;
  };
  EXPECT_NEAR(std::ranges::count_if(requests, is_mass_resume), 1000, 100);
}

TEST(RequestGeneratorTest, MergesBurstsWithTheOtherArrivals) {
  const RequestList requests = GenerateRequests(R"(
      [load]
      initial_viewer_count = 10
      burst = [{ at_s = 5.5, play_count = 100, spread_s = 0.25 }, { at_s = 20, play_count = 7 }])");
  EXPECT_TRUE(std::ranges::is_sorted(requests, {}, &ViewerRequest::time));
  EXPECT_EQ(CountPlays(requests, [](const auto&) { return true; }), 117);
  EXPECT_EQ(CountPlays(requests, [](const auto& play) { return play.time / 250ms == 22; }), 100);
}

TEST(RequestGeneratorTest, AFormattedFileHasTheSameRequests) {
  const Scenario scenario = ParseScenario(R"(
      byte_scale = 0.25
      [load]
      plays_per_second = 5
      seeks_per_hour = 600
      pauses_per_hour = 600
      mean_watch_s = 10)",
                                          {})
                                .value();
  const std::string text = FormatRequestsFile(*OpenRequestSource(scenario).value(), 0.25);
  EXPECT_EQ(ParseRequestsText(text).value(), ReadAllRequests(scenario).value());
}

TEST(PlayRetryTest, HonorsRetryAfterWithJitterUntilTheLimit) {
  const Scenario scenario{.max_play_retry_count = 2};
  std::set<Duration> delays;
  for (int viewer = 0; viewer < 100; ++viewer)
    delays.insert(ChoosePlayRetryDelay(scenario, viewer, 1, {.retry_after = 5s}).value());
  EXPECT_GE(*delays.begin(), 5s);
  EXPECT_GT(*delays.rbegin() - *delays.begin(), 4s);
  EXPECT_GE(ChoosePlayRetryDelay(scenario, 0, 0, {}), 1s);
  EXPECT_EQ(ChoosePlayRetryDelay(scenario, 0, 2, {}), std::nullopt);
}

}  // namespace
}  // namespace wavelength
