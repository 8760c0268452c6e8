#include "net/certificate_set.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include "base/check.h"
#include "net/metrics.h"
#include "net/session_tickets.h"
#include "net/tls.h"
#include "net/tls_stream.h"

namespace wavelength {
namespace {

using SharedContext = std::shared_ptr<SSL_CTX>;

// The slot in which a context owns the context of the public certificate.
int GetPublicContextIndex() {
  static const int index = SSL_CTX_get_ex_new_index(
      0, nullptr, nullptr, nullptr, [](void*, void* context, CRYPTO_EX_DATA*, int, long, void*) {
        SSL_CTX_free(static_cast<SSL_CTX*>(context));
      });
  return index;
}

SSL_CTX* FindPublicContext(const SSL_CTX* context) {
  return static_cast<SSL_CTX*>(SSL_CTX_get_ex_data(context, GetPublicContextIndex()));
}

int SelectCertificate(SSL* session, int* /*alert*/, void* public_context) {
  const char* name = SSL_get_servername(session, TLSEXT_NAMETYPE_host_name);
  const auto has_name = [name](const SSL_CTX* context) {
    return X509_check_host(SSL_CTX_get0_certificate(context), name, 0, 0, nullptr) == 1;
  };
  auto* alternative = static_cast<SSL_CTX*>(public_context);
  if (name && !has_name(SSL_get_SSL_CTX(session)) && has_name(alternative)) {
    SSL_set_SSL_CTX(session, alternative);
  }
  return SSL_TLSEXT_ERR_OK;
}

Error MakeLoadError(std::string_view description, const std::filesystem::path& path,
                    std::string_view cause) {
  return MakeInvalidArgument("cannot load the TLS {} {}: {}", description, path.string(), cause);
}

// Moves AES-128-GCM to the front of the TLS 1.3 suites that the host's configuration allows. A
// client that lists ChaCha20 first, as one without AES instructions does, still gets that.
void PreferFastestSuite(SSL_CTX* context) {
  const STACK_OF(SSL_CIPHER)* suites = SSL_CTX_get_ciphers(context);
  std::vector<std::string_view> names;
  for (int index = 0; index < sk_SSL_CIPHER_num(suites); ++index) {
    const SSL_CIPHER* suite = sk_SSL_CIPHER_value(suites, index);
    if (SSL_CIPHER_get_kx_nid(suite) != NID_kx_any) continue;  // It is for TLS 1.2.
    const bool is_fastest = SSL_CIPHER_get_id(suite) == TLS1_3_CK_AES_128_GCM_SHA256;
    names.emplace(is_fastest ? names.begin() : names.end(), SSL_CIPHER_get_name(suite));
  }
  WL_CHECK(SSL_CTX_set_ciphersuites(context, fmt::to_string(fmt::join(names, ":")).c_str()) == 1);
  SSL_CTX_set_options(context, SSL_OP_CIPHER_SERVER_PREFERENCE | SSL_OP_PRIORITIZE_CHACHA);
}

Result<SharedContext> LoadContext(const std::filesystem::path& ca_file,
                                  const std::filesystem::path& certificate_file,
                                  const std::filesystem::path& key_file) {
  SSL_CTX* context = SSL_CTX_new(TLS_method());
  WL_CHECK(context != nullptr);
  SharedContext result(context, SSL_CTX_free);
  SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION);
  // Cheap groups first, whatever order the host's configuration has. A handshake with P-384 takes
  // several times the CPU time; see journal/connection-eviction.md. The call fails, and the host's
  // list remains, if the host's providers lack one of these groups.
  if (SSL_CTX_set1_groups_list(context, "X25519:P-256:P-384:P-521") != 1) ERR_clear_error();
  SSL_CTX_set_options(context, SSL_OP_NO_RENEGOTIATION);
  SSL_CTX_set_mode(context, SSL_MODE_ENABLE_PARTIAL_WRITE | SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER |
                                SSL_MODE_RELEASE_BUFFERS);
  PreferFastestSuite(context);
  TlsStream::ConfigureContext(context);
  ConfigureSessionTickets(context);

  if ((ca_file.empty() ? SSL_CTX_set_default_verify_paths(context)
                       : SSL_CTX_load_verify_file(context, ca_file.c_str())) != 1) {
    return MakeLoadError("certificate authority", ca_file, TakeTlsError());
  }
  if (certificate_file.empty()) return result;
  if (SSL_CTX_use_certificate_chain_file(context, certificate_file.c_str()) != 1) {
    return MakeLoadError("certificate", certificate_file, TakeTlsError());
  }
  if (SSL_CTX_use_PrivateKey_file(context, key_file.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(context) != 1) {
    return MakeLoadError("key", key_file, TakeTlsError());
  }
  // OpenSSL would otherwise build a missing chain in each handshake, and send the root too.
  STACK_OF(X509)* chain = nullptr;
  SSL_CTX_get0_chain_certs(context, static_cast<void*>(&chain));
  if (chain == nullptr) {
    SSL_CTX_build_cert_chain(context, SSL_BUILD_CHAIN_FLAG_NO_ROOT |
                                          SSL_BUILD_CHAIN_FLAG_IGNORE_ERROR |
                                          SSL_BUILD_CHAIN_FLAG_CLEAR_ERROR);
  }
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN);
  return result;
}

// Returns an X509_V_ code.
int VerifyOwnCertificate(SSL_CTX* context, const std::string& host) {
  const std::unique_ptr<X509_STORE_CTX, decltype(&X509_STORE_CTX_free)> verification(
      X509_STORE_CTX_new(), X509_STORE_CTX_free);
  STACK_OF(X509)* chain = nullptr;
  SSL_CTX_get0_chain_certs(context, static_cast<void*>(&chain));
  WL_CHECK(X509_STORE_CTX_init(verification.get(), SSL_CTX_get_cert_store(context),
                               SSL_CTX_get0_certificate(context), chain) == 1);
  X509_VERIFY_PARAM* parameters = X509_STORE_CTX_get0_param(verification.get());
  if (IsIpAddress(host)) {
    X509_VERIFY_PARAM_set1_ip_asc(parameters, host.c_str());
  } else if (!host.empty()) {
    X509_VERIFY_PARAM_set1_host(parameters, host.data(), host.size());
  }
  X509_verify_cert(verification.get());
  return X509_STORE_CTX_get_error(verification.get());
}

time_t GetExpiry(const X509* certificate) {
  std::tm time{};
  ASN1_TIME_to_tm(X509_get0_notAfter(certificate), &time);
  return timegm(&time);
}

time_t GetEarliestAuthorityExpiry(const SSL_CTX* context) {
  STACK_OF(X509)* authorities = X509_STORE_get1_all_certs(SSL_CTX_get_cert_store(context));
  time_t expiry = std::numeric_limits<time_t>::max();
  for (int index = 0; index < sk_X509_num(authorities); ++index) {
    expiry = std::min(expiry, GetExpiry(sk_X509_value(authorities, index)));
  }
  sk_X509_pop_free(authorities, X509_free);
  return expiry;
}

}  // namespace

Result<CertificateSet> CertificateSet::Load(const TlsConfig& files, const std::string& host) {
  CertificateSet set;
  set.files_ = files;
  set.host_ = host;
  WL_ASSIGN_OR_RETURN(set.context_,
                      LoadContext(files.ca_file, files.certificate_file, files.key_file));
  if (files.public_certificate_file.empty()) return set;
  WL_ASSIGN_OR_RETURN(
      const SharedContext public_context,
      LoadContext(files.ca_file, files.public_certificate_file, files.public_key_file));
  SSL_CTX_up_ref(public_context.get());
  SSL_CTX_set_ex_data(set.context(), GetPublicContextIndex(), public_context.get());
  SSL_CTX_set_tlsext_servername_callback(set.context(), SelectCertificate);
  SSL_CTX_set_tlsext_servername_arg(set.context(), public_context.get());
  return set;
}

Status CertificateSet::ValidateReplacement() const {
  if (files_.certificate_file.empty()) return {};
  if (const int code = VerifyOwnCertificate(context(), host_); code != X509_V_OK) {
    return MakeLoadError("certificate", files_.certificate_file,
                         X509_verify_cert_error_string(code));
  }
  const SSL_CTX* public_context = FindPublicContext(context());
  if (public_context && GetExpiry(SSL_CTX_get0_certificate(public_context)) <= std::time(nullptr)) {
    return MakeLoadError("certificate", files_.public_certificate_file, "certificate has expired");
  }
  return {};
}

void CertificateSet::ExportMetrics(MetricRegistry& metrics) const {
  if (files_.certificate_file.empty()) return;
  const auto export_expiry = [&](const char* certificate, time_t expiry) {
    metrics
        .GetGauge("certificate_expiry_timestamp_seconds", "When a certificate in use expires",
                  {{"certificate", certificate}})
        .Set(static_cast<double>(expiry));
  };
  export_expiry("node", GetExpiry(SSL_CTX_get0_certificate(context())));
  export_expiry("authority", GetEarliestAuthorityExpiry(context()));
  if (const SSL_CTX* public_context = FindPublicContext(context())) {
    export_expiry("public", GetExpiry(SSL_CTX_get0_certificate(public_context)));
  }
}

}  // namespace wavelength
