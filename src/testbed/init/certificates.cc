#include "testbed/init/certificates.h"

#include <fcntl.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>
#include <unistd.h>

#include <set>

#include "base/child_process.h"
#include "base/cluster_config.h"
#include "base/file.h"
#include "net/tls.h"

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

Status RunAuthority(const KeyPairFiles& authority, const std::filesystem::path& database,
                    std::vector<std::string> arguments) {
  constexpr std::string_view kConfiguration =
      "[ca]\ndefault_ca = cluster\n[cluster]\ndatabase = $ENV::INDEX_FILE\ndefault_md = sha256\n"
      "default_crl_days = 3650\nunique_subject = no\n";
  const std::filesystem::path index = database / "index.txt";
  WL_RETURN_IF_ERROR(CreateDirectories(database));
  WL_RETURN_IF_ERROR(OpenFile(index, O_WRONLY | O_CREAT));
  arguments.insert(arguments.begin(), {"openssl", "ca", "-config", "/dev/stdin", "-cert",
                                       authority.certificate, "-keyfile", authority.key});
  WL_RETURN_IF_ERROR(RunProcess(
      {.arguments = arguments, .environment = {"INDEX_FILE=" + index.native()}}, kConfiguration));
  return {};
}

}  // namespace

Status CreateCertificateAuthority(const KeyPairFiles& authority) {
  return CreateCertificate(
      authority, {"-subj", "/CN=Wavelength cluster", "-addext", "basicConstraints=critical,CA:TRUE",
                  "-addext", "keyUsage=critical,keyCertSign"});
}

Status CreateStoreAuthority(const KeyPairFiles& root, const KeyPairFiles& files) {
  return CreateCertificate(
      files, {"-CA", root.certificate, "-CAkey", root.key, "-subj", "/CN=Wavelength store",
              "-addext", "basicConstraints=critical,CA:TRUE,pathlen:0", "-addext",
              "keyUsage=critical,keyCertSign,cRLSign"});
}

// The subject has no common name: peers verify only the alternative name.
Status IssueHostCertificate(const KeyPairFiles& authority, const std::vector<std::string>& hosts,
                            const KeyPairFiles& files) {
  std::set<std::string> names;
  for (const std::string& host : hosts) names.insert((IsIpAddress(host) ? "IP:" : "DNS:") + host);
  const bool is_client = std::ranges::count(hosts, kStoreClientName) > 0;
  if (::access(files.certificate.c_str(), F_OK) == 0) return {};
  WL_RETURN_IF_ERROR(CreateCertificate(
      files, {"-CA", authority.certificate, "-CAkey", authority.key, "-subj", "/O=Wavelength node",
              "-addext", "basicConstraints=critical,CA:FALSE", "-addext",
              is_client ? "extendedKeyUsage=serverAuth,clientAuth" : "extendedKeyUsage=serverAuth",
              "-addext", fmt::format("subjectAltName={}", fmt::join(names, ","))}));
  if (!is_client) return {};
  WL_ASSIGN_OR_RETURN(const std::string leaf, ReadFile(files.certificate));
  WL_ASSIGN_OR_RETURN(const std::string issuer, ReadFile(authority.certificate));
  return WriteFileAtomically(files.certificate, leaf + issuer, {.sync = false});
}

Result<bool> HasCertificateName(const std::filesystem::path& certificate, std::string_view name) {
  if (::access(certificate.c_str(), F_OK) != 0) return false;
  const std::unique_ptr<BIO, decltype(&BIO_free)> input(BIO_new_file(certificate.c_str(), "r"),
                                                        BIO_free);
  const std::unique_ptr<X509, decltype(&X509_free)> leaf(
      input ? PEM_read_bio_X509(input.get(), nullptr, nullptr, nullptr) : nullptr, X509_free);
  if (!leaf) {
    return MakeInvalidArgument("cannot load the certificate {}: {}; delete it to get a new one",
                               certificate.string(), TakeTlsError());
  }
  return X509_check_host(leaf.get(), name.data(), name.size(), 0, nullptr) == 1;
}

Status RevokeCertificate(const KeyPairFiles& authority, const std::filesystem::path& database,
                         const std::filesystem::path& certificate) {
  const Status status = RunAuthority(authority, database, {"-revoke", certificate});
  const bool was_revoked =
      !status && status.error().message.find("Already revoked") != std::string::npos;
  return was_revoked ? Status() : status;
}

Status WriteRevocationList(const KeyPairFiles& authority, const std::filesystem::path& database,
                           const std::filesystem::path& list) {
  return RunAuthority(authority, database, {"-gencrl", "-out", list});
}

}  // namespace wavelength
