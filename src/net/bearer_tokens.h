#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "base/result.h"

namespace wavelength {

// The token that a node sends on some routes, and those that it accepts there. Thread-safe.
class BearerTokens {
 public:
  // Returns at least one token, and first the one to send.
  using Source = std::function<std::vector<std::string>()>;

  // Follows reloads, and accepts the next and the previous token during a rotation.
  static Result<BearerTokens> LoadFile(const std::filesystem::path& file);
  // Calls `read_tokens` now and at each reload.
  static Result<BearerTokens> Load(std::function<Result<std::vector<std::string>>()> read_tokens);

  explicit BearerTokens(Source source) : source_(std::move(source)) {}
  // A fixed token.
  BearerTokens(const std::string& token);

  std::string GetCurrentToken() const { return source_().front(); }
  // An empty token is never accepted.
  bool AcceptsToken(std::string_view token) const;

 private:
  Source source_;
};

}  // namespace wavelength
