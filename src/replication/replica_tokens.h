#pragma once

#include "base/cluster_config.h"
#include "net/bearer_tokens.h"
#include "net/cluster_secret.h"

namespace wavelength {

// The tokens of the origins' routes. They derive from the cluster secret, so that an origin needs
// no operator token. That token is accepted too if the host has it, and is the only one with a flat
// secret.
Result<BearerTokens> LoadReplicaTokens(const ClusterConfig& config);

// Tokens that derive from one origin's own key, so that no other origin has them.
enum class OriginTokenKind {
  kCatalog,  // The origin sends it to controllers.
  kWrite,    // It permits changes to the origin's files, in the field kWriteTokenHeader.
};

inline constexpr const char* kWriteTokenHeader = "Wavelength-Write-Token";

// `secret` must have the key of `origin`.
std::string SignOriginToken(const ClusterSecret& secret, OriginTokenKind kind,
                            std::string_view origin);
// Also accepts the tokens of the next and the previous secret during a rotation.
bool VerifyOriginToken(const ClusterSecret& secret, OriginTokenKind kind, std::string_view origin,
                       std::string_view token);

inline constexpr const char* kReadTokenHeader = "Wavelength-Read-Token";

// Permits the node `reader` to read from `origin`. The keys that origins share do not yield it, so
// a controller issues it. `origin` must be an authenticated name; see ClusterSecret::GetSigner.
std::string SignReadToken(const ClusterSecret& secret, std::string_view origin,
                          std::string_view reader);
// Returns the reader, unless `token` is invalid for `origin`.
std::optional<std::string> VerifyReadToken(const ClusterSecret& secret, std::string_view origin,
                                           std::string_view token);

// Whether an operator has revoked the node of that name. Must be thread-safe.
using RevocationCheck = std::function<bool(std::string_view)>;

// Whether `token` is the replica token that every origin derives, as opposed to the operator token.
bool IsSharedReplicaToken(const ClusterSecret& secret, std::string_view token);

}  // namespace wavelength
