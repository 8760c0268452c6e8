#pragma once

#include <sys/types.h>

#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "net/reloadable.h"
#include "net/task.h"
#include "protocol/key_tree.h"

namespace wavelength {

// An open connection between two nodes.
struct AuthenticatedConnection {
  std::string id;        // The client's challenge.
  std::string key_path;  // With a flat secret, an accepted connection has its listener's.
  std::string key;       // With which the peer has last proven itself.
  bool is_flat = false;
  // Only in the client. Authenticates the connection again, with the given secret.
  std::function<Task<Status>(const KeyTree&)> renew;
};

// The connections that one cluster secret has authenticated, wherever their sockets have moved.
// After a reload, it has each client prove the current key without interrupting its connection, and
// closes the connections whose key is no longer accepted. Thread-safe.
class ConnectionRegistry final : public CredentialSource {
 public:
  // Returns the accepted values of the secret, the current one first.
  using TreeSource = std::function<std::shared_ptr<const std::vector<KeyTree>>()>;

  explicit ConnectionRegistry(TreeSource get_trees) : get_trees_(std::move(get_trees)) {}

  // The socket's owner closes it without notice.
  void AddConnection(int descriptor, AuthenticatedConnection connection);
  // Replaces the key of the accepted connection with the ID of `renewal`. Returns false if there is
  // none, or if it has another key path.
  bool RenewAcceptedConnection(const AuthenticatedConnection& renewal);
  // Their owners then see the end of the stream.
  void CloseConnections(const std::function<bool(const AuthenticatedConnection&)>& predicate);

  // The commit must follow that of the secret. It blocks until the renewals have ended.
  Result<Commit> PrepareReload() override;

 private:
  struct Entry {
    ino_t inode = 0;  // Tells the socket from a later file with its descriptor.
    AuthenticatedConnection connection;
  };

  Task<> RenewConnection(int descriptor, Entry entry, const KeyTree& tree);
  void RenewClientConnections(const KeyTree& tree);

  const TreeSource get_trees_;
  std::mutex mutex_;
  std::map<int, Entry> entries_by_descriptor_;  // Guarded by mutex_. Some are closed.
};

}  // namespace wavelength
