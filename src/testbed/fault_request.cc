#include "testbed/fault_request.h"

#include <boost/json/value_to.hpp>

#include "base/toml_mapper.h"
#include "net/cluster_client.h"
#include "testbed/cluster/cluster_manifest.h"
#include "testbed/cluster/cluster_setup.h"

namespace wavelength {
namespace {

constexpr Duration kFaultTimeout = 60s;

Result<ClusterAccess> ReadLauncherAccess(const std::filesystem::path& state_directory) {
  WL_ASSIGN_OR_RETURN(const std::string url, ReadLauncherUrl(state_directory));
  WL_ASSIGN_OR_RETURN(const ClusterConfig config,
                      LoadClusterConfig(state_directory / kClusterConfigFileName));
  WL_ASSIGN_OR_RETURN(std::string token, ReadSecretFile(config.operator_token_file));
  return ClusterAccess{{url}, std::move(token)};
}

}  // namespace

Result<std::vector<std::string>> SendFaultRequest(const std::filesystem::path& state_directory,
                                                  FaultArguments arguments) {
  const Result<ClusterAccess> access = ReadLauncherAccess(state_directory);
  if (!access) {
    return access.error().WithContext(
        fmt::format("`wavelength up` is not running in {}", state_directory.string()));
  }
  const std::string body = FormatToml([&](TomlMapper& table) {
    table.MapOptional("action", arguments.action);
    table.MapOptional("target", arguments.target);
    table.MapOptional("capacity", arguments.capacity);
    table.MapOptional("disk", arguments.disk);
    table.MapOptional("peers", arguments.peers);
    table.MapOptional("direction", arguments.direction);
    table.MapOptional("offset_s", arguments.offset_seconds);
  });
  WL_ASSIGN_OR_RETURN(const boost::json::value nodes,
                      ClusterClient(*access).FetchJson(
                          {.method = "POST", .target = std::string(kFaultPath), .body = body},
                          {.timeout = kFaultTimeout}));
  return boost::json::value_to<std::vector<std::string>>(nodes);
}

Result<Fault> ParseFaultRequest(const HttpRequest& request) {
  Fault fault;
  const Status status =
      ParseToml(request.body, {}, [&](TomlMapper& table) { MapFault(table, fault); });
  if (status) return fault;
  // The user wrote no file, so a line number would be misleading.
  Error error = status.error();
  if (error.message.starts_with("line ")) error.message.erase(0, error.message.find(": ") + 2);
  return error;
}

}  // namespace wavelength
