#include "replication/replica_tokens.h"

#include "net/cluster_secret.h"
#include "net/secret_files.h"

namespace wavelength {
namespace {

using TokenList = std::vector<std::string>;

TokenList DeriveReplicaTokens(const std::vector<KeyTree>& trees) {
  TokenList tokens;
  for (const KeyTree& tree : trees) {
    const std::optional<std::string> key = tree.FindKey(kReplicaKeyPath);
    if (key && !tree.is_flat()) tokens.push_back(Signer(*key).SignMessage("token", ""));
  }
  return tokens;
}

// A request chooses `origin`, so this cannot use the cache of ClusterSecret::GetSigner.
TokenList DeriveOriginTokens(const ClusterSecret& secret, OriginTokenKind kind,
                             std::string_view origin) {
  const char* purpose = kind == OriginTokenKind::kCatalog ? "catalog" : "write";
  const auto trees = secret.GetTrees();
  TokenList tokens;
  for (const KeyTree& tree : *trees) {
    if (const auto key = tree.FindKey(FormatOriginKeyPath(origin)))
      tokens.push_back(Signer(*key).SignMessage(purpose, origin));
  }
  return tokens;
}

std::string FormatReadToken(std::string_view origin, std::string_view reader,
                            const Signer& signer) {
  return fmt::format("{}.{}", reader,
                     signer.SignMessage("read", fmt::format("{} {}", origin, reader)));
}

bool ContainsToken(const TokenList& tokens, std::string_view token) {
  return std::ranges::any_of(tokens, std::bind_front(AreSecretsEqual, token));
}

Result<TokenList> ReadReplicaTokens(const std::filesystem::path& secret_file,
                                    const std::filesystem::path& operator_token_file,
                                    SecretReloader& operator_token) {
  WL_ASSIGN_OR_RETURN(const std::vector<KeyTree> trees, ReadAcceptedKeyTrees(secret_file));
  TokenList tokens = DeriveReplicaTokens(trees);
  const bool needs_operator_token = tokens.empty() || trees.front().is_flat();
  if (needs_operator_token || HasSecretFile(operator_token_file)) {
    WL_ASSIGN_OR_RETURN(const TokenList operator_tokens, operator_token.ReadSecrets());
    tokens.insert(needs_operator_token ? tokens.begin() : tokens.end(), operator_tokens.begin(),
                  operator_tokens.end());
  }
  return tokens;
}

}  // namespace

Result<BearerTokens> LoadReplicaTokens(const ClusterConfig& config) {
  return BearerTokens::Load(std::bind_front(ReadReplicaTokens, config.secret_file,
                                            config.operator_token_file,
                                            SecretReloader(config.operator_token_file)));
}

std::string SignOriginToken(const ClusterSecret& secret, OriginTokenKind kind,
                            std::string_view origin) {
  return DeriveOriginTokens(secret, kind, origin).at(0);
}

bool VerifyOriginToken(const ClusterSecret& secret, OriginTokenKind kind, std::string_view origin,
                       std::string_view token) {
  return ContainsToken(DeriveOriginTokens(secret, kind, origin), token);
}

std::string SignReadToken(const ClusterSecret& secret, std::string_view origin,
                          std::string_view reader) {
  return FormatReadToken(origin, reader, secret.GetSigner(FormatOriginKeyPath(origin)));
}

std::optional<std::string> VerifyReadToken(const ClusterSecret& secret, std::string_view origin,
                                           std::string_view token) {
  const std::string_view reader = token.substr(0, token.rfind('.'));
  const Signer signer = secret.GetSigner(FormatOriginKeyPath(origin));
  if (!signer.HasSigned(token, std::bind_front(FormatReadToken, origin, reader)))
    return std::nullopt;
  return std::string(reader);
}

bool IsSharedReplicaToken(const ClusterSecret& secret, std::string_view token) {
  return ContainsToken(DeriveReplicaTokens(*secret.GetTrees()), token);
}

}  // namespace wavelength
