#pragma once

#include <netinet/in.h>

#include "net/node_settings.h"
#include "tests/net/transport_fixture.h"

namespace wavelength {

// The configuration of one relay and two origins on loopback, with TLS if the parameter is true.
class DataNodeTest : public testing::TestWithParam<bool> {
 protected:
  static constexpr std::string_view kSecret = "the secret of the test cluster";

  TemporaryDirectory directory_ = TemporaryDirectory::Create().value();
  std::vector<FileDescriptor> port_reservations_;
  ClusterConfig config_ = MakeConfig();
  NodeCredentials credentials_ = LoadNodeCredentials(config_).value();

 private:
  // The socket stays bound, so that no other process gets the port.
  uint16_t ReservePort() {
    const int descriptor = port_reservations_.emplace_back(socket(AF_INET, SOCK_STREAM, 0)).get();
    const int is_enabled = 1;
    setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof(address);
    WL_CHECK(bind(descriptor, reinterpret_cast<sockaddr*>(&address), size) == 0);
    getsockname(descriptor, reinterpret_cast<sockaddr*>(&address), &size);
    return ntohs(address.sin_port);
  }

  DataNodeConfig MakeNodeConfig(const std::string& name) {
    DataNodeConfig config{{.name = name, .http_port = ReservePort()}};
    config.probe_port = ReservePort();
    config.egress = 1_Gbps;
    config.worker_count = 2;
    return config;
  }

  ClusterConfig MakeConfig() {
    ClusterConfig config{.secret_file = directory_.path() / "secret", .regions = {{"region-0"}}};
    WriteFileAtomically(config.secret_file, kSecret).value();
    if (GetParam()) config.tls = WriteSelfSignedCertificate(directory_);
    config.controllers.emplace_back().control_port = ReservePort();
    config.origins = {{MakeNodeConfig("origin-0"), ReservePort()},
                      {MakeNodeConfig("origin-1"), ReservePort()}};
    config.relays = {{MakeNodeConfig("relay-0"), "region-0", 1_Gbps, 16_MiB}};
    return config;
  }
};

}  // namespace wavelength
