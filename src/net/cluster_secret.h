#pragma once

#include <filesystem>
#include <vector>

#include "net/reloadable.h"
#include "protocol/key_tree.h"
#include "protocol/tokens.h"

namespace wavelength {

class ConnectionRegistry;

Result<KeyTree> ReadKeyTree(const std::filesystem::path& file);
// The file's tree, and then those that are also accepted during a rotation.
Result<std::vector<KeyTree>> ReadAcceptedKeyTrees(const std::filesystem::path& file);

// A node's part of the cluster secret, with the values that it also accepts during a rotation. It
// follows reloads. Thread-safe and cheap to copy.
class ClusterSecret {
 public:
  // Fails, as does a reload, unless the file has the keys of `required_paths`.
  static Result<ClusterSecret> Load(const std::filesystem::path& file,
                                    const std::vector<std::string>& required_paths);

  // The current value first.
  std::shared_ptr<const std::vector<KeyTree>> GetTrees() const;
  // `path` is at or below a required path. The result is cached, so a request must not choose it.
  Signer GetSigner(std::string_view path) const;
  ConnectionRegistry& connections() const { return *connections_; }

 private:
  struct Keys;

  std::shared_ptr<const Reloadable<Keys>> keys_;
  std::shared_ptr<ConnectionRegistry> connections_;
};

}  // namespace wavelength
