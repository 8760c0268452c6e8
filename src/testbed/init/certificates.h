#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"

// A cluster's private certificate authority, operated through the openssl command.
namespace wavelength {

struct KeyPairFiles {
  std::filesystem::path certificate;
  std::filesystem::path key;
};

// None of these three replaces a certificate that exists.
Status CreateCertificateAuthority(const KeyPairFiles& authority);
// The intermediate authority of the hosts that may use etcd.
Status CreateStoreAuthority(const KeyPairFiles& root, const KeyPairFiles& files);
// The certificate is valid for `hosts`, which are names or IP addresses, as a server. If they
// include kStoreClientName, it is valid as a client too, and its file ends with `authority`.
Status IssueHostCertificate(const KeyPairFiles& authority, const std::vector<std::string>& hosts,
                            const KeyPairFiles& files);

// False if the certificate does not exist.
Result<bool> HasCertificateName(const std::filesystem::path& certificate, std::string_view name);

// `database` is a directory that keeps the revocations. Safe to repeat.
Status RevokeCertificate(const KeyPairFiles& authority, const std::filesystem::path& database,
                         const std::filesystem::path& certificate);
Status WriteRevocationList(const KeyPairFiles& authority, const std::filesystem::path& database,
                           const std::filesystem::path& list);

}  // namespace wavelength
