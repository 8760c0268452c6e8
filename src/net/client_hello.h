#pragma once

#include <string>
#include <string_view>

namespace wavelength {

// A client states the urgency of its handshake with an ALPN protocol that no server selects. The
// claim has no credential, so it orders only handshakes that the server cannot tell apart.
enum class HandshakeUrgency { kDeferrable, kNormal, kUrgent };
inline constexpr std::string_view kDeferrableProtocol = "wavelength-deferrable";
inline constexpr std::string_view kUrgentProtocol = "wavelength-urgent";

// What a server can learn from the first bytes of a TLS connection without a TLS session, whose
// creation costs a third of a handshake. OpenSSL validates the same bytes later.
struct ClientHelloSummary {
  // Greater than the size of the input while more bytes can complete the ClientHello.
  size_t required_size = 0;
  std::string ticket;  // The first pre-shared key's identity. Empty if there is none.
  HandshakeUrgency urgency = HandshakeUrgency::kNormal;
};

ClientHelloSummary SummarizeClientHello(std::string_view input);

}  // namespace wavelength
