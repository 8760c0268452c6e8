#pragma once

#include "net/http_router.h"
#include "replication/title_record.h"

namespace wavelength {

// What the replication routes need from the rest of a controller. Each function is called on any
// thread, and must not block.
struct ControllerHooks {
  PublicationListener on_publication;
  // The exception: it blocks until the audit record has the publications so far.
  std::function<Status()> wait_for_events;
  std::function<void(const ServerRequest&)> on_origin_token_refusal;
  // Only a leader is certain to know every revocation.
  std::function<bool()> is_leader;
  std::function<bool(const std::string& node_name)> is_revoked;
};

}  // namespace wavelength
