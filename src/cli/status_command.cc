#include <map>
#include <span>

#include "base/unit_text.h"
#include "cli/cluster_options.h"
#include "cli/command.h"
#include "cli/operator_output.h"

namespace wavelength {
namespace {

namespace json = boost::json;

struct StatusOptions {
  ClusterOptions cluster;
  int viewer_limit = 10;
  bool prints_json = false;
};

// A field that does not apply to `object` is absent.
std::string FormatField(const json::value& object, std::string_view key) {
  const json::value* value = object.as_object().if_contains(key);
  if (!value) return "-";
  if (key.ends_with("_bps")) return FormatRate(Rate(value->to_number<int64_t>()));
  if (key.ends_with("_bytes")) return FormatBytes(Bytes(value->to_number<int64_t>()));
  if (key.ends_with("_fraction")) return fmt::format("{:.0f}%", 100 * value->to_number<double>());
  return FormatForTerminal(*value);
}

std::span<const json::value> GetList(const json::value& status, std::string_view key) {
  const json::value* list = status.as_object().if_contains(key);
  return list ? list->as_array() : std::span<const json::value>();
}

void PrintResources(const json::value& status) {
  constexpr std::string_view kRow = "{:<22} {:<11} {:>7} {:>12} {:>12} {:>12} {:>12} {:>7}\n";
  fmt::print(kRow, "RESOURCE", "STATE", "STREAMS", "USED", "RESERVED", "MEASURED", "LIMIT",
             "DEMAND");
  for (const json::value& resource : GetList(status, "resources")) {
    const std::string unit = resource.as_object().contains("limit_bps") ? "_bps" : "_bytes";
    const json::value* link = resource.as_object().if_contains("shared_link");
    const bool has_limit = !link || link->at("has_known_limit").as_bool();
    const bool has_demand = has_limit && resource.at("availability") != "down";
    const auto field = std::bind_front(FormatField, std::cref(resource));
    fmt::print(kRow, field("name"), field("availability"), field("stream_count"),
               field("used" + unit), field("reserved" + unit), field("measured" + unit),
               has_limit ? field("limit" + unit) : "unknown",
               has_demand ? field("demand_fraction") : "-");
  }
}

void PrintRegions(const json::value& status) {
  for (const json::value& region : GetList(status, "regions")) {
    const auto field = std::bind_front(FormatField, std::cref(region));
    fmt::print("Region {}: {} of {} relays up, {} streams ({} unprotected), {} full at {}{}\n",
               field("name"), field("up_relay_count"), field("relay_count"), field("stream_count"),
               field("unprotected_count"), field("demand_fraction"), field("bottleneck"),
               region.at("closed").as_bool() ? "; CLOSED" : "");
  }
}

void PrintShards(const json::value& status) {
  for (const json::value& shard : GetList(status, "shards")) {
    const auto field = std::bind_front(FormatField, std::cref(shard));
    const std::string parked_text =
        shard.at("parked_count") != 0 ? fmt::format(", {} parked", field("parked_count")) : "";
    fmt::print(
        "Shard {}: leader {}, {} streams ({} queued, {} paused, {} suspended{}){}\n",
        field("shard"), field("leader"), field("stream_count"), field("queued_count"),
        field("paused_count"), field("suspended_count"), parked_text,
        shard.at("available").as_bool() ? "" : "; NOT ADMITTING: no leader can write the log");
  }
  for (const json::value& shard : GetList(status, "unreachable_shards")) {
    fmt::print("Shard {}: UNREACHABLE\n", FormatForTerminal(shard));
  }
  for (const json::value& setting : GetList(status, "settings")) {
    fmt::print("Setting: {}{}\n", std::string_view(setting.at("name").as_string()),
               setting.at("kind") == "cap" ? " at " + FormatField(setting, "rate_bps") : "");
  }
}

void PrintRefusals(const json::value& status) {
  std::map<std::string, int64_t> counts;
  for (const json::value& refusal : GetList(status, "refusals")) {
    counts[FormatField(refusal, "reason")] += refusal.at("count").as_int64();
  }
  for (const auto& [reason, count] : counts) fmt::print("Refusals: {} {}\n", count, reason);
}

void PrintCatalog(const json::value& catalog) {
  fmt::print("Catalog: {} titles ({} under-replicated, {} on no connected origin)\n",
             FormatField(catalog, "title_count"), FormatField(catalog, "under_replicated_count"),
             FormatField(catalog, "unavailable_count"));
}

std::string FormatViewers(const json::value& problem, size_t viewer_limit) {
  std::vector<std::string> viewers;
  for (const auto& [stream, viewer] : problem.at("viewers_by_stream").as_object()) {
    if (viewers.size() == viewer_limit) break;
    viewers.push_back(viewer.as_string().empty() ? std::string(stream) : FormatForTerminal(viewer));
  }
  if (viewers.empty()) return "";
  if (problem.at("stream_count").as_int64() > std::ssize(viewers)) viewers.emplace_back("...");
  return fmt::format(": {}", fmt::join(viewers, ", "));
}

void PrintProblems(const json::value& status, size_t viewer_limit) {
  if (GetList(status, "problems").empty()) fmt::print("No resource is failing.\n");
  for (const json::value& problem : GetList(status, "problems")) {
    const bool has_viewers = problem.at("stream_count") != 0;
    const char* noun = problem.at("stream_count") == 1 ? " viewer" : " viewers";
    fmt::print("{} {}: {}{}{}\n", problem.at("severity") == "failure" ? "FAILING" : "WARNING",
               FormatField(problem, "resource"),
               std::string_view(problem.at("problem").as_string()),
               has_viewers ? "; affects " + FormatField(problem, "stream_count") + noun : "",
               FormatViewers(problem, viewer_limit));
  }
}

Status RunStatus(const StatusOptions& options) {
  WL_ASSIGN_OR_RETURN(ClusterAccess access, ResolveClusterAccess(options.cluster));
  const std::string target =
      fmt::format("/v1/resources?catalog=1&viewers={}", options.viewer_limit);
  WL_ASSIGN_OR_RETURN(const json::value status,
                      ClusterClient(std::move(access)).FetchJson({.target = target}));
  if (options.prints_json) {
    fmt::print("{}\n", FormatJson(status));
    return {};
  }
  PrintResources(status);
  fmt::print("\n");
  PrintRegions(status);
  if (const auto* catalog = status.as_object().if_contains("catalog")) PrintCatalog(*catalog);
  PrintShards(status);
  PrintRefusals(status);
  PrintProblems(status, options.viewer_limit);
  return {};
}

CommandAction ConfigureStatus(CLI::App& command) {
  auto options = std::make_shared<StatusOptions>();
  AddClusterOptions(command, options->cluster);
  AddJsonFlag(command, options->prints_json);
  command.add_option("--viewers", options->viewer_limit, "Viewers to list for a failing resource")
      ->check(CLI::Range(1, 10'000))
      ->capture_default_str();
  return [options] { return RunStatus(*options); };
}

const CommandRegistration kRegistration(
    "status", "Show capacity, reservations, and failing resources with their viewers",
    ConfigureStatus);

}  // namespace
}  // namespace wavelength
