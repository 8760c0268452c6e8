#pragma once

#include <filesystem>
#include <set>

#include "net/cluster_secret.h"
#include "net/reloadable.h"

namespace wavelength {

// The keys of a relay that reloads have retired within kHeartbeatTokenExtension, so that heartbeats
// stay valid after a restart; docs/security.md has the format. It never holds a key that nodes
// still accept. Register it after `secret`. Not thread-safe.
class RetiredKeyFile final : public CredentialSource {
 public:
  RetiredKeyFile(ClusterSecret secret, std::string key_path,
                 const std::filesystem::path& data_directory);

  // The Unix time at which each key expires. A missing or damaged file has none.
  std::map<std::string, Duration> ReadExpiriesByKey() const;

 private:
  Result<Commit> PrepareReload() override;
  void UpdateFile();

  const ClusterSecret secret_;
  const std::string key_path_;
  const std::filesystem::path path_;
  std::set<std::string> accepted_keys_;
};

}  // namespace wavelength
