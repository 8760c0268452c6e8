#include "replication/replica_tokens.h"

#include "net/cluster_secret.h"
#include "net/secret_files.h"

namespace wavelength {
namespace {

using TokenList = std::vector<std::string>;

Result<TokenList> ReadReplicaTokens(const std::filesystem::path& secret_file,
                                    const std::filesystem::path& operator_token_file) {
  WL_ASSIGN_OR_RETURN(const std::vector<KeyTree> trees, ReadAcceptedKeyTrees(secret_file));
  TokenList tokens;
  for (const KeyTree& tree : trees) {
    const std::optional<std::string> key = tree.FindKey(kReplicaKeyPath);
    if (key && !tree.is_flat()) tokens.push_back(Signer(*key).SignMessage("token", ""));
  }
  const bool needs_operator_token = tokens.empty() || trees.front().is_flat();
  if (needs_operator_token || HasSecretFile(operator_token_file)) {
    WL_ASSIGN_OR_RETURN(const TokenList operator_tokens, ReadAcceptedSecrets(operator_token_file));
    tokens.insert(needs_operator_token ? tokens.begin() : tokens.end(), operator_tokens.begin(),
                  operator_tokens.end());
  }
  return tokens;
}

}  // namespace

Result<BearerTokens> LoadReplicaTokens(const ClusterConfig& config) {
  return BearerTokens::Load(
      std::bind_front(ReadReplicaTokens, config.secret_file, config.operator_token_file));
}

}  // namespace wavelength
