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

// Neither function replaces a certificate that exists.
Status CreateCertificateAuthority(const KeyPairFiles& authority);
// The certificate is valid for `hosts`, which are names or IP addresses, as a server and as a
// client.
Status IssueHostCertificate(const KeyPairFiles& authority, const std::vector<std::string>& hosts,
                            const KeyPairFiles& files);

}  // namespace wavelength
