#include "net/bearer_tokens.h"

#include <algorithm>

#include "net/reloadable.h"
#include "net/secret_files.h"
#include "protocol/tokens.h"

namespace wavelength {

Result<BearerTokens> BearerTokens::LoadFile(const std::filesystem::path& file) {
  return Load(std::bind_front(&SecretReloader::ReadSecrets, SecretReloader(file)));
}

Result<BearerTokens> BearerTokens::Load(
    std::function<Result<std::vector<std::string>>()> read_tokens) {
  WL_ASSIGN_OR_RETURN(const auto tokens,
                      Reloadable<std::vector<std::string>>::Load(std::move(read_tokens)));
  return BearerTokens([tokens] { return *tokens->GetValue(); });
}

BearerTokens::BearerTokens(const std::string& token)
    : source_([token] { return std::vector{token}; }) {}

bool BearerTokens::AcceptsToken(std::string_view token) const {
  return !token.empty() && std::ranges::any_of(source_(), std::bind_front(AreSecretsEqual, token));
}

}  // namespace wavelength
