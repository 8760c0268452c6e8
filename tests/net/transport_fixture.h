#pragma once

#include <gtest/gtest.h>

#include <cstdlib>
#include <deque>

#include "base/check.h"
#include "base/cluster_config.h"
#include "base/file.h"
#include "net/tls.h"

namespace wavelength {

// Writes a new self-signed certificate for 127.0.0.1, which is also its only authority.
inline TlsConfig WriteSelfSignedCertificate(const TemporaryDirectory& directory) {
  const std::string certificate = directory.path() / "certificate.pem";
  const std::string key = directory.path() / "key.pem";
  const std::string command = fmt::format(
      "openssl req -x509 -newkey ed25519 -noenc -subj /CN=test -addext subjectAltName=IP:127.0.0.1 "
      "-out '{}' -keyout '{}' 2>/dev/null",
      certificate, key);
  WL_CHECK(std::system(command.c_str()) == 0);
  return {certificate, certificate, key};
}

// The files outlast the test, because a later test's reload covers a static context too.
inline std::shared_ptr<const TlsContext> MakeSelfSignedContext() {
  static std::deque<TemporaryDirectory> directories;
  const auto& directory = directories.emplace_back(TemporaryDirectory::Create().value());
  const TlsConfig files = WriteSelfSignedCertificate(directory);
  return TlsContext::Load(files.ca_file, files.certificate_file, files.key_file).value();
}

// Runs a test with TLS if its parameter is true.
class TransportTest : public testing::TestWithParam<bool> {
 protected:
  static std::shared_ptr<const TlsContext> GetTls() {
    static const std::shared_ptr<const TlsContext> context = MakeSelfSignedContext();
    return GetParam() ? context : nullptr;
  }
};

inline std::string MakePayload(size_t size) {
  std::string payload;
  while (payload.size() < size) payload += std::to_string(payload.size());
  return payload.substr(0, size);
}

}  // namespace wavelength
