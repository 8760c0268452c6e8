#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <thread>

#include "net/http_client.h"
#include "net/http_server.h"
#include "net/metrics.h"
#include "store/etcd_credentials.h"
#include "store/etcd_maintainer.h"
#include "store/etcd_process.h"
#include "store/start_policy.h"

namespace wavelength {

// Runs one etcd member on a thread of its own: starts it only when that cannot lose a committed
// write, restarts it when it exits, and bounds its database. Destruction kills the member.
class StoreSupervisor {
 public:
  // `trusts_disk` makes the first start use the disk without comparing logs, which restores a
  // quorum when another member is permanently lost. It is off by default because a rolled-back disk
  // then loses confirmed writes; see journal/store-restart.md.
  static Result<std::unique_ptr<StoreSupervisor>> Start(const ClusterConfig& config,
                                                        std::string_view name,
                                                        bool trusts_disk = false);
  ~StoreSupervisor();

 private:
  StoreSupervisor(const ClusterConfig& config, const StoreConfig& store,
                  const std::shared_ptr<const TlsContext>& tls);

  HttpRouter MakeRouter();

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

  const ClusterConfig config_;
  const StoreConfig store_;
  FileDescriptor directory_lock_;
  std::shared_ptr<EtcdCredentials> etcd_credentials_;  // Null without TLS.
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
  bool trusts_disk_ = false;
  int exit_count_ = 0;  // Since the member last had a quorum.

  std::unique_ptr<TcpServer> server_;
  std::jthread thread_;
};

}  // namespace wavelength
