#include "net/connection_registry.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <algorithm>
#include <latch>

#include "base/file_descriptor.h"
#include "net/event_loop.h"

namespace wavelength {
namespace {

// 0 unless `descriptor` is a socket.
ino_t GetSocketInode(int descriptor) {
  struct stat status{};
  return ::fstat(descriptor, &status) == 0 && S_ISSOCK(status.st_mode) ? status.st_ino : 0;
}

// The duplicate keeps the socket from being replaced between the check and the shutdown.
void ShutDownSocket(int descriptor, ino_t inode) {
  const FileDescriptor duplicate(::fcntl(descriptor, F_DUPFD_CLOEXEC, 0));
  if (GetSocketInode(duplicate.get()) == inode) ::shutdown(duplicate.get(), SHUT_RDWR);
}

Task<> CountDownAfter(Task<> task, std::latch& latch) {
  co_await std::move(task);
  latch.count_down();
}

}  // namespace

void ConnectionRegistry::AddConnection(int descriptor, AuthenticatedConnection connection) {
  const std::scoped_lock lock(mutex_);
  entries_by_descriptor_[descriptor] = {GetSocketInode(descriptor), std::move(connection)};
}

bool ConnectionRegistry::RenewAcceptedConnection(const AuthenticatedConnection& renewal) {
  const std::scoped_lock lock(mutex_);
  for (auto& [descriptor, entry] : entries_by_descriptor_) {
    AuthenticatedConnection& connection = entry.connection;
    if (connection.renew || connection.id != renewal.id) continue;
    if (!connection.is_flat && connection.key_path != renewal.key_path) return false;
    connection = renewal;
    return true;
  }
  return false;
}

void ConnectionRegistry::CloseConnections(
    const std::function<bool(const AuthenticatedConnection&)>& predicate) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(entries_by_descriptor_, [&](const auto& item) {
    const auto& [descriptor, entry] = item;
    if (GetSocketInode(descriptor) != entry.inode) return true;
    if (!predicate(entry.connection)) return false;
    ShutDownSocket(descriptor, entry.inode);
    return true;
  });
}

Result<CredentialSource::Commit> ConnectionRegistry::PrepareReload() {
  return [this] {
    const auto trees = get_trees_();
    int closed_count = 0;
    CloseConnections([&](const AuthenticatedConnection& connection) {
      const bool is_accepted = std::ranges::any_of(*trees, [&](const KeyTree& tree) {
        return tree.FindKey(connection.key_path) == connection.key;
      });
      closed_count += !is_accepted;
      return !is_accepted;
    });
    if (closed_count > 0)
      spdlog::warn("Closed {} connections of a former cluster secret", closed_count);
    RenewClientConnections(trees->front());
  };
}

void ConnectionRegistry::RenewClientConnections(const KeyTree& tree) {
  std::unique_lock lock(mutex_);
  std::map<int, Entry> outdated = entries_by_descriptor_;
  lock.unlock();
  std::erase_if(outdated, [&](const auto& item) {
    const AuthenticatedConnection& connection = item.second.connection;
    return !connection.renew || tree.FindKey(connection.key_path) == connection.key;
  });
  std::latch latch(std::ssize(outdated));
  const EventLoop loop("renewal");
  for (const auto& [descriptor, entry] : outdated)
    SpawnTask(loop.executor(), CountDownAfter(RenewConnection(descriptor, entry, tree), latch));
  latch.wait();
}

Task<> ConnectionRegistry::RenewConnection(int descriptor, Entry entry, const KeyTree& tree) {
  const Status status = co_await entry.connection.renew(tree);
  if (!status) {
    spdlog::warn("A connection will close with the former cluster secret: {}",
                 status.error().message);
    co_return;
  }
  const std::scoped_lock lock(mutex_);
  const auto current = entries_by_descriptor_.find(descriptor);
  if (current != entries_by_descriptor_.end() && current->second.inode == entry.inode)
    current->second.connection.key = tree.FindKey(entry.connection.key_path).value_or("");
}

}  // namespace wavelength
