#pragma once

#include <map>

#include "replication/controller_hooks.h"
#include "replication/title_store.h"
#include "store/etcd_client.h"

namespace wavelength {

// Below it, each request that changes publications has a prefix; see TitleStore::TrackEvents.
inline constexpr char kUnloggedEventPrefix[] = "/wavelength/unlogged-publications/";

// Blocks until the audit record has the reported publications, then clears the events of `store`.
Status WaitForEvents(const TitleStore& store, const ControllerHooks& hooks);

// Logs the publications that a request has stored and not logged, because its controller crashed or
// did not learn the write's outcome. Not thread-safe.
class AbandonedEventReporter {
 public:
  // A running request logs its events sooner after its last write.
  static constexpr Duration kTimeout = 10s;

  // It uses only the first two of `hooks`.
  AbandonedEventReporter(EtcdClient etcd, ControllerHooks hooks)
      : etcd_(std::move(etcd)), hooks_(std::move(hooks)) {}

  // Blocks. Reports the events of each request that has written none for kTimeout.
  Status ReportEvents(Instant now);

 private:
  struct Request {
    std::string last_key;
    Instant change_time;  // When `last_key` was first seen.
  };

  Status ReportRequestEvents(const std::string& prefix);

  const EtcdClient etcd_;
  const ControllerHooks hooks_;
  std::map<std::string, Request> requests_by_prefix_;
};

}  // namespace wavelength
