#include "benchmarks/hls/nginx_cluster.h"

#include "base/file.h"
#include "benchmarks/hls/hls_media.h"
#include "net/tcp.h"
#include "testbed/cluster/interruption.h"
#include "testbed/init/certificates.h"

namespace wavelength {
namespace {

constexpr Duration kStartTimeout = 30s;

constexpr std::string_view kConfigFormat = R"(
daemon off;
user root;
pid nginx.pid;
error_log stderr emerg;  # The cache loader reports each file that is evicted during its scan.
events {{ worker_connections 8192; }}
http {{
  access_log off;
  client_body_temp_path temp;
  fastcgi_temp_path temp;
  proxy_temp_path temp;
  scgi_temp_path temp;
  uwsgi_temp_path temp;
  sendfile on;
  tcp_nopush on;
  keepalive_requests 1000000;
  ssl_certificate ../node.pem;
  ssl_certificate_key ../node.key;
  ssl_protocols TLSv1.3;
  proxy_ssl_protocols TLSv1.3;
  {role_directives}
}}
)";

constexpr std::string_view kOriginDirectivesFormat =
    "server {{ listen 80 backlog=4096 {ssl}; root ../media; }}";

constexpr std::string_view kRelayDirectivesFormat = R"(
  proxy_cache_path cache keys_zone=segments:16m max_size={cache_size} inactive=1d
                   use_temp_path=off manager_files=10000;
  upstream origins {{
    {origin_servers}
    keepalive 256;
    keepalive_requests 1000000;
  }}
  server {{
    listen 80 backlog=4096 {ssl};
    proxy_http_version 1.1;
    proxy_buffer_size 64k;
    proxy_buffers 8 64k;
    proxy_cache segments;
    proxy_cache_key $uri;
    proxy_cache_valid 200 206 1d;
    proxy_cache_lock on;
    location ~ \.m3u8$ {{
      proxy_pass {scheme}://origins;
      proxy_set_header Connection "";
      gzip on;
      gzip_types *;
    }}
    location ~ ^(?<file>.+)/(?<byte_range>\d+-\d+)$ {{
      proxy_pass {scheme}://origins$file;
      proxy_set_header Connection "";
      proxy_set_header Range bytes=$byte_range;
    }}
  }}
)";

// All nodes share one certificate. Returns a context that trusts it.
Result<std::shared_ptr<const TlsContext>> CreateCertificates(
    const ClusterConfig& cluster, const ShapedNetwork& network,
    const std::filesystem::path& directory) {
  const KeyPairFiles authority{directory / "ca.pem", directory / "ca.key"};
  std::vector<std::string> hosts;
  hosts.reserve(cluster.relays.size());
  for (const RelayConfig& relay : cluster.relays) hosts.push_back(network.GetAddress(relay.name));
  WL_RETURN_IF_ERROR(CreateCertificateAuthority(authority));
  WL_RETURN_IF_ERROR(
      IssueHostCertificate(authority, hosts, {directory / "node.pem", directory / "node.key"}));
  return TlsContext::Load(authority.certificate);
}

// The cache manager needs nginx's master process. A PID namespace makes its children exit with it.
Result<ChildProcess> StartNginx(std::string_view role_directives, int namespace_descriptor,
                                const std::filesystem::path& directory) {
  WL_RETURN_IF_ERROR(CreateDirectories(directory));
  WL_RETURN_IF_ERROR(WriteFileAtomically(
      directory / "nginx.conf",
      fmt::format(kConfigFormat, fmt::arg("role_directives", role_directives))));
  return ChildProcess::Start({.arguments = {"unshare", "--pid", "--kill-child", "/usr/sbin/nginx",
                                            "-p", directory, "-c", "nginx.conf", "-e", "stderr"},
                              .network_namespace_descriptor = namespace_descriptor,
                              .is_group_leader = true});
}

Status WaitUntilListening(const std::string& address) {
  const Instant deadline = ReadClock() + kStartTimeout;
  while (true) {
    const Result<StreamSocket> socket = RunBlocking(ConnectTcp(address, nullptr, kStartTimeout));
    if (socket) return {};
    if (ReadClock() > deadline) return socket.error().WithContext("nginx did not start");
    WL_RETURN_IF_ERROR(SleepUnlessInterrupted(ReadClock() + 50ms));
  }
}

}  // namespace

Result<NginxCluster> StartNginxCluster(const ClusterConfig& cluster, const ShapedNetwork& network,
                                       const TitleList& titles,
                                       const std::filesystem::path& directory) {
  WL_RETURN_IF_ERROR(CreateMediaFiles(titles, directory / "media"));
  WL_ASSIGN_OR_RETURN(const auto tls, CreateCertificates(cluster, network, directory));
  const bool uses_tls = network.profile().uses_tls;
  const std::string_view ssl = uses_tls ? "ssl" : "";
  std::vector<ChildProcess> processes;
  const auto start_node = [&](const std::string& name, std::string_view directives) -> Status {
    WL_ASSIGN_OR_RETURN(
        ChildProcess process,
        StartNginx(directives, network.GetNamespaceDescriptor(name), directory / name));
    processes.push_back(std::move(process));
    return WaitUntilListening(FormatNginxAddress(network, name));
  };
  std::string origin_servers;
  for (const OriginConfig& origin : cluster.origins) {
    WL_RETURN_IF_ERROR(
        start_node(origin.name, fmt::format(kOriginDirectivesFormat, fmt::arg("ssl", ssl))));
    origin_servers += fmt::format("server {};", FormatNginxAddress(network, origin.name));
  }
  for (const RelayConfig& relay : cluster.relays) {
    WL_RETURN_IF_ERROR(start_node(
        relay.name,
        fmt::format(kRelayDirectivesFormat, fmt::arg("cache_size", relay.buffer_size.count()),
                    fmt::arg("origin_servers", origin_servers), fmt::arg("ssl", ssl),
                    fmt::arg("scheme", uses_tls ? "https" : "http"))));
  }
  return NginxCluster{std::move(processes), uses_tls ? tls : nullptr};
}

std::string FormatNginxAddress(const ShapedNetwork& network, const std::string& node) {
  return network.GetAddress(node) + ":80";
}

}  // namespace wavelength
