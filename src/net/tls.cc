#include "net/tls.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <array>
#include <csignal>
#include <cstring>

#include "base/check.h"
#include "net/certificate_set.h"
#include "net/reloadable.h"
#include "net/session_tickets.h"

namespace wavelength {

void TlsSessionDeleter::operator()(SSL* session) const { SSL_free(session); }

Result<std::shared_ptr<const TlsContext>> TlsContext::Load(
    const std::filesystem::path& ca_file, const std::filesystem::path& certificate_file,
    const std::filesystem::path& key_file, const std::filesystem::path& public_certificate_file,
    const std::filesystem::path& public_key_file, const std::string& host,
    const std::string& public_host) {
  std::signal(SIGPIPE, SIG_IGN);
  const TlsConfig files{ca_file, certificate_file, key_file, public_certificate_file,
                        public_key_file};
  auto result = std::make_shared<TlsContext>();
  WL_ASSIGN_OR_RETURN(result->certificates_, Reloadable<CertificateSet>::Load(std::bind_front(
                                                 CertificateSet::Load, files, host, public_host)));
  return result;
}

std::shared_ptr<const TlsContext> TlsContext::CopyForHttp2() const {
  auto copy = std::make_shared<TlsContext>(*this);
  copy->requests_http2_ = true;
  return copy;
}

std::shared_ptr<const TlsContext> TlsContext::CopyWithTicketCache(
    const std::shared_ptr<const TlsContext>& context) {
  if (!context) return nullptr;
  auto copy = std::make_shared<TlsContext>(*context);
  copy->ticket_cache_ = std::make_shared<SessionTicketCache>();
  return copy;
}

bool TlsContext::HasSessionTicket() const { return ticket_cache_ && ticket_cache_->HasTicket(); }

TlsSession TlsContext::CreateServerSession() const {
  TlsSession session(SSL_new(certificates_->GetValue()->context()));
  SSL_set_accept_state(session.get());
  return session;
}

TlsSession TlsContext::CreateClientSession(const std::string& host) const {
  TlsSession session(SSL_new(certificates_->GetValue()->context()));
  SSL_set_connect_state(session.get());
  if (ticket_cache_) ticket_cache_->AttachSession(session.get());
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
