#pragma once

#include <boost/asio/ip/address.hpp>
#include <string>
#include <vector>

#include "base/result.h"
#include "net/task.h"

namespace wavelength {

// Looks up a host name, or fails with kTimeout at `deadline`. getaddrinfo(3) cannot be cancelled,
// so each name has a thread of its own, which concurrent calls share and which may outlive them.
Task<Result<std::vector<boost::asio::ip::address>>> ResolveHost(std::string host, Instant deadline);

}  // namespace wavelength
