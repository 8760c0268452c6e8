#include "controller/driver/api/viewer_authorizer.h"

#include "net/secret_files.h"
#include "protocol/api_codec.h"

namespace wavelength {

Result<ViewerTokenKey> LoadViewerTokenKey(const ClusterConfig& config) {
  if (config.viewer_token_key_file.empty()) return ViewerTokenKey();
  return Reloadable<Signer>::Load(
      [file = SecretReloader(config.viewer_token_key_file)]() mutable -> Result<Signer> {
        WL_ASSIGN_OR_RETURN(const std::vector<std::string> keys, file.ReadSecrets());
        return Signer(keys);
      });
}

Result<std::optional<std::string>> ViewerAuthorizer::AuthorizeViewer(const HttpRequest& request,
                                                                     const std::string& client_ip,
                                                                     ViewerScope& scope) const {
  if (!key_) return std::nullopt;
  const std::string text =
      FindQueryParameter(request.target, "token").value_or(std::string(GetBearerToken(request)));
  Result<ViewerToken> token = VerifyViewerToken(*key_->GetValue(), text);
  if (!token) {
    events_.ReportTokenRefusal("viewer", text.empty() ? "missing" : "invalid", client_ip);
    return token.error();
  }
  const auto now = std::chrono::floor<std::chrono::seconds>(ReadUnixTime());
  if (token->expiry <= now) {
    events_.ReportTokenRefusal("viewer", "expired", client_ip, token->viewer);
    return MakeError(ErrorCode::kPermissionDenied, "the viewer token expired {} s ago",
                     (now - token->expiry).count());
  }
  scope.title_ids = std::move(token->title_ids);
  if (scope.title_ids) {
    for (std::string& id : *scope.title_ids) id = titles_.ResolveId(std::move(id));
  }
  return std::move(token->viewer);
}

void ViewerAuthorizer::ReportRightsRefusal(const Problem& problem, const std::string& client_ip,
                                           const std::string& viewer) const {
  events_.ReportTokenRefusal("rights", std::string(GetReasonName(problem.reason)).c_str(),
                             client_ip, viewer);
}

}  // namespace wavelength
