#pragma once

#include <filesystem>
#include <mutex>
#include <span>
#include <thread>

#include "net/authentication.h"
#include "protocol/node.pb.h"
#include "store/etcd_client.h"

namespace wavelength {

// Fails if a StoreFence has stopped the controller of `data_directory`, unless `etcd` is now the
// restored store or a newer one. Blocks.
Status CheckStoreIsCurrent(const EtcdClient& etcd, const std::filesystem::path& data_directory);

// Stops a controller whose store a restore has replaced; see docs/store.md. Epochs cannot do that,
// because they order the leaders of one log only. Thread-safe.
class StoreFence {
 public:
  StoreFence(EtcdClient etcd, std::filesystem::path data_directory, ClusterSecret secret);

  // Absent until the store has answered.
  std::optional<pb::StoreIdentity> GetIdentity() const;
  // A serialized NodeCommand that has only that identity, to be appended to another.
  std::string GetCommandSuffix() const;

  // For a backup: the creation times of this store and of the later ones that it has replaced.
  // Blocks.
  Result<std::vector<int64_t>> ReadStoreTimes() const;
  // Makes this store supersede all older ones, and those of `store_times_us`. Blocks.
  Status MarkRestored(std::span<const int64_t> store_times_us);

  // A signed statement for the other controllers. Empty unless this store is restored.
  std::string FormatNotice() const;
  // Ends the process if `notice` is authentic and its store supersedes this one.
  void HandleNotice(std::string_view notice) const;
  // For a notice in a request. Its sender can be a lost controller that the configuration no longer
  // lists, and whose store was created while a clock was ahead. So it does not stop the controller
  // of a restored store, and a creation time in the future is ignored.
  void HandleUnsolicitedNotice(std::string_view notice) const;

 private:
  Status RefreshIdentity();

  const EtcdClient etcd_;
  const std::filesystem::path data_directory_;
  const ClusterSecret secret_;
  mutable std::mutex mutex_;  // Guards the next two members.
  std::optional<pb::StoreIdentity> identity_;
  std::string command_suffix_;
  std::jthread thread_;
};

}  // namespace wavelength
