#pragma once

#include <string>
#include <string_view>

namespace wavelength {

// A client offers this ALPN protocol, which no server selects, to let other handshakes precede its
// own. It gains nothing from that, so it needs no credential.
inline constexpr std::string_view kDeferrableProtocol = "wavelength-deferrable";

// What a server can learn from the first bytes of a TLS connection without a TLS session, whose
// creation costs a third of a handshake. OpenSSL validates the same bytes later.
struct ClientHelloSummary {
  // Greater than the size of the input while more bytes can complete the ClientHello.
  size_t required_size = 0;
  std::string ticket;          // The first pre-shared key's identity. Empty if there is none.
  bool is_deferrable = false;  // It offers kDeferrableProtocol.
};

ClientHelloSummary SummarizeClientHello(std::string_view input);

}  // namespace wavelength
