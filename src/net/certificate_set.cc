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

bool HasName(const SSL_CTX* context, const std::string& name) {
  return X509_check_host(SSL_CTX_get0_certificate(context), name.data(), name.size(), 0, nullptr) ==
         1;
}

int SelectCertificate(SSL* session, int* /*alert*/, void* public_context) {
  const char* name = SSL_get_servername(session, TLSEXT_NAMETYPE_host_name);
  auto* alternative = static_cast<SSL_CTX*>(public_context);
  if (name && !HasName(SSL_get_SSL_CTX(session), name) && HasName(alternative, name)) {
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

STACK_OF(X509) * GetChain(SSL_CTX* context) {
  STACK_OF(X509)* chain = nullptr;
  SSL_CTX_get0_chain_certs(context, static_cast<void*>(&chain));
  return chain;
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
  if (GetChain(context) == nullptr) {
    SSL_CTX_build_cert_chain(context, SSL_BUILD_CHAIN_FLAG_NO_ROOT |
                                          SSL_BUILD_CHAIN_FLAG_IGNORE_ERROR |
                                          SSL_BUILD_CHAIN_FLAG_CLEAR_ERROR);
  }
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN);
  return result;
}

// Returns an X509_V_ code.
int VerifyOwnCertificate(SSL_CTX* context, X509_STORE* authorities, const std::string& host) {
  const std::unique_ptr<X509_STORE_CTX, decltype(&X509_STORE_CTX_free)> verification(
      X509_STORE_CTX_new(), X509_STORE_CTX_free);
  WL_CHECK(X509_STORE_CTX_init(verification.get(), authorities, SSL_CTX_get0_certificate(context),
                               GetChain(context)) == 1);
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

// Its DNS names, or without any its common name.
std::vector<std::string> ListNames(const SSL_CTX* context) {
  const X509* certificate = SSL_CTX_get0_certificate(context);
  std::vector<std::string> names;
  auto* entries = static_cast<GENERAL_NAMES*>(
      X509_get_ext_d2i(certificate, NID_subject_alt_name, nullptr, nullptr));
  for (int index = 0; index < sk_GENERAL_NAME_num(entries); ++index) {
    const GENERAL_NAME* entry = sk_GENERAL_NAME_value(entries, index);
    if (entry->type != GEN_DNS) continue;
    names.emplace_back(reinterpret_cast<const char*>(ASN1_STRING_get0_data(entry->d.dNSName)),
                       ASN1_STRING_length(entry->d.dNSName));
  }
  GENERAL_NAMES_free(entries);
  std::array<char, 256> common_name{};
  if (names.empty() && X509_NAME_get_text_by_NID(X509_get_subject_name(certificate), NID_commonName,
                                                 common_name.data(), common_name.size()) > 0) {
    names.emplace_back(common_name.data());
  }
  return names;
}

// Returns why viewers that accept the certificate of `former` would refuse that of `replacement`.
std::optional<std::string> FindPublicCertificateProblem(SSL_CTX* replacement, SSL_CTX* former,
                                                        const std::string& public_host) {
  if (GetExpiry(SSL_CTX_get0_certificate(replacement)) <= std::time(nullptr))
    return "certificate has expired";
  if (!public_host.empty() && HasName(former, public_host) && !HasName(replacement, public_host))
    return fmt::format("it lacks the name {} of public_url", public_host);
  // Either may have a wildcard.
  const std::vector<std::string> former_names = ListNames(former);
  if (!former_names.empty() &&
      std::ranges::none_of(former_names, std::bind_front(HasName, replacement)) &&
      std::ranges::none_of(ListNames(replacement), std::bind_front(HasName, former))) {
    return fmt::format("it has none of the names {}", fmt::join(former_names, ", "));
  }
  const std::unique_ptr<X509_STORE, decltype(&X509_STORE_free)> system_authorities(X509_STORE_new(),
                                                                                   X509_STORE_free);
  X509_STORE_set_default_paths(system_authorities.get());
  X509_STORE_set_flags(system_authorities.get(), X509_V_FLAG_NO_CHECK_TIME);
  const int code = VerifyOwnCertificate(replacement, system_authorities.get(), "");
  // Viewers may have an authority that this host lacks.
  const bool is_regression =
      VerifyOwnCertificate(former, system_authorities.get(), "") == X509_V_OK ||
      sk_X509_num(GetChain(replacement)) < sk_X509_num(GetChain(former));
  if (code == X509_V_OK || !is_regression) return std::nullopt;
  return fmt::format("its chain is incomplete or untrusted: {}",
                     X509_verify_cert_error_string(code));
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

Result<CertificateSet> CertificateSet::Load(const TlsConfig& files, const std::string& host,
                                            const std::string& public_host) {
  CertificateSet set;
  set.files_ = files;
  set.host_ = host;
  set.public_host_ = public_host;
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

Status CertificateSet::ValidateReplacement(const CertificateSet& former) const {
  if (files_.certificate_file.empty()) return {};
  const int code = VerifyOwnCertificate(context(), SSL_CTX_get_cert_store(context()), host_);
  if (code != X509_V_OK) {
    return MakeLoadError("certificate", files_.certificate_file,
                         X509_verify_cert_error_string(code));
  }
  SSL_CTX* public_context = FindPublicContext(context());
  if (!public_context) return {};
  if (const auto problem = FindPublicCertificateProblem(
          public_context, FindPublicContext(former.context()), public_host_)) {
    return MakeLoadError("certificate", files_.public_certificate_file, *problem);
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
