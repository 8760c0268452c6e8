#pragma once

#include "base/address_set.h"
#include "protocol/http_message.h"

namespace wavelength {

// The address of a request's sender. While that is one of `proxies`, the last unused entry of
// X-Forwarded-For replaces it, so no entry that a viewer has written is ever read. Fails if such an
// entry is no IP address, because the proxy's own address may lie in another territory.
Result<std::string> ResolveClientIp(const std::string& connection_ip, const HttpHeaders& headers,
                                    const AddressSet& proxies);

}  // namespace wavelength
