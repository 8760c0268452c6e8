#include <google/protobuf/io/zero_copy_stream_impl_lite.h>
#include <google/protobuf/util/delimited_message_util.h>

#include <future>
#include <mutex>

#include "base/number_text.h"
#include "base/parallel_for.h"
#include "base/quoted_text.h"
#include "cli/audit_warnings.h"
#include "cli/cluster_options.h"
#include "cli/command.h"
#include "cli/operator_output.h"
#include "protocol/time_text.h"
#include "report/play_summarizer.h"
#include "testbed/summary/summary_text.h"

namespace wavelength {
namespace {

namespace json = boost::json;
namespace protobuf = google::protobuf;

struct ReportOptions {
  ClusterOptions cluster;
  std::string since;
  std::string until = "0s";
  size_t title_count = 20;
  bool prints_json = false;
};

// Accepts what ParseUnixTime does, and an age such as "12h".
Result<Duration> ParseTimeOption(std::string_view name, const std::string& text, Duration now) {
  if (const std::optional<Duration> time = ParseUnixTime(text)) return *time;
  for (const auto& [suffix, unit] :
       {std::pair<char, Duration>('s', 1s), {'m', 1min}, {'h', 1h}, {'d', 24h}}) {
    if (!text.ends_with(suffix)) continue;
    const auto count = ParseNumber<uint32_t>(text.substr(0, text.size() - 1));
    if (count && *count <= now / unit) return now - unit * *count;
  }
  return MakeInvalidArgument(
      "--{} must be an age like 12h, a time like 2030-01-31T20:15:00Z or Unix seconds, not {}",
      name, QuoteText(text));
}

Result<std::vector<pb::LogBatch*>> ParseLogPage(const std::string& page, protobuf::Arena& arena) {
  std::vector<pb::LogBatch*> batches;
  protobuf::io::ArrayInputStream input(page.data(), static_cast<int>(page.size()));
  while (input.ByteCount() < std::ssize(page)) {
    batches.push_back(protobuf::Arena::CreateMessage<pb::LogBatch>(&arena));
    if (!protobuf::util::ParseDelimitedFromZeroCopyStream(batches.back(), &input, nullptr)) {
      return MakeError(ErrorCode::kDataLoss, "GET /v1/log returned an invalid batch");
    }
  }
  return batches;
}

// `period` is the query of the times. The controller reads each page while this sums the previous.
Status SummarizeShard(ClusterClient& client, size_t shard, const std::string& period,
                      PlaySummarizer& summarizer) {
  const auto request_page = [&](uint64_t last_sequence) {
    return std::async(std::launch::async, [&, last_sequence] {
      return client.FetchBody(
          {.target = fmt::format("/v1/log?shard={}&after={}&{}", shard, last_sequence, period)});
    });
  };
  for (auto next_page = request_page(0);;) {
    WL_ASSIGN_OR_RETURN(const std::string page, next_page.get());
    protobuf::Arena arena;
    WL_ASSIGN_OR_RETURN(const std::vector<pb::LogBatch*> batches, ParseLogPage(page, arena));
    if (batches.empty()) return {};
    next_page = request_page(batches.back()->sequence());
    for (const pb::LogBatch* batch : batches) summarizer.AddBatch(*batch);
  }
}

json::object MakeTableRow(const char* key, const json::value& name, const json::value& figures) {
  const auto get_figure = [&](const char* figure_key, double scale = 0) -> json::value {
    const json::value& value = figures.at(figure_key);
    if (value.is_null()) return "-";
    if (scale == 0) return value;
    return json::string(fmt::format("{:.1f}", value.to_number<double>() * scale));
  };
  return {{key, name == "" ? "(unknown)" : FormatForTerminal(name)},
          {"plays", get_figure("play_count")},
          {"queued", get_figure("queued_count")},
          {"refusals", get_figure("refusal_count")},
          {"startup_p50_ms", get_figure("startup_p50_ms")},
          {"startup_p99_ms", get_figure("startup_p99_ms")},
          {"stalled_plays", get_figure("stalled_play_count")},
          {"stall_s", get_figure("stall_s", 1)},
          {"played_h", get_figure("played_s", 1.0 / 3600)},
          {"top_rendition_%", get_figure("top_rendition_share", 100)}};
}

void PrintReport(const json::object& report, size_t title_count) {
  fmt::print("Plays from {} to {}\n", FormatForTerminal(report.at("since")),
             FormatForTerminal(report.at("until")));
  const auto print_table = [](const std::vector<json::value>& rows) {
    if (!rows.empty()) fmt::print("\n{}", FormatTable(rows, /*name_column_count=*/1));
  };
  std::vector<json::value> regions{MakeTableRow("region", "(all)", report.at("total"))};
  for (const json::value& region : report.at("regions").as_array()) {
    regions.emplace_back(MakeTableRow("region", region.at("region"), region));
  }
  print_table(regions);

  std::vector<json::value> reasons;
  for (const auto& [reason, count] : report.at("total").at("refusals_by_reason").as_object()) {
    reasons.emplace_back(json::object{{"reason", reason}, {"refusals", count}});
  }
  print_table(reasons);

  std::vector<json::value> titles;
  const json::array& all_titles = report.at("titles").as_array();
  for (size_t index = 0; index < std::min(title_count, all_titles.size()); ++index) {
    titles.emplace_back(MakeTableRow("title", all_titles[index].at("title"), all_titles[index]));
  }
  print_table(titles);
  if (all_titles.size() > title_count) {
    fmt::print("  These are {} of {} titles; --json has every one.\n", title_count,
               all_titles.size());
  }
}

Status RunReport(const ReportOptions& options) {
  const Duration now = ReadUnixTime();
  WL_ASSIGN_OR_RETURN(const Duration since, ParseTimeOption("since", options.since, now));
  WL_ASSIGN_OR_RETURN(Duration until, ParseTimeOption("until", options.until, now));
  until = std::min(until, now);
  if (since < 0s || since > until) {
    return MakeInvalidArgument("--since is {}, which is before 1970 or after the period's end, {}",
                               QuoteText(options.since), FormatUnixTime(until));
  }
  WL_ASSIGN_OR_RETURN(ClusterAccess access, ResolveClusterAccess(options.cluster));
  ClusterClient client(std::move(access));
  const std::string period =
      fmt::format("since={}&until={}", FormatUnixTime(since), FormatUnixTime(until));
  WL_ASSIGN_OR_RETURN(const json::value page,
                      client.FetchJson({.target = "/v1/events?limit=1&" + period}));
  if (!page.as_object().contains("shard_count")) {
    return MakeError(ErrorCode::kUnavailable, "report needs controllers of release 0.4.0 or later");
  }
  std::set<std::string> warnings;
  WarnOfMissingEvents(page, warnings);

  PlayReport totals;
  std::mutex mutex;
  const auto add_shard = [&](size_t shard) -> Status {
    if (std::ranges::count(page.at("unreachable_shards").as_array(), json::value(shard)) > 0)
      return {};
    PlaySummarizer summarizer;
    WL_RETURN_IF_ERROR(SummarizeShard(client, shard, period, summarizer));
    const std::lock_guard lock(mutex);
    totals.AddReport(summarizer.FinishReport(until));
    return {};
  };
  const auto shard_count = page.at("shard_count").to_number<size_t>();
  WL_RETURN_IF_ERROR(TryRunInParallel(shard_count, shard_count, add_shard));

  json::object report{{"since", FormatUnixTime(since)}, {"until", FormatUnixTime(until)}};
  for (const char* key : {"unreachable_shards", "missing_batches"}) report[key] = page.at(key);
  for (auto& group : totals.DescribeGroups()) report[group.key()] = std::move(group.value());
  if (options.prints_json) {
    fmt::print("{}\n", FormatJson(json::value(std::move(report))));
  } else {
    PrintReport(report, options.title_count);
  }
  return {};
}

CommandAction ConfigureReport(CLI::App& command) {
  auto options = std::make_shared<ReportOptions>();
  AddClusterOptions(command, options->cluster);
  AddJsonFlag(command, options->prints_json);
  command
      .add_option("--since", options->since,
                  "The period's start: an age like 12h, 2030-01-31T20:15:00Z, or Unix seconds")
      ->required();
  command.add_option("--until", options->until, "Its end, in the same forms (default: now)");
  command.add_option("--title-count", options->title_count, "Titles in the table, by their plays")
      ->check(CLI::Range(0, 1'000'000))
      ->capture_default_str();
  return [options] { return RunReport(*options); };
}

const CommandRegistration kRegistration(
    "report", "Summarize the plays, refusals, startups, stalls and quality of a period",
    ConfigureReport);

}  // namespace
}  // namespace wavelength
