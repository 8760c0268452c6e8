#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <unordered_map>
#include <vector>

#include "net/rpc_connection.h"
#include "protocol/node.pb.h"

namespace wavelength {

// The relays that can pass calls to this controller. Thread-safe.
class RelayDirectory {
 public:
  struct Entry {
    pb::NodeHello hello;
    std::shared_ptr<RpcConnection> connection;  // For calls.
  };

  // Lists the relay for as long as `entry` has an owner.
  void AddRelay(const std::shared_ptr<const Entry>& entry);

  // In the order of their names.
  std::vector<std::shared_ptr<const Entry>> ListRelays(const std::string& region) const;

  // Makes the relay at `relay_url`, if it is listed, prefer the TLS handshakes of `viewer_ip`.
  void AnnounceViewer(const std::string& relay_url, const std::string& viewer_ip) const;

 private:
  mutable std::mutex mutex_;
  std::map<std::string, std::map<std::string, std::weak_ptr<const Entry>>> relays_by_region_;
  std::unordered_map<std::string, std::weak_ptr<const Entry>> relays_by_url_;
};

}  // namespace wavelength
