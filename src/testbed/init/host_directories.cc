#include "testbed/init/host_directories.h"

#include <unistd.h>
#include <xxhash.h>

#include <set>

#include "base/file.h"
#include "base/number_text.h"
#include "testbed/cluster/cluster_setup.h"
#include "testbed/init/certificates.h"
#include "testbed/init/host_secrets.h"

namespace wavelength {
namespace {

constexpr std::string_view kHostsDirectoryName = "hosts";
// It has a subdirectory for each host, with its unrevoked certificates that etcd accepts.
constexpr std::string_view kIssuedDirectoryName = "issued";
constexpr std::string_view kExclusionFileName = "origins_excluded_from_store";

bool HasFile(const std::filesystem::path& path) { return ::access(path.c_str(), F_OK) == 0; }

bool HasHost(const auto& nodes, const std::string& host) {
  return std::ranges::count(nodes, host, &NodeConfig::host) > 0;
}

Status CopyPrivateFile(const std::filesystem::path& source,
                       const std::filesystem::path& directory) {
  WL_ASSIGN_OR_RETURN(const std::string contents, ReadFile(source));
  return WriteFileAtomically(directory / source.filename(), contents,
                             {.sync = false, .mode = 0600});
}

// Only the hosts that viewers reach get the public certificate, its key and the territories' files.
Status CopyViewerFiles(const std::filesystem::path& directory, const ClusterConfig& config,
                       const std::string& host) {
  if (!HasHost(config.controllers, host) && !HasHost(config.relays, host)) return {};
  std::set sources{config.tls->public_certificate_file, config.tls->public_key_file};
  for (const TerritoryConfig& territory : config.territories) {
    sources.insert({territory.subnet_file, territory.maxmind_file});
  }
  for (const auto& source : sources) {
    const std::filesystem::path relative_path = source.lexically_normal().lexically_relative(
        std::filesystem::absolute(directory).lexically_normal());
    if (relative_path.empty() || *relative_path.begin() == ".." || !HasFile(source)) continue;
    const auto target = (GetHostDirectory(directory, host) / relative_path).parent_path();
    WL_RETURN_IF_ERROR(CreateDirectories(target));
    WL_RETURN_IF_ERROR(CopyPrivateFile(source, target));
  }
  return {};
}

// The names that give the certificate of `host` its access to etcd.
std::vector<std::string> ListStoreNames(const std::filesystem::path& directory,
                                        const ClusterConfig& config, const std::string& host) {
  if (HasHost(config.stores, host)) {
    return {std::string(kStoreClientName), std::string(kStorePeerName)};
  }
  const bool is_client = HasHost(config.controllers, host) ||
                         (HasHost(config.origins, host) && !AreOriginsExcludedFromStore(directory));
  return is_client ? std::vector{std::string(kStoreClientName)} : std::vector<std::string>();
}

struct NameDifference {
  bool has_extra_name = false;
  bool lacks_name = false;
};

Result<NameDifference> CompareStoreNames(const std::filesystem::path& certificate,
                                         const std::vector<std::string>& store_names) {
  NameDifference difference;
  for (const std::string_view name : {kStoreClientName, kStorePeerName}) {
    WL_ASSIGN_OR_RETURN(const bool has_name, HasCertificateName(certificate, name));
    const bool needs_name = std::ranges::count(store_names, name) > 0;
    difference.has_extra_name |= has_name && !needs_name;
    difference.lacks_name |= !has_name && needs_name;
  }
  return difference;
}

// Keeps a copy of a certificate that etcd accepts, because a renewal deletes the host's.
Status RecordCertificate(const std::filesystem::path& directory, const std::string& host,
                         const std::filesystem::path& certificate) {
  WL_ASSIGN_OR_RETURN(const bool is_client, HasCertificateName(certificate, kStoreClientName));
  if (!is_client) return {};
  WL_ASSIGN_OR_RETURN(const std::string text, ReadFile(certificate));
  const std::filesystem::path copy =
      directory / kIssuedDirectoryName / host /
      (FormatHexWord(XXH3_64bits(text.data(), text.size())) + ".pem");
  if (HasFile(copy)) return {};
  WL_RETURN_IF_ERROR(CreateDirectories(copy.parent_path()));
  return WriteFileAtomically(copy, text);
}

Result<std::vector<std::filesystem::path>> ListOrCreateDirectory(
    const std::filesystem::path& path) {
  WL_RETURN_IF_ERROR(CreateDirectories(path));
  return ListDirectory(path);
}

// Also covers the directories of hosts that the configuration no longer has.
Status RemoveOutdatedCertificates(const std::filesystem::path& directory,
                                  const ClusterConfig& config) {
  WL_ASSIGN_OR_RETURN(const auto host_directories,
                      ListOrCreateDirectory(directory / kHostsDirectoryName));
  for (const std::filesystem::path& host_directory : host_directories) {
    const std::string host = host_directory.filename();
    const auto certificate = host_directory / config.tls->certificate_file.filename();
    WL_RETURN_IF_ERROR(RecordCertificate(directory, host, certificate));
    WL_ASSIGN_OR_RETURN(const NameDifference difference,
                        CompareStoreNames(certificate, ListStoreNames(directory, config, host)));
    if (difference.has_extra_name || difference.lacks_name) {
      WL_RETURN_IF_ERROR(RemoveRecursively(certificate));
    }
  }
  return {};
}

// Revokes every certificate that was ever issued with more access than its host now needs.
Status RevokeOutdatedCertificates(const std::filesystem::path& directory,
                                  const ClusterConfig& config, const KeyPairFiles& authority) {
  const std::filesystem::path database = directory / "revocations";
  WL_ASSIGN_OR_RETURN(const auto host_directories,
                      ListOrCreateDirectory(directory / kIssuedDirectoryName));
  for (const std::filesystem::path& host_directory : host_directories) {
    const auto store_names = ListStoreNames(directory, config, host_directory.filename());
    WL_ASSIGN_OR_RETURN(const auto certificates, ListDirectory(host_directory));
    for (const std::filesystem::path& certificate : certificates) {
      if (certificate.extension() != ".pem") continue;
      WL_ASSIGN_OR_RETURN(const auto difference, CompareStoreNames(certificate, store_names));
      if (!difference.has_extra_name) continue;
      WL_RETURN_IF_ERROR(RevokeCertificate(authority, database, certificate));
      WL_RETURN_IF_ERROR(RemoveRecursively(certificate));
    }
  }
  if (config.tls->revocation_file.empty()) return {};
  return WriteRevocationList(authority, database, config.tls->revocation_file);
}

}  // namespace

std::filesystem::path GetHostDirectory(const std::filesystem::path& directory,
                                       const std::string& host) {
  return directory / kHostsDirectoryName / host;
}

bool AreOriginsExcludedFromStore(const std::filesystem::path& directory) {
  return HasFile(directory / kExclusionFileName);
}

Status ExcludeOriginsFromStore(const std::filesystem::path& directory) {
  return WriteFileAtomically(directory / kExclusionFileName, "");
}

Status WriteHostDirectories(const std::filesystem::path& directory, const ClusterConfig& config,
                            const std::vector<std::string>& host_aliases) {
  const TlsConfig& tls = *config.tls;
  const KeyPairFiles authority{tls.ca_file, directory / kAuthorityKeyFileName};
  WL_RETURN_IF_ERROR(CreateCertificateAuthority(authority));
  const KeyPairFiles store_authority{directory / "store_ca.pem", directory / "store_ca.key"};
  if (!HasFile(store_authority.certificate)) WL_RETURN_IF_ERROR(ExcludeOriginsFromStore(directory));
  WL_RETURN_IF_ERROR(CreateStoreAuthority(authority, store_authority));
  WL_RETURN_IF_ERROR(RemoveOutdatedCertificates(directory, config));
  WL_RETURN_IF_ERROR(RevokeOutdatedCertificates(directory, config, store_authority));
  std::set<std::string> hosts;
  for (const NodeConfig* node : config.ListNodes()) hosts.insert(node->host);
  for (const std::string& host : hosts) {
    const std::filesystem::path target = GetHostDirectory(directory, host);
    WL_RETURN_IF_ERROR(CreateDirectories(target));
    WL_RETURN_IF_ERROR(CopyPrivateFile(directory / kClusterConfigFileName, target));
    WL_RETURN_IF_ERROR(CopyPrivateFile(tls.ca_file, target));
    WL_RETURN_IF_ERROR(WriteHostSecrets(config, host, target));
    WL_RETURN_IF_ERROR(CopyViewerFiles(directory, config, host));
    std::vector<std::string> names = ListStoreNames(directory, config, host);
    if (!tls.revocation_file.empty() && std::ranges::count(names, kStorePeerName) > 0) {
      WL_RETURN_IF_ERROR(CopyPrivateFile(tls.revocation_file, target));
    }
    const KeyPairFiles& issuer = names.empty() ? authority : store_authority;
    names.insert(names.end(), host_aliases.begin(), host_aliases.end());
    names.push_back(host);
    const KeyPairFiles files{target / tls.certificate_file.filename(),
                             target / tls.key_file.filename()};
    WL_RETURN_IF_ERROR(IssueHostCertificate(issuer, names, files));
    WL_RETURN_IF_ERROR(RecordCertificate(directory, host, files.certificate));
  }
  return {};
}

}  // namespace wavelength
