#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <thread>

#include "net/http_server.h"
#include "net/metrics.h"
#include "store/database_comparison.h"
#include "store/etcd_credentials.h"
#include "store/etcd_maintainer.h"
#include "store/etcd_process.h"
#include "store/store_peers.h"

namespace wavelength {

// Runs one etcd member on a thread of its own: starts it only when that cannot lose a committed
// write, restarts it when it exits, replaces a damaged database, and bounds its size. Destruction
// kills the member.
class StoreSupervisor {
 public:
  // `trusts_disk` makes the first start use the disk without every member's log, which restores a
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
  Duration RunStep(const std::stop_token& stop);
  Duration HandleExit();
  Duration MonitorMember();
  Duration RecordFailure();
  Duration RunComparisonStep(const std::stop_token& stop);

  // Returns how to start etcd once that is safe. It has no members if the member must rejoin.
  Result<EtcdBootstrap> ChooseBootstrap(const std::stop_token& stop);
  Status StartMember(EtcdBootstrap bootstrap);
  Result<EtcdBootstrap> PrepareRejoin();
  // Kills etcd if it runs, and reads the state of its disk.
  void StopMember();
  bool MustYield();

  // Compares the own database with the others, and records the verdict.
  Status CheckOwnDatabase(std::span<const StoreMemberState> others, const std::stop_token& stop);
  // Fails if the databases that a rejoin may copy differ.
  Status CheckOtherDatabases(std::span<const StoreMemberState> others, const std::stop_token& stop);
  DigestReader MakeDigestReader(const std::stop_token& stop);
  std::optional<EtcdDigest> ComputeDiskDigest(EtcdRevision revision) const;

  StoreMemberState GetState();
  void SetHealth(const Status& health);

  const ClusterConfig config_;
  const StoreConfig store_;
  const std::shared_ptr<const TlsContext> tls_;
  FileDescriptor directory_lock_;
  std::shared_ptr<EtcdCredentials> etcd_credentials_;  // Null without TLS.
  const EtcdGateway member_;
  std::optional<EtcdGateway> other_members_;  // Absent in a cluster of one.
  StorePeers peers_;
  MetricRegistry metrics_;

  mutable std::mutex mutex_;  // Guards the next four.
  StoreMemberState state_;
  Status health_;
  std::shared_ptr<const EtcdHistory> disk_history_;  // Until etcd has a quorum with that disk.
  bool is_outvoted_ = false;                         // etcd must not run on this disk.

  // Used only on thread_, except for maintainer_.is_defragmenting().
  EtcdMaintainer maintainer_;
  std::optional<ChildProcess> process_;
  bool trusts_disk_ = false;
  int failure_count_ = 0;          // Failed starts and exits since the member last had a quorum.
  bool has_write_failed_ = false;  // data_directory was not writable at one of those.
  Instant next_yield_check_time_;

  Instant next_comparison_time_;  // Used only on comparison_thread_.

  std::unique_ptr<TcpServer> server_;
  std::jthread thread_;
  std::jthread comparison_thread_;
};

}  // namespace wavelength
