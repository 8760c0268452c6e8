#include "net/tls.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <array>
#include <csignal>
#include <cstring>

#include "base/check.h"

namespace wavelength {
namespace {

int SelectCertificate(SSL* session, int* /*alert*/, void* alternative) {
  const char* name = SSL_get_servername(session, TLSEXT_NAMETYPE_host_name);
  const auto has_name = [name](const SSL_CTX* context) {
    return X509_check_host(SSL_CTX_get0_certificate(context), name, 0, 0, nullptr) == 1;
  };
  if (name && !has_name(SSL_get_SSL_CTX(session)) && has_name(static_cast<SSL_CTX*>(alternative))) {
    SSL_set_SSL_CTX(session, static_cast<SSL_CTX*>(alternative));
  }
  return SSL_TLSEXT_ERR_OK;
}

Error MakeLoadError(std::string_view description, const std::filesystem::path& path) {
  return MakeInvalidArgument("cannot load the TLS {} {}: {}", description, path.string(),
                             TakeTlsError());
}

}  // namespace

void TlsSessionDeleter::operator()(SSL* session) const { SSL_free(session); }

Result<std::shared_ptr<const TlsContext>> TlsContext::Load(
    const std::filesystem::path& ca_file, const std::filesystem::path& certificate_file,
    const std::filesystem::path& key_file, std::shared_ptr<const TlsContext> alternative) {
  std::signal(SIGPIPE, SIG_IGN);
  auto result = std::make_shared<TlsContext>();
  SSL_CTX* context = SSL_CTX_new(TLS_method());
  WL_CHECK(context != nullptr);
  result->context_.reset(context, SSL_CTX_free);
  SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION);
  SSL_CTX_set_options(context, SSL_OP_NO_RENEGOTIATION);
  SSL_CTX_set_mode(context, SSL_MODE_ENABLE_PARTIAL_WRITE | SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER |
                                SSL_MODE_RELEASE_BUFFERS);
  // An unread session ticket would make an idle connection readable.
  SSL_CTX_set_num_tickets(context, 0);

  if ((ca_file.empty() ? SSL_CTX_set_default_verify_paths(context)
                       : SSL_CTX_load_verify_file(context, ca_file.c_str())) != 1) {
    return MakeLoadError("certificate authority", ca_file);
  }
  if (certificate_file.empty()) return result;
  if (SSL_CTX_use_certificate_chain_file(context, certificate_file.c_str()) != 1) {
    return MakeLoadError("certificate", certificate_file);
  }
  if (SSL_CTX_use_PrivateKey_file(context, key_file.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(context) != 1) {
    return MakeLoadError("key", key_file);
  }
  if (alternative) {
    SSL_CTX_set_tlsext_servername_callback(context, SelectCertificate);
    SSL_CTX_set_tlsext_servername_arg(context, alternative->context_.get());
    result->alternative_ = std::move(alternative);
  }
  return result;
}

std::shared_ptr<const TlsContext> TlsContext::CopyForHttp2() const {
  auto copy = std::make_shared<TlsContext>(*this);
  copy->requests_http2_ = true;
  return copy;
}

TlsSession TlsContext::CreateServerSession() const {
  TlsSession session(SSL_new(context_.get()));
  SSL_set_accept_state(session.get());
  return session;
}

TlsSession TlsContext::CreateClientSession(const std::string& host) const {
  TlsSession session(SSL_new(context_.get()));
  SSL_set_connect_state(session.get());
  if (requests_http2_) {
    constexpr std::array<unsigned char, 3> kProtocols{2, 'h', '2'};
    SSL_set_alpn_protos(session.get(), kProtocols.data(), kProtocols.size());
  }
  SSL_set_verify(session.get(), SSL_VERIFY_PEER, nullptr);
  if (X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(session.get()), host.c_str()) != 1) {
    WL_CHECK(SSL_set1_host(session.get(), host.c_str()) == 1);
    SSL_set_tlsext_host_name(session.get(), host.c_str());
  }
  return session;
}

std::string TakeTlsError() {
  const unsigned long code = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(code)) return std::strerror(ERR_GET_REASON(code));
  const char* reason = ERR_reason_error_string(code);
  return reason ? reason : "the connection was closed or reset";
}

}  // namespace wavelength
