#include "base/unit_text.h"
#include "cli/cluster_options.h"
#include "cli/command.h"
#include "cli/operator_output.h"

namespace wavelength {
namespace {

namespace json = boost::json;

// Each listing costs the controller a pass over its streams.
constexpr size_t kMaxListedProblemCount = 10;

struct StatusOptions {
  ClusterOptions cluster;
  int viewer_limit = 10;
  bool prints_json = false;
};

std::string FormatField(const json::value& object, std::string_view key) {
  const json::value& value = object.at(key);
  if (key.ends_with("_bps")) return FormatRate(Rate(value.to_number<int64_t>()));
  if (key.ends_with("_bytes")) return FormatBytes(Bytes(value.to_number<int64_t>()));
  return FormatForTerminal(value);
}

// Empty if the resource is healthy.
std::string DiagnoseResource(const json::object& resource) {
  const json::value& availability = resource.at("availability");
  if (availability == "down" || availability == "unreachable") {
    return "node " + FormatForTerminal(availability);
  }
  if (resource.at("overcommitted").as_bool()) return "overcommitted";
  const json::value* measured = resource.if_contains("measured_bps");
  return measured && *measured == 0 ? "no measured capacity" : "";
}

json::object DescribeProblem(const json::value& resource, std::string_view diagnosis,
                             const json::value& stream_count) {
  return {{"resource", resource},
          {"problem", diagnosis},
          {"stream_count", stream_count},
          {"viewers_by_stream", json::object()}};
}

// The failing resources, with the first of their viewers.
Result<json::array> ListProblems(ClusterClient& client, const json::value& status,
                                 int viewer_limit) {
  json::array problems;
  json::object viewers_by_node;
  for (const json::value& resource : status.at("resources").as_array()) {
    const std::string diagnosis = DiagnoseResource(resource.as_object());
    if (diagnosis.empty()) continue;
    json::object problem =
        DescribeProblem(resource.at("name"), diagnosis, resource.at("stream_count"));
    const std::string_view node = resource.at("node").as_string();
    if (resource.at("stream_count") != 0 && !viewers_by_node.contains(node) &&
        viewers_by_node.size() < kMaxListedProblemCount) {
      const std::string target =
          fmt::format("/v1/nodes/{}/streams?limit={}", EncodeUrlComponent(node), viewer_limit);
      WL_ASSIGN_OR_RETURN(const json::value streams, client.FetchJson({.target = target}));
      viewers_by_node[node] = streams.at("viewers_by_stream");
    }
    if (viewers_by_node.contains(node)) problem["viewers_by_stream"] = viewers_by_node[node];
    problems.push_back(std::move(problem));
  }
  for (const json::value& node : status.at("unregistered_nodes").as_array()) {
    problems.push_back(DescribeProblem(node.at("name"), "configured, but never connected", 0));
  }
  return problems;
}

void PrintResources(const json::array& resources) {
  constexpr std::string_view kRow = "{:<22} {:<11} {:>7} {:>12} {:>12} {:>12} {:>12}\n";
  fmt::print(kRow, "RESOURCE", "STATE", "STREAMS", "USED", "RESERVED", "MEASURED", "LIMIT");
  for (const json::value& resource : resources) {
    const std::string unit = resource.as_object().contains("limit_bps") ? "_bps" : "_bytes";
    const auto field = std::bind_front(FormatField, std::cref(resource));
    fmt::print(kRow, field("name"), field("availability"), field("stream_count"),
               field("used" + unit), field("reserved" + unit), field("measured" + unit),
               field("limit" + unit));
  }
}

void PrintShards(const json::value& status) {
  for (const json::value& shard : status.at("shards").as_array()) {
    const auto field = std::bind_front(FormatField, std::cref(shard));
    fmt::print(
        "Shard {}: leader {}, {} streams ({} queued, {} paused, {} suspended){}\n", field("shard"),
        field("leader"), field("stream_count"), field("queued_count"), field("paused_count"),
        field("suspended_count"),
        shard.at("available").as_bool() ? "" : "; NOT ADMITTING: no leader can write the log");
  }
  for (const json::value& shard : status.at("unreachable_shards").as_array()) {
    fmt::print("Shard {}: UNREACHABLE\n", FormatForTerminal(shard));
  }
  for (const json::value& setting : status.at("settings").as_array()) {
    fmt::print("Setting: {}{}\n", std::string_view(setting.at("name").as_string()),
               setting.at("kind") == "cap" ? " at " + FormatField(setting, "rate_bps") : "");
  }
}

void PrintCatalog(const json::value& catalog) {
  fmt::print("Catalog: {} titles ({} under-replicated, {} on no connected origin)\n",
             FormatField(catalog, "title_count"), FormatField(catalog, "under_replicated_count"),
             FormatField(catalog, "unavailable_count"));
}

void PrintProblems(const json::array& problems) {
  if (problems.empty()) fmt::print("No resource is failing.\n");
  for (const json::value& problem : problems) {
    std::vector<std::string> viewers;
    for (const auto& [stream, viewer] : problem.at("viewers_by_stream").as_object()) {
      viewers.push_back(viewer.as_string().empty() ? std::string(stream)
                                                   : FormatForTerminal(viewer));
    }
    if (problem.at("stream_count").as_int64() > std::ssize(viewers)) viewers.emplace_back("...");
    fmt::print("FAILING {}: {}; affects {} viewers{}{}\n", FormatField(problem, "resource"),
               std::string_view(problem.at("problem").as_string()),
               FormatField(problem, "stream_count"), viewers.empty() ? "" : ": ",
               fmt::join(viewers, ", "));
  }
}

Status RunStatus(const StatusOptions& options) {
  WL_ASSIGN_OR_RETURN(ClusterAccess access, ResolveClusterAccess(options.cluster));
  ClusterClient client(std::move(access));
  WL_ASSIGN_OR_RETURN(json::value status, client.FetchJson({.target = "/v1/resources?catalog=1"}));
  WL_ASSIGN_OR_RETURN(const json::array problems,
                      ListProblems(client, status, options.viewer_limit));
  if (options.prints_json) {
    status.as_object()["problems"] = problems;
    fmt::print("{}\n", FormatJson(status));
    return {};
  }
  PrintResources(status.at("resources").as_array());
  fmt::print("\n");
  if (const auto* catalog = status.as_object().if_contains("catalog")) PrintCatalog(*catalog);
  PrintShards(status);
  PrintProblems(problems);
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
