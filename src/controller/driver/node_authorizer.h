#pragma once

#include "controller/driver/settings_view.h"
#include "net/authentication.h"

namespace wavelength {

// Decides whether the messages of one control connection may reach the core.
class NodeAuthorizer {
 public:
  // `settings` must outlive it.
  NodeAuthorizer(AuthenticatedPeer peer, uint32_t shard, const SettingsView& settings)
      : peer_(std::move(peer)), shard_(shard), settings_(settings) {}

  // Fails unless the peer has the key of the node in its hello.
  Status AuthenticateMessage(const pb::NodeMessage& message);
  bool IsRevoked() const {
    return settings_.HasSetting(pb::OperatorRecord::REVOKE_NODE, node_name_);
  }
  uint32_t shard() const { return shard_; }
  // Empty before the hello.
  const std::string& node_name() const { return node_name_; }

 private:
  AuthenticatedPeer peer_;
  uint32_t shard_;
  const SettingsView& settings_;
  std::string node_name_;
};

}  // namespace wavelength
