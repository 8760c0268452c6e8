#include "testbed/init/host_directories.h"

#include <set>

#include "base/file.h"
#include "testbed/cluster/cluster_setup.h"
#include "testbed/init/certificates.h"

namespace wavelength {
namespace {

Status CopyPrivateFile(const std::filesystem::path& source,
                       const std::filesystem::path& directory) {
  WL_ASSIGN_OR_RETURN(const std::string contents, ReadFile(source));
  return WriteFileAtomically(directory / source.filename(), contents,
                             {.sync = false, .mode = 0600});
}

}  // namespace

std::filesystem::path GetHostDirectory(const std::filesystem::path& directory,
                                       const std::string& host) {
  return directory / "hosts" / host;
}

Status WriteHostDirectories(const std::filesystem::path& directory, const ClusterConfig& config,
                            const std::vector<std::string>& host_aliases) {
  const TlsConfig& tls = *config.tls;
  const KeyPairFiles authority{tls.ca_file, directory / "ca.key"};
  WL_RETURN_IF_ERROR(CreateCertificateAuthority(authority));
  std::set<std::string> hosts;
  for (const NodeConfig* node : config.ListNodes()) hosts.insert(node->host);
  for (const std::string& host : hosts) {
    const std::filesystem::path target = GetHostDirectory(directory, host);
    WL_RETURN_IF_ERROR(CreateDirectories(target));
    for (const auto& file :
         {directory / kClusterConfigFileName, config.secret_file, config.operator_token_file,
          config.viewer_token_key_file, tls.ca_file}) {
      if (!file.empty()) WL_RETURN_IF_ERROR(CopyPrivateFile(file, target));
    }
    std::vector<std::string> names = host_aliases;
    names.push_back(host);
    WL_RETURN_IF_ERROR(IssueHostCertificate(
        authority, names,
        {target / tls.certificate_file.filename(), target / tls.key_file.filename()}));
  }
  return {};
}

}  // namespace wavelength
