#include "store/etcd_credentials.h"

#include <openssl/pem.h>
#include <spdlog/spdlog.h>

#include <map>

#include "base/file.h"
#include "net/tls.h"

namespace wavelength {
namespace {

Result<std::string> ReadRevocationList(const std::filesystem::path& path) {
  WL_ASSIGN_OR_RETURN(std::string text, ReadFile(path));
  const std::unique_ptr<BIO, decltype(&BIO_free)> input(
      BIO_new_mem_buf(text.data(), static_cast<int>(text.size())), BIO_free);
  const std::unique_ptr<X509_CRL, decltype(&X509_CRL_free)> list(
      PEM_read_bio_X509_CRL(input.get(), nullptr, nullptr, nullptr), X509_CRL_free);
  if (list) return text;
  return MakeInvalidArgument("cannot load the revocation list {}: {}", path.string(),
                             TakeTlsError());
}

Result<std::string> ExtractIssuers(const std::string& chain, const std::filesystem::path& path) {
  constexpr std::string_view kStart = "-----BEGIN CERTIFICATE-----";
  const size_t second_start = chain.find(kStart, chain.find(kStart) + 1);
  if (second_start != std::string::npos) return chain.substr(second_start);
  return MakeInvalidArgument(
      "{} lacks the store's authority, which tls.check_store_roles needs; run `wavelength init` "
      "and install this host's directory",
      path.string());
}

}  // namespace

Result<std::shared_ptr<EtcdCredentials>> EtcdCredentials::Install(const TlsConfig& tls,
                                                                  const StoreConfig& store) {
  auto credentials = std::make_shared<EtcdCredentials>(tls, store);
  WL_ASSIGN_OR_RETURN(const auto write_copies, credentials->PrepareCopies());
  WL_RETURN_IF_ERROR(write_copies());
  RegisterCredentialSource(credentials);
  return credentials;
}

std::filesystem::path EtcdCredentials::GetCertificatePath(const StoreConfig& store) {
  return store.data_directory / "etcd.pem";
}

std::filesystem::path EtcdCredentials::GetAuthorityPath(const StoreConfig& store) {
  return store.data_directory / "etcd_ca.pem";
}

std::filesystem::path EtcdCredentials::GetRevocationListPath(const StoreConfig& store) {
  return store.data_directory / "etcd.crl";
}

Result<CredentialSource::Commit> EtcdCredentials::PrepareReload() {
  WL_ASSIGN_OR_RETURN(const auto write_copies, PrepareCopies());
  return [write_copies] {
    if (const Status status = write_copies(); !status) {
      spdlog::error("etcd keeps its old credentials: {}", status.error().message);
    }
  };
}

// The node's TlsContext validates the certificate and the key in the same reload.
Result<std::function<Status()>> EtcdCredentials::PrepareCopies() const {
  WL_ASSIGN_OR_RETURN(const std::string certificate, ReadFile(tls_.certificate_file));
  WL_ASSIGN_OR_RETURN(const std::string key, ReadFile(tls_.key_file));
  std::map<std::filesystem::path, std::string> copies{
      {GetCertificatePath(store_), certificate + "\n" + key}};
  if (tls_.check_store_roles) {
    WL_ASSIGN_OR_RETURN(copies[GetAuthorityPath(store_)],
                        ExtractIssuers(certificate, tls_.certificate_file));
  }
  if (!tls_.revocation_file.empty()) {
    WL_ASSIGN_OR_RETURN(copies[GetRevocationListPath(store_)],
                        ReadRevocationList(tls_.revocation_file));
  }
  return [copies]() -> Status {
    for (const auto& [path, contents] : copies) {
      WL_RETURN_IF_ERROR(WriteFileAtomically(path, contents, {.sync = false, .mode = 0600}));
    }
    return {};
  };
}

}  // namespace wavelength
