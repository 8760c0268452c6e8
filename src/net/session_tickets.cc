#include "net/session_tickets.h"

#include <openssl/core_names.h>
#include <openssl/rand.h>
#include <openssl/ssl.h>

#include <array>
#include <boost/endian/arithmetic.hpp>
#include <cstring>
#include <utility>

namespace wavelength {
namespace {

constexpr std::chrono::seconds kTicketLifetime = 24h;

// The unencrypted start of a ticket, which OpenSSL calls its key name.
struct TicketName {
  boost::endian::big_uint64_t holder;
  boost::endian::big_uint64_t signature;
};
static_assert(sizeof(TicketName) == 16);

struct ServerState {
  std::optional<Signer> signer;
  std::optional<TicketHolder> issued_holder;
};
using ClientState = std::shared_ptr<SessionTicketCache>;

// The slot in which a session owns a `State`.
template <typename State>
int GetStateIndex() {
  static const int index = SSL_get_ex_new_index(
      0, nullptr, nullptr, nullptr, [](void*, void* state, CRYPTO_EX_DATA*, int, long, void*) {
        delete static_cast<State*>(state);
      });
  return index;
}

template <typename State>
State* FindState(const SSL* session) {
  return static_cast<State*>(SSL_get_ex_data(session, GetStateIndex<State>()));
}

template <typename State>
void SetState(SSL* session, State state) {
  SSL_set_ex_data(session, GetStateIndex<State>(), new State(std::move(state)));
}

uint64_t SignHolder(const Signer& signer, TicketHolder holder, Duration unix_time) {
  return signer.HashMessage("ticket", fmt::format("{} {}", holder, unix_time / kTicketLifetime));
}

std::optional<TicketHolder> VerifyTicketName(const Signer& signer, const unsigned char* bytes) {
  TicketName name{};
  std::memcpy(&name, bytes, sizeof name);
  const Duration now = ReadUnixTime();
  for (const Duration time : {now, now - kTicketLifetime}) {
    if (name.signature == SignHolder(signer, name.holder, time)) return name.holder.value();
  }
  return std::nullopt;
}

const Signer* FindTicketSigner(const SSL* session, const ServerState* state) {
  if (!state) return nullptr;
  if (SSL_version(session) >= TLS1_3_VERSION) return state->signer ? &*state->signer : nullptr;
  // TLS 1.2 issues a ticket in each handshake. Its key decrypts recorded traffic, so it is not
  // derived from a stored secret.
  static const Signer process_signer(GenerateSecret());
  return &process_signer;
}

// Returns 1 on success, and 0 for a ticket that is not valid or is not to be issued.
int SetTicketKeys(SSL* session, unsigned char* name_bytes, unsigned char* iv,
                  EVP_CIPHER_CTX* cipher, EVP_MAC_CTX* mac, int is_issuing) {
  const auto* state = FindState<ServerState>(session);
  const Signer* signer = FindTicketSigner(session, state);
  if (!signer) return 0;
  if (is_issuing) {
    const TicketHolder holder = state->issued_holder.value_or(0);
    const TicketName name{holder, SignHolder(*signer, holder, ReadUnixTime())};
    std::memcpy(name_bytes, &name, sizeof name);
    if (RAND_bytes(iv, EVP_MAX_IV_LENGTH) != 1) return 0;
  } else if (!VerifyTicketName(*signer, name_bytes)) {
    return 0;
  }
  const std::string_view name(reinterpret_cast<const char*>(name_bytes), sizeof(TicketName));
  const std::string cipher_key = signer->SignMessage("ticket-cipher", name);
  std::string mac_key = signer->SignMessage("ticket-mac", name);
  std::string digest = OSSL_DIGEST_NAME_SHA2_256;
  const std::array parameters{
      OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, digest.data(), 0),
      OSSL_PARAM_construct_octet_string(OSSL_MAC_PARAM_KEY, mac_key.data(), mac_key.size()),
      OSSL_PARAM_construct_end()};
  return EVP_MAC_CTX_set_params(mac, parameters.data()) &&
         EVP_CipherInit_ex(cipher, EVP_aes_256_cbc(), nullptr,
                           reinterpret_cast<const unsigned char*>(cipher_key.data()), iv,
                           is_issuing);
}

int HandleNewTicket(SSL* session, SSL_SESSION* ticket) {
  if (const auto* cache = FindState<ClientState>(session)) (*cache)->StoreTicket(ticket);
  return 0;
}

// OpenSSL invalidates the ticket of a connection that ends without close_notify, but not its copy.
std::shared_ptr<SSL_SESSION> CopyTicket(const SSL_SESSION* ticket) {
  return {SSL_SESSION_dup(ticket), SSL_SESSION_free};
}

}  // namespace

void ConfigureSessionTickets(SSL_CTX* context) {
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_timeout(context, kTicketLifetime.count());
  SSL_CTX_set_tlsext_ticket_key_evp_cb(context, SetTicketKeys);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_CLIENT | SSL_SESS_CACHE_NO_INTERNAL);
  SSL_CTX_sess_set_new_cb(context, HandleNewTicket);
}

void PrepareServerSession(SSL* session, std::optional<Signer> signer) {
  SetState(session, ServerState{.signer = std::move(signer)});
}

std::optional<TicketHolder> FindTicketHolder(const Signer& signer, std::string_view ticket) {
  if (ticket.size() < sizeof(TicketName)) return std::nullopt;
  return VerifyTicketName(signer, reinterpret_cast<const unsigned char*>(ticket.data()));
}

void IssueSessionTicket(SSL* session, TicketHolder holder) {
  auto* state = FindState<ServerState>(session);
  if (!state->signer || state->issued_holder || SSL_session_reused(session)) return;
  state->issued_holder = holder;
  SSL_new_session_ticket(session);  // Has no effect before TLS 1.3.
}

void SessionTicketCache::AttachSession(SSL* session) {
  SetState(session, shared_from_this());
  const std::lock_guard lock(mutex_);
  if (ticket_) SSL_set_session(session, CopyTicket(ticket_.get()).get());
}

void SessionTicketCache::StoreTicket(const SSL_SESSION* ticket) {
  const std::lock_guard lock(mutex_);
  ticket_ = CopyTicket(ticket);
}

bool SessionTicketCache::HasTicket() const {
  const std::lock_guard lock(mutex_);
  return ticket_ != nullptr;
}

}  // namespace wavelength
