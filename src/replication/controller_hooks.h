#pragma once

#include "net/http_router.h"
#include "replication/title_record.h"

namespace wavelength {

// What the replication routes need from the rest of a controller. Each function is called on any
// thread, and must not block.
struct ControllerHooks {
  PublicationListener on_publication;
  std::function<void(const ServerRequest&)> on_origin_token_refusal;
  // Only a leader is certain to know every revocation.
  std::function<bool()> is_leader;
  std::function<bool(const std::string& node_name)> is_revoked;
};

}  // namespace wavelength
