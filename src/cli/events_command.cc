#include <ranges>
#include <set>
#include <thread>

#include "base/standard_streams.h"
#include "cli/audit_warnings.h"
#include "cli/cluster_options.h"
#include "cli/command.h"
#include "cli/operator_output.h"

namespace wavelength {
namespace {

namespace json = boost::json;

constexpr int kMaxPageSize = 1000;
constexpr Duration kFollowInterval = 250ms;

struct EventsOptions {
  ClusterOptions cluster;
  std::map<std::string, std::string> filters;  // By query parameter.
  int limit = 100;
  bool prints_all = false;
  bool follows = false;
  bool prints_json = false;
};

// Appends " key=value" for each field, or " key=old->new" where `previous` differs.
void AppendFields(const json::object& fields, const json::value* previous,
                  const std::string& prefix, std::string& line) {
  for (const auto& [key, value] : fields) {
    const json::value* old_value = previous ? previous->as_object().if_contains(key) : nullptr;
    const std::string name = prefix + std::string(key);
    if (value.is_object()) {
      AppendFields(value.get_object(), old_value, name + '.', line);
    } else if (old_value && *old_value != value) {
      line +=
          fmt::format(" {}={}->{}", name, FormatForTerminal(*old_value), FormatForTerminal(value));
    } else {
      line += fmt::format(" {}={}", name, FormatForTerminal(value));
    }
  }
}

std::string FormatEvent(const json::object& event) {
  json::object fields = event;
  for (const char* key : {"time", "type", "shard", "sequence", "index", "generation",
                          "title_version", "reservation", "previous_reservation"}) {
    fields.stable_erase(key);
  }
  std::string line =
      FormatForTerminal(event.at("time")) + ' ' + FormatForTerminal(event.at("type"));
  AppendFields(fields, nullptr, "", line);
  if (const json::value* reservation = event.if_contains("reservation")) {
    AppendFields(reservation->as_object(), event.if_contains("previous_reservation"), "", line);
  }
  return line;
}

void PrintEvents(const auto& events, bool prints_json) {
  for (const json::value& event : events) {
    fmt::print("{}\n", prints_json ? FormatJson(event) : FormatEvent(event.as_object()));
  }
}

Result<json::value> FetchPage(ClusterClient& client,
                              const std::map<std::string, std::string>& parameters) {
  std::vector<std::string> query;
  for (const auto& [name, value] : parameters) {
    if (!value.empty()) query.push_back(name + '=' + EncodeUrlComponent(value));
  }
  return client.FetchJson({.target = fmt::format("/v1/events?{}", fmt::join(query, "&"))});
}

Status RunEvents(const EventsOptions& options) {
  WL_ASSIGN_OR_RETURN(ClusterAccess access, ResolveClusterAccess(options.cluster));
  ClusterClient client(std::move(access));
  std::map<std::string, std::string> parameters = options.filters;
  std::set<std::string> warnings;
  if (!options.prints_all && !options.follows) {
    parameters["limit"] = std::to_string(options.limit);
    WL_ASSIGN_OR_RETURN(const json::value page, FetchPage(client, parameters));
    WarnOfMissingEvents(page, warnings);
    if (page.at("has_more").as_bool()) {
      PrintDiagnostic("These are the newest {} events; --all prints every one.\n", options.limit);
    }
    PrintEvents(std::views::reverse(page.at("events").as_array()), options.prints_json);
    return {};
  }

  parameters["limit"] = std::to_string(kMaxPageSize);
  parameters["order"] = "oldest";
  if (!options.prints_all && parameters["since"].empty()) parameters["since"] = "now";
  for (bool is_first_page = true;; is_first_page = false) {
    Result<json::value> result = FetchPage(client, parameters);
    if (options.follows && !is_first_page && !result &&
        result.error().code == ErrorCode::kUnavailable) {
      PrintDiagnostic("Retrying: {}\n", result.error().message);
      std::this_thread::sleep_for(kFollowInterval);
      continue;
    }
    WL_ASSIGN_OR_RETURN(const json::value page, std::move(result));
    WarnOfMissingEvents(page, warnings);
    PrintEvents(page.at("events").as_array(), options.prints_json);
    WL_RETURN_IF_ERROR(FlushStandardOutput());
    parameters["cursor"] = page.at("cursor").as_string();
    if (page.at("has_more").as_bool()) continue;
    if (!options.follows) return {};
    std::this_thread::sleep_for(kFollowInterval);
  }
}

CommandAction ConfigureEvents(CLI::App& command) {
  auto options = std::make_shared<EventsOptions>();
  AddClusterOptions(command, options->cluster);
  AddJsonFlag(command, options->prints_json);
  const auto add_filter = [&](const std::string& name, const char* description) {
    command.add_option("--" + name, options->filters[name], description);
  };
  add_filter("viewer", "Only events of this viewer reference");
  add_filter("stream", "Only events of this stream ID");
  add_filter("type", "Such as stream, refusal, playback, node, shared_link or operator");
  add_filter("since", "Earliest time, as 2030-01-31T20:15:00Z or in Unix seconds");
  add_filter("until", "Latest time, in the same forms");
  CLI::Option* limit = command.add_option("--limit", options->limit, "Number of newest events")
                           ->check(CLI::Range(1, kMaxPageSize))
                           ->capture_default_str();
  command.add_flag("--all", options->prints_all, "Print every matching event")->excludes(limit);
  command.add_flag("--follow", options->follows, "Keep printing new events")->excludes(limit);
  return [options] { return RunEvents(*options); };
}

const CommandRegistration kRegistration("events", "Print the audit record, one event a line",
                                        ConfigureEvents);

}  // namespace
}  // namespace wavelength
