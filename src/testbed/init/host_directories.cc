#include "testbed/init/host_directories.h"

#include <set>

#include "base/file.h"
#include "testbed/cluster/cluster_setup.h"
#include "testbed/init/certificates.h"
#include "testbed/init/host_secrets.h"

namespace wavelength {
namespace {

constexpr std::string_view kHostsDirectoryName = "hosts";

Status CopyPrivateFile(const std::filesystem::path& source,
                       const std::filesystem::path& directory) {
  WL_ASSIGN_OR_RETURN(const std::string contents, ReadFile(source));
  return WriteFileAtomically(directory / source.filename(), contents,
                             {.sync = false, .mode = 0600});
}

// The names that give the certificate of `host` its access to etcd.
std::vector<std::string> ListStoreNames(const ClusterConfig& config, const std::string& host) {
  const auto has_role = [&](const auto& nodes) {
    return std::ranges::count(nodes, host, &NodeConfig::host) > 0;
  };
  if (has_role(config.stores)) return {std::string(kStoreClientName), std::string(kStorePeerName)};
  if (has_role(config.controllers)) return {std::string(kStoreClientName)};
  return {};
}

// Deletes a certificate whose names are not `store_names`, and revokes one that has others.
Status RetireOutdatedCertificate(const KeyPairFiles& authority,
                                 const std::filesystem::path& database,
                                 const std::filesystem::path& certificate,
                                 const std::vector<std::string>& store_names) {
  bool has_extra_name = false;
  bool lacks_name = false;
  for (const std::string_view name : {kStoreClientName, kStorePeerName}) {
    WL_ASSIGN_OR_RETURN(const bool has_name, HasCertificateName(certificate, name));
    const bool needs_name = std::ranges::count(store_names, name) > 0;
    has_extra_name |= has_name && !needs_name;
    lacks_name |= !has_name && needs_name;
  }
  if (has_extra_name) WL_RETURN_IF_ERROR(RevokeCertificate(authority, database, certificate));
  return has_extra_name || lacks_name ? RemoveRecursively(certificate) : Status();
}

// Also covers the directories of hosts that the configuration no longer has.
Status RetireOutdatedCertificates(const std::filesystem::path& directory,
                                  const ClusterConfig& config, const KeyPairFiles& authority) {
  const std::filesystem::path database = directory / "revocations";
  WL_RETURN_IF_ERROR(CreateDirectories(directory / kHostsDirectoryName));
  WL_ASSIGN_OR_RETURN(const auto host_directories, ListDirectory(directory / kHostsDirectoryName));
  for (const std::filesystem::path& host_directory : host_directories) {
    WL_RETURN_IF_ERROR(RetireOutdatedCertificate(
        authority, database, host_directory / config.tls->certificate_file.filename(),
        ListStoreNames(config, host_directory.filename())));
  }
  if (config.tls->revocation_file.empty()) return {};
  return WriteRevocationList(authority, database, config.tls->revocation_file);
}

}  // namespace

std::filesystem::path GetHostDirectory(const std::filesystem::path& directory,
                                       const std::string& host) {
  return directory / kHostsDirectoryName / host;
}

Status WriteHostDirectories(const std::filesystem::path& directory, const ClusterConfig& config,
                            const std::vector<std::string>& host_aliases) {
  const TlsConfig& tls = *config.tls;
  const KeyPairFiles authority{tls.ca_file, directory / kAuthorityKeyFileName};
  WL_RETURN_IF_ERROR(CreateCertificateAuthority(authority));
  const KeyPairFiles store_authority{directory / "store_ca.pem", directory / "store_ca.key"};
  WL_RETURN_IF_ERROR(CreateStoreAuthority(authority, store_authority));
  WL_RETURN_IF_ERROR(RetireOutdatedCertificates(directory, config, store_authority));
  std::set<std::string> hosts;
  for (const NodeConfig* node : config.ListNodes()) hosts.insert(node->host);
  for (const std::string& host : hosts) {
    const std::filesystem::path target = GetHostDirectory(directory, host);
    WL_RETURN_IF_ERROR(CreateDirectories(target));
    WL_RETURN_IF_ERROR(CopyPrivateFile(directory / kClusterConfigFileName, target));
    WL_RETURN_IF_ERROR(CopyPrivateFile(tls.ca_file, target));
    WL_RETURN_IF_ERROR(WriteHostSecrets(config, host, target));
    std::vector<std::string> names = ListStoreNames(config, host);
    if (!tls.revocation_file.empty() && std::ranges::count(names, kStorePeerName) > 0) {
      WL_RETURN_IF_ERROR(CopyPrivateFile(tls.revocation_file, target));
    }
    const KeyPairFiles& issuer = names.empty() ? authority : store_authority;
    names.insert(names.end(), host_aliases.begin(), host_aliases.end());
    names.push_back(host);
    WL_RETURN_IF_ERROR(IssueHostCertificate(
        issuer, names,
        {target / tls.certificate_file.filename(), target / tls.key_file.filename()}));
  }
  return {};
}

}  // namespace wavelength
