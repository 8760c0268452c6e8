#pragma once

#include "base/check.h"
#include "base/file.h"
#include "store/etcd_membership.h"
#include "store/store_supervisor.h"
#include "tests/base/wait_until.h"

namespace wavelength {

// A supervised etcd cluster on a loopback address that only this process uses.
class TestStore {
 public:
  explicit TestStore(int member_count = 1, Bytes quota = 8_GiB) {
    config.secret_file = config.operator_token_file = directory.path() / "secret";
    WriteFileAtomically(config.secret_file, kSecret).value();
    for (int index = 0; index < member_count; ++index) {
      StoreConfig& store = AddNode(config.stores, "store");
      store.client_port = next_port_++;
      store.peer_port = next_port_++;
      store.quota = quota;
    }
    Start();
  }

  void Start() {
    for (const StoreConfig& store : config.stores) {
      supervisors_.push_back(StoreSupervisor::Start(config, store.name).value());
    }
    const EtcdGateway gateway(GetEndpoints());
    WL_CHECK(WaitUntil([&] { return HasQuorum(gateway, 100ms); }, 60s));
  }

  void Stop() { supervisors_.clear(); }

  EtcdEndpoints GetEndpoints() const { return LoadEtcdEndpoints(config).value(); }

  template <typename Node>
  Node& AddNode(std::vector<Node>& nodes, std::string_view role) {
    Node& node = nodes.emplace_back();
    node.name = fmt::format("{}-{}", role, nodes.size() - 1);
    const pid_t pid = ::getpid();
    node.host = node.bind_address =
        fmt::format("127.{}.{}.{}", 1 + (pid >> 16), pid >> 8 & 255, pid & 255);
    node.http_port = next_port_++;
    node.data_directory = directory.path() / node.name;
    return node;
  }

  static constexpr char kSecret[] = "a secret for tests only";

  const TemporaryDirectory directory = TemporaryDirectory::Create().value();
  ClusterConfig config;

 private:
  uint16_t next_port_ = 23100;
  std::vector<std::unique_ptr<StoreSupervisor>> supervisors_;
};

}  // namespace wavelength
