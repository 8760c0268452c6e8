#include "client/driver/client_context.h"

namespace wavelength {

Result<ClusterAccess> PrepareClientAccess(ClusterAccess access) {
  if (access.controller_urls.empty()) return MakeInvalidArgument("controller_urls is empty");
  for (std::string& url : access.controller_urls) {
    WL_ASSIGN_OR_RETURN(UrlParts parts, SplitUrl(url));
    url = parts.base_url + GetPathPrefix(parts);
    if (parts.is_https && !access.tls) {
      WL_ASSIGN_OR_RETURN(access.tls, TlsContext::Load({}));
    }
  }
  return access;
}

}  // namespace wavelength
