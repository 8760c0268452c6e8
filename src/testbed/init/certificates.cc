#include "testbed/init/certificates.h"

#include <unistd.h>

#include <set>

#include "base/child_process.h"
#include "base/cluster_config.h"

namespace wavelength {
namespace {

Status CreateCertificate(const KeyPairFiles& files, std::vector<std::string> arguments) {
  if (::access(files.certificate.c_str(), F_OK) == 0) return {};
  arguments.insert(arguments.begin(),
                   {"openssl", "req", "-config", "/dev/null", "-x509", "-days", "3650", "-newkey",
                    "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-noenc", "-keyout", files.key,
                    "-out", files.certificate});
  WL_RETURN_IF_ERROR(RunProcess({.arguments = arguments}));
  return {};
}

}  // namespace

Status CreateCertificateAuthority(const KeyPairFiles& authority) {
  return CreateCertificate(
      authority, {"-subj", "/CN=Wavelength cluster", "-addext", "basicConstraints=critical,CA:TRUE",
                  "-addext", "keyUsage=critical,keyCertSign"});
}

// The subject has no common name: peers verify only the alternative name.
Status IssueHostCertificate(const KeyPairFiles& authority, const std::vector<std::string>& hosts,
                            const KeyPairFiles& files) {
  std::set<std::string> names;
  for (const std::string& host : hosts) names.insert((IsIpAddress(host) ? "IP:" : "DNS:") + host);
  return CreateCertificate(
      files, {"-CA", authority.certificate, "-CAkey", authority.key, "-subj", "/O=Wavelength node",
              "-addext", "basicConstraints=critical,CA:FALSE", "-addext",
              "extendedKeyUsage=serverAuth,clientAuth", "-addext",
              fmt::format("subjectAltName={}", fmt::join(names, ","))});
}

}  // namespace wavelength
