#include <array>

#include "cli/command.h"
#include "net/cluster_secret.h"
#include "net/secret_files.h"
#include "testbed/cluster/cluster_setup.h"
#include "testbed/init/init.h"
#include "testbed/init/secret_rotation.h"

namespace wavelength {
namespace {

struct RotateOptions {
  std::filesystem::path directory;
  std::string secret;
};

const std::map<std::string, std::filesystem::path ClusterConfig::*> kSecretFiles{
    {"cluster-secret", &ClusterConfig::secret_file},
    {"operator-token", &ClusterConfig::operator_token_file},
    {"viewer-token-key", &ClusterConfig::viewer_token_key_file}};

// Indexed by RotationStep.
constexpr auto kStepDescriptions = std::to_array<const char*>(
    {"a new value is in {}.next, and nodes will also accept it",
     "the new value is in {}, and nodes will use it and still accept the old one",
     "nodes will refuse the old value of {}"});

// Origins do not get the next operator token while a flat secret is being replaced.
Status CheckOperatorTokenStep(const ClusterConfig& config) {
  WL_ASSIGN_OR_RETURN(const KeyTree secret, ReadKeyTree(config.secret_file));
  if (!config.tls || !secret.is_flat() || !HasSecretFile(GetNextSecretPath(config.secret_file)) ||
      !HasSecretFile(GetNextSecretPath(config.operator_token_file))) {
    return {};
  }
  return MakeInvalidArgument(
      "take step 2 of cluster-secret first; with the flat secret, origins would need the new "
      "operator token");
}

Status RunRotate(const RotateOptions& options) {
  WL_ASSIGN_OR_RETURN(const ClusterConfig config,
                      LoadClusterConfig(options.directory / kClusterConfigFileName));
  const std::filesystem::path& file = config.*kSecretFiles.at(options.secret);
  if (file.empty()) return MakeInvalidArgument("the configuration has no viewer_token_key_file");
  const bool is_cluster_secret = &file == &config.secret_file;
  if (config.tls && !HasSecretFile(options.directory / kAuthorityKeyFileName)) {
    return MakeInvalidArgument("{} has no {}; name the directory that init wrote, not a host's",
                               options.directory.string(), kAuthorityKeyFileName);
  }
  if (&file == &config.operator_token_file) WL_RETURN_IF_ERROR(CheckOperatorTokenStep(config));
  // A run that fails must not take a step, so this finds the errors first.
  WL_RETURN_IF_ERROR(UpdateHostDirectories(options.directory, config));
  WL_ASSIGN_OR_RETURN(const RotationStep step,
                      is_cluster_secret ? RotateClusterSecret(file) : RotateToken(file));
  const auto index = static_cast<size_t>(step);
  if (const Status status = UpdateHostDirectories(options.directory, config); !status) {
    return status.error().WithContext(
        fmt::format("step {} is taken, but hosts/ lacks it; run `init`, not `rotate`", index + 1));
  }

  fmt::print("Step {} of {}: {}.\n", index + 1, kStepDescriptions.size(),
             fmt::format(fmt::runtime(kStepDescriptions[index]), file.string()));
  fmt::print("{} every node (SIGHUP).{}\n",
             config.tls ? "Install each directory in hosts/ on its machine, and reload" : "Reload",
             step == RotationStep::kPreviousRetired ? "" : " Then run this command again.");
  return {};
}

CommandAction ConfigureRotate(CLI::App& command) {
  auto options = std::make_shared<RotateOptions>();
  command.add_option("DIRECTORY", options->directory, "The directory that init wrote")->required();
  command.add_option("SECRET", options->secret, "The secret to replace")
      ->required()
      ->check(CLI::IsMember(kSecretFiles));
  command.footer("Each run takes one of three steps. Reload every node before the next one.");
  return [options] { return RunRotate(*options); };
}

const CommandRegistration kRegistration("rotate", "Replace a secret without ending a stream",
                                        ConfigureRotate);

}  // namespace
}  // namespace wavelength
