#pragma once

#include "net/http_router.h"
#include "replication/title_record.h"

namespace wavelength {

// What the replication routes need from the rest of a controller. Each function is called on any
// thread, and must not block unless it says so.
struct ControllerHooks {
  PublicationListener on_publication;
  // It blocks until the audit record has the publications so far.
  std::function<Status()> wait_for_events;
  std::function<void(const ServerRequest&)> on_origin_token_refusal;
  // Only a leader is certain to know every revocation.
  std::function<bool()> is_leader;
  std::function<bool(const std::string& node_name)> is_revoked;
  // Both block. The second revokes the names about which the store has no command, and returns
  // them.
  std::function<Result<pb::Revocations>()> read_revocations;
  std::function<Result<std::vector<std::string>>(const std::set<std::string>&)> restore_revocations;
  std::function<bool(const std::string& title_id)> is_taken_down;
  // Both block. The first stores the states that no operator's command or later state overrides,
  // and returns every title whose takedown is a restored one. The second waits until they are in
  // force on this controller.
  std::function<Result<std::vector<std::string>>(const RecoveredTakedowns&)> restore_takedowns;
  std::function<Status()> wait_for_takedowns;
  // Both block. The first returns StoreBackup.store_times_us. The second has the controllers of
  // those stores and of older ones stopped.
  std::function<Result<std::vector<int64_t>>()> read_store_times;
  std::function<Status(std::span<const int64_t> store_times_us)> mark_store_restored;
};

}  // namespace wavelength
