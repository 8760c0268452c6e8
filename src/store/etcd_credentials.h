#pragma once

#include <memory>

#include "base/cluster_config.h"
#include "net/reloadable.h"

namespace wavelength {

// etcd reads its certificate and its revocation list at each handshake, so a bad or half-installed
// file would take effect at once. It is given copies instead, which only a valid reload replaces.
class EtcdCredentials final : public CredentialSource {
 public:
  // The copies follow reloads until the result is destroyed.
  static Result<std::shared_ptr<EtcdCredentials>> Install(const TlsConfig& tls,
                                                          const StoreConfig& store);

  // Holds the key as well, so that one rename replaces both.
  static std::filesystem::path GetCertificatePath(const StoreConfig& store);
  // With check_store_roles: the intermediate authority in the chain of the store's certificate.
  static std::filesystem::path GetAuthorityPath(const StoreConfig& store);
  static std::filesystem::path GetRevocationListPath(const StoreConfig& store);

  EtcdCredentials(TlsConfig tls, StoreConfig store)
      : tls_(std::move(tls)), store_(std::move(store)) {}

 private:
  Result<Commit> PrepareReload() override;
  // Reads the files, and returns the function that writes their copies.
  Result<std::function<Status()>> PrepareCopies() const;

  const TlsConfig tls_;
  const StoreConfig store_;
};

}  // namespace wavelength
