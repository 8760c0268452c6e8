#pragma once

#include "catalog/title_registry.h"
#include "controller/driver/audit/event_reporter.h"
#include "net/reloadable.h"
#include "protocol/stream_api.h"
#include "protocol/tokens.h"
#include "territory/territory_map.h"

namespace wavelength {

using ViewerTokenKey = std::shared_ptr<const Reloadable<Signer>>;

// Null if the configuration requires no viewer tokens.
Result<ViewerTokenKey> LoadViewerTokenKey(const ClusterConfig& config);

// Finds what a request's address and viewer token permit, and reports a refused token. Thread-safe.
class ViewerAuthorizer {
 public:
  ViewerAuthorizer(ViewerTokenKey key, ReloadableTerritoryMap territories,
                   const TitleRegistry& titles, EventReporter& events)
      : key_(std::move(key)),
        territories_(std::move(territories)),
        titles_(titles),
        events_(events) {}

  std::vector<std::string> ListTerritories(std::string_view client_ip) const {
    return territories_->GetValue()->ListTerritories(client_ip);
  }
  // Returns the token's viewer, or nothing if tokens are not required. Sets scope.title_ids.
  Result<std::optional<std::string>> AuthorizeViewer(const HttpRequest& request,
                                                     const std::string& client_ip,
                                                     ViewerScope& scope) const;
  // For a request that a title's rights forbid, and that the leader does not see.
  void ReportRightsRefusal(const Problem& problem, const std::string& client_ip,
                           const std::string& viewer) const;

 private:
  ViewerTokenKey key_;
  ReloadableTerritoryMap territories_;
  const TitleRegistry& titles_;
  EventReporter& events_;
};

}  // namespace wavelength
