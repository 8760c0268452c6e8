#pragma once

#include <map>
#include <memory>
#include <mutex>

#include "base/cluster_config.h"
#include "net/reloadable.h"
#include "net/tls.h"

namespace wavelength {

// etcd reads its certificate and its revocation list at each handshake, so a bad or half-installed
// file would take effect at once. It is given copies instead, which only a valid reload replaces.
class EtcdCredentials final : public CredentialSource {
 public:
  // Reads the files and writes nothing, so a full disk is no error. The copies follow reloads until
  // the result is destroyed.
  static Result<std::shared_ptr<EtcdCredentials>> Install(const TlsConfig& tls,
                                                          const StoreConfig& store);

  // Writes the copies that differ. Call it before etcd starts.
  Status WriteCopies();

  // Fails if there is a revocation list, and the server at `url` does not present a certificate
  // that is absent from it. Blocks.
  Status CheckServer(std::string_view url, const TlsContext& context, Duration timeout) const;

  // Holds the key as well, so that one rename replaces both.
  static std::filesystem::path GetCertificatePath(const StoreConfig& store);
  // With check_store_roles: the intermediate authority in the chain of the store's certificate.
  static std::filesystem::path GetAuthorityPath(const StoreConfig& store);
  static std::filesystem::path GetRevocationListPath(const StoreConfig& store);

  EtcdCredentials(TlsConfig tls, StoreConfig store)
      : tls_(std::move(tls)), store_(std::move(store)) {}

 private:
  using FileContents = std::map<std::filesystem::path, std::string>;

  Result<Commit> PrepareReload() override;
  Result<FileContents> ReadSources() const;
  Status CheckRevocationIssuer(const std::string& list) const;

  const TlsConfig tls_;
  const StoreConfig store_;
  mutable std::mutex mutex_;
  FileContents copies_;  // Guarded by mutex_.
};

}  // namespace wavelength
