#include "store/etcd_credentials.h"

#include <openssl/pem.h>
#include <openssl/ssl.h>
#include <spdlog/spdlog.h>

#include "base/file.h"
#include "protocol/http_message.h"

namespace wavelength {
namespace {

using Input = std::unique_ptr<BIO, decltype(&BIO_free)>;
using RevocationList = std::unique_ptr<X509_CRL, decltype(&X509_CRL_free)>;

// `text` must outlive the result.
Input OpenText(const std::string& text) {
  return {BIO_new_mem_buf(text.data(), static_cast<int>(text.size())), BIO_free};
}

RevocationList ParseRevocationList(const std::string& text) {
  return {PEM_read_bio_X509_CRL(OpenText(text).get(), nullptr, nullptr, nullptr), X509_CRL_free};
}

Result<std::string> ReadRevocationList(const std::filesystem::path& path) {
  WL_ASSIGN_OR_RETURN(std::string text, ReadFile(path));
  const RevocationList list = ParseRevocationList(text);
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
  WL_ASSIGN_OR_RETURN(credentials->copies_, credentials->ReadSources());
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
  WL_ASSIGN_OR_RETURN(FileContents copies, ReadSources());
  if (!tls_.revocation_file.empty()) {
    WL_RETURN_IF_ERROR(CheckRevocationIssuer(copies.at(GetRevocationListPath(store_))));
  }
  return [this, copies = std::move(copies)] {
    std::unique_lock lock(mutex_);
    copies_ = copies;
    lock.unlock();
    if (const Status status = WriteCopies(); !status) {
      spdlog::error("etcd keeps its old credentials: {}", status.error().message);
    }
  };
}

// The node's TlsContext validates the certificate and the key in the same reload.
Result<EtcdCredentials::FileContents> EtcdCredentials::ReadSources() const {
  WL_ASSIGN_OR_RETURN(const std::string certificate, ReadFile(tls_.certificate_file));
  WL_ASSIGN_OR_RETURN(const std::string key, ReadFile(tls_.key_file));
  FileContents copies{{GetCertificatePath(store_), certificate + "\n" + key}};
  if (tls_.check_store_roles) {
    WL_ASSIGN_OR_RETURN(copies[GetAuthorityPath(store_)],
                        ExtractIssuers(certificate, tls_.certificate_file));
  }
  if (!tls_.revocation_file.empty()) {
    WL_ASSIGN_OR_RETURN(copies[GetRevocationListPath(store_)],
                        ReadRevocationList(tls_.revocation_file));
  }
  return copies;
}

// etcd compares only serial numbers, so another authority's list would undo every revocation.
Status EtcdCredentials::CheckRevocationIssuer(const std::string& list) const {
  WL_ASSIGN_OR_RETURN(const std::string chain, ReadFile(tls_.certificate_file));
  WL_ASSIGN_OR_RETURN(const std::string roots, ReadFile(tls_.ca_file));
  const std::string certificates = chain + "\n" + roots;
  const Input input = OpenText(certificates);
  const RevocationList parsed_list = ParseRevocationList(list);
  bool is_signed = false;
  while (X509* certificate = PEM_read_bio_X509(input.get(), nullptr, nullptr, nullptr)) {
    is_signed = is_signed || X509_CRL_verify(parsed_list.get(), X509_get0_pubkey(certificate)) == 1;
    X509_free(certificate);
  }
  std::ignore = TakeTlsError();
  if (is_signed) return {};
  return MakeInvalidArgument("the revocation list {} is from another authority",
                             tls_.revocation_file.string());
}

Status EtcdCredentials::CheckServer(std::string_view url, const TlsContext& context,
                                    Duration timeout) const {
  if (tls_.revocation_file.empty()) return {};
  WL_ASSIGN_OR_RETURN(const UrlParts parts, SplitUrl(url));
  const Input socket(BIO_new_connect(parts.address.c_str()), BIO_free);
  const TlsSession session = context.CreateClientSession(BIO_get_conn_hostname(socket.get()));
  const Input filter(BIO_new(BIO_f_ssl()), BIO_free);
  BIO_set_ssl(filter.get(), session.get(), BIO_NOCLOSE);
  const auto timeout_s = static_cast<int>(std::chrono::ceil<std::chrono::seconds>(timeout).count());
  if (BIO_do_connect_retry(BIO_push(filter.get(), socket.get()), timeout_s,
                           /*nap_milliseconds=*/0) != 1) {
    return MakeError(ErrorCode::kUnavailable, "no TLS handshake with {}: {}", url, TakeTlsError());
  }
  const std::scoped_lock lock(mutex_);
  const RevocationList list = ParseRevocationList(copies_.at(GetRevocationListPath(store_)));
  const ASN1_INTEGER* serial = X509_get0_serialNumber(SSL_get0_peer_certificate(session.get()));
  if (X509_CRL_get0_by_serial(list.get(), nullptr, serial) == 0) return {};
  return MakeError(ErrorCode::kPermissionDenied, "the certificate of {} is revoked", url);
}

Status EtcdCredentials::WriteCopies() {
  const std::scoped_lock lock(mutex_);
  for (const auto& [path, contents] : copies_) {
    if (const Result<std::string> former = ReadFile(path); former && *former == contents) continue;
    WL_RETURN_IF_ERROR(WriteFileAtomically(path, contents, {.sync = false, .mode = 0600}));
  }
  return {};
}

}  // namespace wavelength
