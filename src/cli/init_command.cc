#include "base/standard_streams.h"
#include "base/unit_text.h"
#include "cli/command.h"
#include "net/cluster_secret.h"
#include "testbed/cluster/cluster_setup.h"
#include "testbed/init/init.h"

namespace wavelength {
namespace {

template <typename T>
void AddQuantityOption(CLI::App& command, const std::string& name, T& field,
                       Result<T> (*parse)(std::string_view), const std::string& description) {
  const auto store_value = [&field, parse, name](const std::string& text) {
    const Result<T> value = parse(text);
    if (!value) throw CLI::ValidationError(name, value.error().message);
    field = *value;
  };
  command.add_option_function<std::string>(name, store_value, description);
}

// These are left from release 0.1.1.
void WarnOfSharedCredentials(const InitOptions& options, const ClusterConfig& config) {
  if (const Result<KeyTree> secret = ReadKeyTree(config.secret_file); secret && secret->is_flat()) {
    PrintDiagnostic(
        "Warning: every host gets the whole cluster secret. To give each only its own keys, "
        "run `wavelength rotate {} cluster-secret`.\n",
        options.directory.string());
  }
  if (!config.tls->check_store_roles) {
    PrintDiagnostic(
        "Warning: with tls.check_store_roles = false, the certificate that release 0.1.1 gave a "
        "relay or an origin can write to the store.\n");
  } else if (config.tls->revocation_file.empty()) {
    PrintDiagnostic(
        "Warning: without tls.revocation_file, a replaced certificate can still write to "
        "the store.\n");
  }
}

void WarnOfIncompleteHostFiles(const InitOptions& options, const ClusterConfig& config) {
  if (!AreOriginsExcludedFromStore(options.directory)) {
    PrintDiagnostic(
        "Warning: the origins' certificates can write to the store. Once no origin runs release "
        "0.2.0, run `wavelength init {} --exclude-origins-from-store`.\n",
        options.directory.string());
  }
  for (const auto& path : {config.tls->public_certificate_file, config.tls->public_key_file}) {
    if (path.empty() || ::access(path.c_str(), F_OK) == 0) continue;
    PrintDiagnostic("Warning: {} does not exist here. Each controller and relay needs it.\n",
                    path.string());
  }
}

Status RunInit(const InitOptions& options) {
  WL_ASSIGN_OR_RETURN(ClusterConfig config, InitializeCluster(options));
  if (config.tls) {
    WarnOfSharedCredentials(options, config);
    WarnOfIncompleteHostFiles(options, config);
  }
  fmt::print("The configuration is {}.\n", (options.directory / kClusterConfigFileName).string());
  if (config.tls)
    fmt::print(
        "Copy each directory in hosts/ to its machine. Keep ca.key and store_ca.key here.\n");
  fmt::print("These commands run the nodes:\n");
  for (const auto& [role, node, ports] : ListNodeSlots(config)) {
    const auto directory =
        config.tls ? GetHostDirectory(options.directory, node->host) : options.directory;
    fmt::print("  wavelength {} --config {} --name {}\n", role,
               (directory / kClusterConfigFileName).string(), node->name);
  }
  fmt::print("The first controller's URL is {}\n", config.GetPublicUrl(config.controllers.front()));
  return {};
}

void AddHostOptions(CLI::App& command, InitOptions& options) {
  const auto add_hosts = [&](const char* name, std::vector<std::string>& hosts,
                             const char* description) {
    return command.add_option(name, hosts, description)
        ->type_name("HOST")
        ->delimiter(',')
        ->allow_extra_args(false);
  };
  add_hosts("--store", options.store_hosts, "The hosts of the stores, usually three");
  add_hosts("--controller", options.controller_hosts, "The hosts of the controllers, usually two");
  add_hosts("--origin", options.origin_hosts, "The hosts of the origins")->type_name("HOST[=SITE]");
  add_hosts("--relay", options.relay_hosts, "The hosts of the relays")->type_name("HOST[=REGION]");
}

void AddCapacityOptions(CLI::App& command, InitOptions& options) {
  AddQuantityOption(command, "--origin-link", options.origin_link, ParseRate,
                    "Each origin's egress rate (default: 1 Gb/s)");
  AddQuantityOption(command, "--relay-ingress", options.relay_ingress, ParseRate,
                    "Each relay's ingress rate (default: 1 Gb/s)");
  AddQuantityOption(command, "--relay-egress", options.relay_egress, ParseRate,
                    "Each relay's egress rate (default: 1 Gb/s)");
  AddQuantityOption(command, "--relay-buffer", options.relay_buffer, ParseBytes,
                    "Each relay's buffer (default: 1 GiB)");
}

CommandAction ConfigureInit(CLI::App& command) {
  auto options = std::make_shared<InitOptions>();
  command.add_option("DIRECTORY", options->directory, "Where to write the files")->required();
  AddHostOptions(command, *options);
  AddCapacityOptions(command, *options);
  command
      .add_option("--scenario", options->scenario_file,
                  "Configure a test cluster for this scenario, and write its titles to catalog/")
      ->type_name("FILE")
      ->excludes("--origin-link", "--relay-ingress", "--relay-egress", "--relay-buffer");
  command
      .add_flag("--omit-catalog", options->omits_catalog,
                "Do not write catalog/; `wavelength build-catalog` builds its files")
      ->needs("--scenario");
  command
      .add_option("--first-port", options->first_port,
                  "Each host's ports are consecutive from this one")
      ->check(CLI::Range(1, 64'000))
      ->capture_default_str();
  command.add_option(
      "--data-directory", options->data_directory,
      "The parent of the nodes' data (default: /var/lib/wavelength, or DIRECTORY/data "
      "for a loopback cluster outside /etc)");
  command.add_flag("--tls", options->uses_tls, "Use TLS even on loopback");
  command.add_flag("--exclude-origins-from-store", options->excludes_origins,
                   "After an upgrade from 0.2.0: replace and revoke the origins' certificates");
  command.footer(
      "Without hosts, the cluster runs on 127.0.0.1. After you edit cluster.toml, run\n"
      "`wavelength init DIRECTORY` again to update hosts/ and certify new hosts.");
  return [options] { return RunInit(*options); };
}

const CommandRegistration kRegistration("init",
                                        "Write a cluster's configuration, secrets and certificates",
                                        ConfigureInit);

}  // namespace
}  // namespace wavelength
