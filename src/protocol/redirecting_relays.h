#pragma once

#include <string>
#include <vector>

#include "protocol/stream_api.h"

namespace wavelength {

struct RedirectCandidate {
  std::string url;
  std::string failure_domain;  // Empty: it shares a failure with no other relay.
};

// The URLs of the relays that the manifest of `stream` names, in the order in which a player tries
// them. `own_relays` are the usable relays of the stream's region, and `fallback_urls` those of its
// fallback regions. The result can repeat a URL, and is empty only without any relay.
std::vector<std::string> ChooseRedirectingRelays(const StreamReply& stream,
                                                 std::vector<RedirectCandidate> own_relays,
                                                 const std::vector<std::string>& fallback_urls);

}  // namespace wavelength
