// The commands that record an operator's setting in the log: drain, cap, close, pin, takedown and
// revoke.
#include <thread>

#include "base/standard_streams.h"
#include "base/unit_text.h"
#include "cli/cluster_options.h"
#include "cli/command.h"
#include "protocol/header_names.h"
#include "protocol/json_reader.h"
#include "protocol/json_text.h"

namespace wavelength {
namespace {

namespace json = boost::json;

constexpr Duration kDrainPollInterval = 250ms;
// The shards answer in turn, and each can wait for a takeover and for its nodes.
constexpr Duration kCommandTimeout = 1min;

struct SettingOptions {
  ClusterOptions cluster;
  std::string kind;
  std::string target;
  bool undoes = false;
  bool prints_json = false;
  bool is_stream = false;       // takedown only.
  std::string rate;             // cap only.
  double timeout_seconds = 0;   // drain only; 0 does not wait.
  bool is_for_restart = false;  // drain only.
  bool is_stopped = false;      // drain only.
};

// What still depends on the drained node; empty if nothing does. Fails unless every shard's leader
// has answered.
Result<std::string> DescribeRemainingWork(ClusterClient& client, const SettingOptions& options) {
  const std::string& name = options.target;
  WL_ASSIGN_OR_RETURN(const json::value status,
                      client.FetchJson({.target = "/v1/resources?catalog=1"}));
  const auto is_available = [](const json::value& shard) {
    return shard.at("available").as_bool();
  };
  if (!status.at("unreachable_shards").as_array().empty() ||
      !std::ranges::all_of(status.at("shards").as_array(), is_available)) {
    return MakeError(ErrorCode::kUnavailable, "a shard has no leader");
  }
  for (const json::value& node : status.at("nodes").as_array()) {
    const int64_t count = node.at("stream_count").as_int64();
    if (node.at("name").as_string() != name) continue;
    if (count > 0) return fmt::format("{} has {} streams", name, count);
    if (const auto* fill_count = node.as_object().if_contains("cache_fill_count");
        fill_count && *fill_count != 0) {
      return fmt::format("{} has {} cache fills", name, fill_count->as_int64());
    }
    // Their manifests name other relays, which most players use during a restart.
    if (const auto* player_count = node.as_object().if_contains("redirected_player_count");
        player_count && *player_count != 0 && !options.is_for_restart) {
      return fmt::format("{} redirects {} HLS or DASH players", name, player_count->as_int64());
    }
  }
  if (options.is_for_restart) return std::string();
  // Absent for a relay.
  std::error_code ignored;
  const json::value* count =
      status.find_pointer("/catalog/dependent_titles_by_origin/" + name, ignored);
  if (!count) return std::string();
  if (*count != 0) {
    return fmt::format("{} has {} titles that lack copies on the other origins", name,
                       count->as_int64());
  }
  const json::value* missing_count = status.find_pointer("/catalog/missing_origin_count", ignored);
  if (missing_count && *missing_count != 0) {
    PrintDiagnostic(
        "warning: without {}, each title has {} fewer copies than catalog.replica_count; "
        "add origins before you remove it\n",
        name, missing_count->as_int64());
  }
  return std::string();
}

Status WaitUntilDrained(ClusterClient& client, const SettingOptions& options) {
  const Instant deadline = ReadClock() + FromSeconds(options.timeout_seconds);
  for (std::string last_progress;; std::this_thread::sleep_for(kDrainPollInterval)) {
    const Result<std::string> work = DescribeRemainingWork(client, options);
    if (work && work->empty()) return {};
    const std::string progress = work ? *work : work.error().message;
    if (ReadClock() >= deadline) {
      return MakeError(ErrorCode::kTimeout, "{} after {} s; the drain continues until --undo",
                       progress, options.timeout_seconds);
    }
    if (std::exchange(last_progress, progress) != progress) PrintDiagnostic("{}\n", progress);
  }
}

HttpRequest MakeRequest(const SettingOptions& options, const json::object& setting) {
  const std::string target = EncodeUrlComponent(options.target);
  if (options.is_stream) return {"POST", fmt::format("/v1/streams/{}/takedown", target)};
  const std::string path = fmt::format("/v1/settings/{}/{}", options.kind, target);
  return options.undoes ? HttpRequest{"DELETE", path} : MakeJsonRequest("PUT", path, setting);
}

Status SendSetting(ClusterClient& client, const SettingOptions& options,
                   const json::object& setting) {
  const Result<HttpResponse> response =
      client.Send(MakeRequest(options, setting), {.timeout = kCommandTimeout});
  if (response && response->headers.Get(kUnknownTargetHeader) == "1") {
    PrintDiagnostic("warning: no relay or origin has registered as {}; check the name\n",
                    options.target);
  }
  Status status = response ? CheckHttpStatus(*response) : response.error();
  if (status || (response && response->status < 500)) return status;
  const bool states_outcome = response && JsonReader(response->body).GetString("outcome");
  return MakeError(status.error().code, "{}{}; repeat the command", status.error().message,
                   states_outcome ? "" : "; the outcome is unknown");
}

Status RunSetting(const SettingOptions& options) {
  json::object setting{
      {"kind", options.kind}, {"target", options.target}, {"enabled", !options.undoes}};
  if (options.kind == "cap" && !options.undoes) {
    if (options.rate.empty()) return MakeInvalidArgument("RATE or --undo is required");
    WL_ASSIGN_OR_RETURN(const Rate rate, ParseRate(options.rate));
    setting["rate_bps"] = rate.count();
  }
  if (options.is_stopped) setting["stopped"] = true;
  WL_ASSIGN_OR_RETURN(ClusterAccess access, ResolveClusterAccess(options.cluster));
  ClusterClient client(std::move(access));
  WL_RETURN_IF_ERROR(SendSetting(client, options, setting));
  const bool waits = !options.undoes && options.timeout_seconds > 0;
  if (waits) WL_RETURN_IF_ERROR(WaitUntilDrained(client, options));
  if (options.prints_json) {
    fmt::print("{}\n", FormatJson(setting));
  } else {
    fmt::print("{}: {} {}{}\n", options.undoes ? "Undone" : "Recorded", options.kind,
               options.target, waits ? "; the node has no streams" : "");
  }
  return {};
}

std::shared_ptr<SettingOptions> AddSettingOptions(CLI::App& command, const char* target_name,
                                                  const char* target_description) {
  auto options = std::make_shared<SettingOptions>();
  options->kind = command.get_name();
  command.add_option(target_name, options->target, target_description)->required();
  command.add_flag("--undo", options->undoes, "Remove the setting");
  AddClusterOptions(command, options->cluster);
  AddJsonFlag(command, options->prints_json);
  return options;
}

CommandAction MakeSettingAction(std::shared_ptr<SettingOptions> options) {
  return [options] { return RunSetting(*options); };
}

CommandAction ConfigureDrain(CLI::App& command) {
  const auto options = AddSettingOptions(command, "NODE", "A relay or an origin");
  command.add_option("--timeout", options->timeout_seconds, "Seconds to wait; 0 returns at once")
      ->check(CLI::Range(0.0, 86'400.0))
      ->default_val(600);
  command.add_flag("--for-restart", options->is_for_restart,
                   "Do not wait until an origin's titles are copied: it returns with its disk");
  command
      .add_flag("--stopped", options->is_stopped,
                "Declare that a silent relay has stopped, so that `takedown` and `revoke` omit it")
      ->excludes("--undo");
  return MakeSettingAction(options);
}

CommandAction ConfigureCap(CLI::App& command) {
  const auto options = AddSettingOptions(command, "LINK", "Such as origin-1/egress");
  command.add_option("RATE", options->rate, "Such as 6Gb/s");
  return MakeSettingAction(options);
}

CommandAction ConfigureClose(CLI::App& command) {
  return MakeSettingAction(AddSettingOptions(command, "REGION", "The region's name"));
}

CommandAction ConfigurePin(CLI::App& command) {
  return MakeSettingAction(AddSettingOptions(command, "TITLE", "The title's ID"));
}

CommandAction ConfigureTakedown(CLI::App& command) {
  const auto options =
      AddSettingOptions(command, "TARGET", "The title's ID, or with --stream the stream's");
  command.add_flag("--stream", options->is_stream, "End one stream, named as in `events`")
      ->excludes("--undo");
  return MakeSettingAction(options);
}

CommandAction ConfigureRevoke(CLI::App& command) {
  return MakeSettingAction(AddSettingOptions(command, "NODE", "A relay or an origin"));
}

const CommandRegistration kRevoke("revoke", "Disconnect a relay or an origin, and refuse its keys",
                                  ConfigureRevoke);
const CommandRegistration kTakedown("takedown",
                                    "End every stream of a title and refuse it, or end one stream",
                                    ConfigureTakedown);
const CommandRegistration kDrain(
    "drain", "Move a node's streams and titles to others, and wait until none needs it",
    ConfigureDrain);
const CommandRegistration kCap("cap", "Limit the rate that streams may reserve on a link",
                               ConfigureCap);
const CommandRegistration kClose("close", "Stop admitting new streams in a region", ConfigureClose);
const CommandRegistration kPin("pin", "Preload a title on the relays and keep it there",
                               ConfigurePin);

}  // namespace
}  // namespace wavelength
