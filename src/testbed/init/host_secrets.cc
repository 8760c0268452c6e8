#include "testbed/init/host_secrets.h"

#include "base/file.h"
#include "net/node_settings.h"
#include "net/secret_files.h"

namespace wavelength {
namespace {

// Returns the contents of a host's copy of a file; empty if the host gets none.
using SecretFilter = std::function<Result<std::string>(const std::filesystem::path&)>;

Status WriteSecretFiles(const std::filesystem::path& secret_file, const SecretFilter& filter,
                        const std::filesystem::path& target) {
  for (const std::filesystem::path& source :
       {secret_file, GetNextSecretPath(secret_file), GetPreviousSecretPath(secret_file)}) {
    std::string contents;
    if (source == secret_file || HasSecretFile(source)) {
      WL_ASSIGN_OR_RETURN(contents, filter(source));
    }
    const std::filesystem::path copy = target / source.filename();
    if (contents.empty() && !HasSecretFile(copy)) continue;
    WL_RETURN_IF_ERROR(WriteFileAtomically(copy, contents, {.sync = false, .mode = 0600}));
  }
  return {};
}

Result<std::string> FormatHostKeys(const std::vector<std::string>& key_paths,
                                   const std::filesystem::path& file) {
  WL_ASSIGN_OR_RETURN(KeyTree tree, ReadKeyTree(file));
  if (!tree.is_flat()) tree = tree.Restrict(key_paths);
  return tree.IsEmpty() ? "" : tree.Format();
}

Result<std::string> ReadIfNeeded(bool is_needed, const std::filesystem::path& file) {
  if (!is_needed) return "";
  WL_ASSIGN_OR_RETURN(const std::string secret, ReadSecretFile(file));
  return secret + "\n";
}

}  // namespace

Status WriteHostSecrets(const ClusterConfig& config, const std::string& host,
                        const std::filesystem::path& target) {
  std::vector<std::string> key_paths;
  for (const NodeConfig* node : config.ListNodes()) {
    if (node->host != host) continue;
    std::ranges::copy(ListKeyPaths(config, node->name), std::back_inserter(key_paths));
  }
  WL_ASSIGN_OR_RETURN(const std::vector<KeyTree> trees, ReadAcceptedKeyTrees(config.secret_file));
  const bool has_controller = std::ranges::count(config.controllers, host, &NodeConfig::host) > 0;
  // With a flat secret, the origins' routes take the operator token. Once its replacement has
  // begun, origins keep the token that they have, and get no new one.
  const bool is_flat_origin = !has_controller &&
                              std::ranges::count(config.origins, host, &NodeConfig::host) > 0 &&
                              std::ranges::any_of(trees, &KeyTree::is_flat);
  if (!is_flat_origin || trees.front().is_flat()) {
    const auto read_token = [&](const std::filesystem::path& file) {
      const bool is_withheld = HasSecretFile(GetNextSecretPath(config.secret_file)) &&
                               file == GetNextSecretPath(config.operator_token_file);
      return ReadIfNeeded(has_controller || (is_flat_origin && !is_withheld), file);
    };
    WL_RETURN_IF_ERROR(WriteSecretFiles(config.operator_token_file, read_token, target));
  }
  if (!config.viewer_token_key_file.empty()) {
    WL_RETURN_IF_ERROR(WriteSecretFiles(config.viewer_token_key_file,
                                        std::bind_front(ReadIfNeeded, has_controller), target));
  }
  return WriteSecretFiles(config.secret_file, std::bind_front(FormatHostKeys, key_paths), target);
}

}  // namespace wavelength
