#pragma once

#include "controller/driver/audit/event_reporter.h"
#include "net/reloadable.h"
#include "protocol/tokens.h"

namespace wavelength {

using ViewerTokenKey = std::shared_ptr<const Reloadable<Signer>>;

// Null if the configuration requires no viewer tokens.
Result<ViewerTokenKey> LoadViewerTokenKey(const ClusterConfig& config);

// Checks the viewer token of a request, and reports a refusal. Thread-safe.
class ViewerAuthorizer {
 public:
  ViewerAuthorizer(ViewerTokenKey key, EventReporter& events)
      : key_(std::move(key)), events_(events) {}

  // Returns the token's viewer, or nothing if tokens are not required.
  Result<std::optional<std::string>> AuthorizeViewer(const HttpRequest& request,
                                                     const std::string& client_ip) const;

 private:
  ViewerTokenKey key_;
  EventReporter& events_;
};

}  // namespace wavelength
