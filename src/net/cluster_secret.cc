#include "net/cluster_secret.h"

#include "base/cluster_config.h"
#include "net/connection_registry.h"
#include "net/secret_files.h"

namespace wavelength {

struct ClusterSecret::Keys {
  std::vector<KeyTree> trees;
  std::unique_ptr<std::mutex> mutex = std::make_unique<std::mutex>();
  mutable std::map<std::string, Signer, std::less<>> signers_by_path;  // Guarded by `mutex`.
};

Result<KeyTree> ReadKeyTree(const std::filesystem::path& file) {
  WL_ASSIGN_OR_RETURN(const std::string text, ReadSecretFile(file));
  Result<KeyTree> tree = KeyTree::Parse(text);
  if (!tree) return tree.error().WithContext(file.string());
  return tree;
}

Result<std::vector<KeyTree>> ReadAcceptedKeyTrees(const std::filesystem::path& file) {
  std::vector<KeyTree> trees;
  for (const std::filesystem::path& path : ListSecretFiles(file)) {
    WL_ASSIGN_OR_RETURN(trees.emplace_back(), ReadKeyTree(path));
  }
  return trees;
}

Result<ClusterSecret> ClusterSecret::Load(const std::filesystem::path& file,
                                          const std::vector<std::string>& required_paths) {
  const auto read_keys = [file, required_paths]() -> Result<Keys> {
    Keys keys;
    WL_ASSIGN_OR_RETURN(keys.trees, ReadAcceptedKeyTrees(file));
    for (const std::string& path : required_paths) {
      if (keys.trees.front().FindKey(path)) continue;
      return MakeInvalidArgument(
          "{} lacks the key {}; run `wavelength init` and install this host's directory",
          file.string(), path);
    }
    return keys;
  };
  ClusterSecret secret;
  WL_ASSIGN_OR_RETURN(secret.keys_, Reloadable<Keys>::Load(read_keys));
  // The bound copy has no registry, so this is no cycle.
  secret.connections_ =
      std::make_shared<ConnectionRegistry>(std::bind_front(&ClusterSecret::GetTrees, secret));
  RegisterCredentialSource(secret.connections_);
  return secret;
}

std::shared_ptr<const std::vector<KeyTree>> ClusterSecret::GetTrees() const {
  const std::shared_ptr<const Keys> keys = keys_->GetValue();
  return {keys, &keys->trees};
}

Signer ClusterSecret::GetSigner(std::string_view path) const {
  const std::shared_ptr<const Keys> keys = keys_->GetValue();
  const std::lock_guard lock(*keys->mutex);
  const auto cached = keys->signers_by_path.find(path);
  if (cached != keys->signers_by_path.end()) return cached->second;
  std::vector<std::string> secrets;
  for (const KeyTree& tree : keys->trees) {
    if (auto key = tree.FindKey(path)) secrets.push_back(std::move(*key));
  }
  return keys->signers_by_path.emplace(path, Signer(secrets)).first->second;
}

}  // namespace wavelength
