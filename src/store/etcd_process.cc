#include "store/etcd_process.h"

#include "base/quoted_text.h"
#include "store/etcd_credentials.h"
#include "store/etcd_gateway.h"

namespace wavelength {
namespace {

void AppendTlsArguments(const TlsConfig& tls, const StoreConfig& store,
                        std::vector<std::string>& arguments) {
  // A peer with several addresses may connect from one that its certificate does not name.
  arguments.emplace_back("--experimental-peer-skip-client-san-verification=true");
  const std::string key_pair = EtcdCredentials::GetCertificatePath(store);
  // --client-cert-allowed-hostname would also refuse etcd's own JSON gateway.
  const std::string authority =
      tls.check_store_roles ? EtcdCredentials::GetAuthorityPath(store) : tls.ca_file;
  for (const std::string_view prefix : {"--", "--peer-"}) {
    arguments.push_back(fmt::format("{}trusted-ca-file={}", prefix, authority));
    arguments.push_back(fmt::format("{}cert-file={}", prefix, key_pair));
    arguments.push_back(fmt::format("{}key-file={}", prefix, key_pair));
    arguments.push_back(fmt::format("{}client-cert-auth=true", prefix));
  }
  if (tls.check_store_roles) {
    arguments.push_back(fmt::format("--peer-cert-allowed-hostname={}", kStorePeerName));
  }
  if (tls.revocation_file.empty()) return;
  const std::string revocation_list = EtcdCredentials::GetRevocationListPath(store);
  arguments.push_back("--client-crl-file=" + revocation_list);
  arguments.push_back("--peer-crl-file=" + revocation_list);
}

std::vector<std::string> BuildArguments(const ClusterConfig& config, const StoreConfig& store,
                                        const EtcdBootstrap& bootstrap) {
  StoreConfig listener = store;
  // etcd takes 0.0.0.0 for all addresses of both families, and fails on :: if the host lacks IPv6.
  listener.host = store.bind_address == "::" ? "0.0.0.0" : store.bind_address;
  std::vector<std::string> members;
  members.reserve(bootstrap.members.size());
  for (const EtcdMember& member : bootstrap.members) {
    members.push_back(member.name + "=" + member.peer_url);
  }
  const std::string client_url = FormatEtcdUrl(config, store, store.client_port);
  std::vector<std::string> arguments = {
      "etcd",
      "--name=" + store.name,
      "--data-dir=" + GetEtcdDirectory(store).native(),
      "--listen-client-urls=" + FormatEtcdUrl(config, listener, store.client_port),
      "--listen-peer-urls=" + FormatEtcdUrl(config, listener, store.peer_port),
      "--advertise-client-urls=" + client_url,
      "--initial-advertise-peer-urls=" + FormatEtcdUrl(config, store, store.peer_port),
      fmt::format("--initial-cluster={}", fmt::join(members, ",")),
      fmt::format("--initial-cluster-state={}", bootstrap.is_new_cluster ? "new" : "existing"),
      fmt::format("--quota-backend-bytes={}", store.quota.count()),
      "--cors=" + client_url,  // The default lets any web page read the replies.
      "--heartbeat-interval=40",
      "--election-timeout=400",
      "--pre-vote=true",                // A member that resumes must not depose the leader.
      "--strict-reconfig-check=false",  // The check delays a rejoin by 5 s.
      "--snapshot-count=5000",          // Bounds the entries that etcd keeps in memory.
      "--logger=zap",
      "--log-level=error",
  };
  if (config.tls) AppendTlsArguments(*config.tls, store, arguments);
  return arguments;
}

}  // namespace

std::filesystem::path GetEtcdDirectory(const StoreConfig& store) {
  return store.data_directory / "etcd";
}

Result<ChildProcess> StartEtcdProcess(const ClusterConfig& config, const StoreConfig& store,
                                      const EtcdBootstrap& bootstrap) {
  // Only etcd 3.4 needs the first setting. Later versions refuse it as a flag, and ignore the
  // variable. Without the others, etcd would reach its peers through the host's https_proxy.
  return ChildProcess::Start({.arguments = BuildArguments(config, store, bootstrap),
                              .environment = {"ETCD_EXPERIMENTAL_BACKEND_BBOLT_FREELIST_TYPE=map",
                                              "NO_PROXY=*", "no_proxy=*"}});
}

// The supervisor reads etcd's write-ahead log and passes an experimental flag, and a minor release
// may change either.
Status CheckEtcdVersion() {
  const Result<std::string> output = RunProcess({.arguments = {"etcd", "--version"}});
  if (!output) return output.error().WithContext("the package etcd-server is required");
  const std::string first_line = output->substr(0, output->find('\n'));
  for (const std::string_view prefix : {"etcd Version: 3.4.", "etcd Version: 3.5."}) {
    if (first_line.starts_with(prefix)) return {};
  }
  return MakeInvalidArgument(
      "the store needs etcd 3.4 or 3.5 first in PATH, but `etcd --version` prints {}",
      QuoteText(first_line));
}

}  // namespace wavelength
