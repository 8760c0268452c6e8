#include "cli/cluster_options.h"

#include <boost/algorithm/string/trim.hpp>

#include "base/file.h"
#include "testbed/cluster/cluster_manifest.h"

namespace wavelength {
namespace {

// Returns `explicit_path`, or else the cluster directory's file `name` if it exists.
std::filesystem::path SelectFile(const ClusterOptions& options, const std::string& explicit_path,
                                 std::string_view name) {
  if (!explicit_path.empty() || options.directory.empty()) return explicit_path;
  const std::filesystem::path path = std::filesystem::path(options.directory) / name;
  std::error_code error;
  return std::filesystem::exists(path, error) ? path : "";
}

}  // namespace

void AddClusterOptions(CLI::App& command, ClusterOptions& options) {
  CLI::Option* directory =
      command.add_option("--cluster", options.directory, "State directory of `wavelength up`")
          ->type_name("DIR");
  command.add_option("--url", options.urls, "Controller of a remote cluster; may be repeated")
      ->type_name("URL")
      ->allow_extra_args(false)
      ->excludes(directory);
  command.add_option("--token-file", options.token_file, "File that holds the operator token")
      ->type_name("FILE");
  command.add_option("--ca-file", options.ca_file, "Certificate authority for https URLs, as PEM")
      ->type_name("FILE");
}

Result<ClusterAccess> ResolveClusterAccess(const ClusterOptions& options) {
  ClusterAccess access{.controller_urls = options.urls};
  if (!options.directory.empty()) {
    auto urls = ReadControllerUrls(options.directory);
    if (!urls) return urls.error().WithContext("--cluster names no running cluster");
    access.controller_urls = std::move(*urls);
  }
  if (access.controller_urls.empty()) return MakeInvalidArgument("--cluster or --url is required");
  for (std::string& url : access.controller_urls) {
    WL_ASSIGN_OR_RETURN(const UrlParts parts, SplitUrl(url));
    url = parts.base_url + GetPathPrefix(parts);
  }
  if (const auto path = SelectFile(options, options.token_file, "operator_token"); !path.empty()) {
    WL_ASSIGN_OR_RETURN(access.operator_token, ReadFile(path, 4_KiB));
    boost::trim(access.operator_token);
  }
  if (const auto path = SelectFile(options, options.ca_file, "ca.pem"); !path.empty()) {
    WL_ASSIGN_OR_RETURN(access.tls, TlsContext::Load(path));
  }
  return access;
}

void AddJsonFlag(CLI::App& command, bool& prints_json) {
  command.add_flag("--json", prints_json, "Print JSON instead of text");
}

void AddNetworkOption(CLI::App& command, std::optional<NetworkProfile>& network,
                      std::string_view default_description) {
  std::map<std::string, NetworkProfile> profiles;
  for (const auto& [name, profile] : kNetworkProfiles) profiles.emplace(name, profile);
  command
      .add_option_function<std::string>(
          "--network",
          [&network, profiles](const std::string& name) { network = profiles.at(name); },
          fmt::format("The network profile (default: {})", default_description))
      ->check(CLI::IsMember(profiles));
}

}  // namespace wavelength
