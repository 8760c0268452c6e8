#include "testbed/cluster/cluster_setup.h"

#include "base/file.h"
#include "protocol/key_tree.h"
#include "protocol/tokens.h"

namespace wavelength {

std::vector<NodeSlot> ListNodeSlots(ClusterConfig& config) {
  std::vector<NodeSlot> slots;
  slots.reserve(config.ListNodes().size());
  for (StoreConfig& node : config.stores) {
    slots.push_back({"store", &node, {&node.http_port, &node.client_port, &node.peer_port}});
  }
  for (ControllerConfig& node : config.controllers) {
    slots.push_back({"controller", &node, {&node.http_port, &node.control_port}});
  }
  for (OriginConfig& node : config.origins) {
    slots.push_back({"origin", &node, {&node.http_port, &node.probe_port, &node.data_port}});
  }
  for (RelayConfig& node : config.relays) {
    slots.push_back({"relay", &node, {&node.http_port, &node.probe_port}});
  }
  return slots;
}

void SetSecretFileNames(ClusterConfig& config) {
  config.secret_file = "cluster_secret";
  config.operator_token_file = "operator_token";
}

void EnableTls(ClusterConfig& config) {
  config.tls = {.ca_file = "ca.pem",
                .certificate_file = "node.pem",
                .key_file = "node.key",
                .revocation_file = "revoked.crl"};
}

Status CreateMissingSecrets(const std::filesystem::path& directory, const ClusterConfig& config) {
  for (const auto& [path, secret] :
       {std::pair(directory / config.secret_file, KeyTree::Generate().Format()),
        {directory / config.operator_token_file, GenerateSecret() + "\n"}}) {
    if (::access(path.c_str(), F_OK) == 0) continue;
    WL_RETURN_IF_ERROR(WriteFileAtomically(path, secret, {.mode = 0600}));
  }
  return {};
}

}  // namespace wavelength
