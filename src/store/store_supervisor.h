#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <thread>

#include "net/http_client.h"
#include "net/http_router.h"
#include "net/metrics.h"
#include "store/etcd_maintainer.h"
#include "store/etcd_process.h"
#include "store/start_policy.h"

namespace wavelength {

struct StoreSupervisorOptions {
  ClusterConfig config;
  StoreConfig store;
  std::shared_ptr<const TlsContext> tls;
  // Makes the first start use the disk without comparing logs, which restores a quorum when another
  // member is permanently lost. Off because a rolled-back disk then loses confirmed writes; see
  // journal/store-restart.md.
  bool trusts_disk = false;
};

// Runs one etcd member on a thread of its own: starts it only when that cannot lose a committed
// write, restarts it when it exits, and bounds its database. Destruction kills the member.
class StoreSupervisor {
 public:
  explicit StoreSupervisor(StoreSupervisorOptions options);
  ~StoreSupervisor();

  // The other supervisors need these routes at the store's HTTP port. The supervisor must outlive
  // the server that runs them.
  void AddRoutes(HttpRouter& router);

  // Call once, when the routes are served.
  void Start();

  // Succeeds if the member recently answered a linearizable read. Thread-safe.
  Status CheckHealth() const;

 private:
  // Each returns the delay before the next step.
  Duration RunStep();
  Duration HandleExit();
  Duration MonitorMember();

  Status StartMember();
  Result<EtcdBootstrap> PrepareStart();
  Result<EtcdBootstrap> PrepareRejoin();
  Result<std::vector<StoreMemberState>> FetchOtherStates();
  StoreMemberState GetState();
  void SetHealth(const Status& health);

  StoreSupervisorOptions options_;
  const EtcdGateway member_;
  std::optional<EtcdGateway> other_members_;  // Absent in a cluster of one.
  HttpClient http_;
  MetricRegistry metrics_;

  mutable std::mutex mutex_;
  StoreMemberState state_;  // Guarded by mutex_.
  Status health_;           // Guarded by mutex_.

  // Used only on thread_.
  EtcdMaintainer maintainer_;
  std::optional<ChildProcess> process_;
  int exit_count_ = 0;  // Since the member last had a quorum.

  std::jthread thread_;
};

}  // namespace wavelength
