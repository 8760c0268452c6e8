#pragma once

#include <boost/asio/ip/tcp.hpp>

#include "base/file_descriptor.h"
#include "base/result.h"
#include "net/task.h"

// What this module's TCP client and server share.
namespace wavelength {

using TcpEndpoint = boost::asio::ip::tcp::endpoint;

// Of the process's descriptor limit. Idle connections leave descriptors for accepted ones, those
// for initiated ones, and all leave some for files and event loops.
inline constexpr double kIdleDescriptorShare = 0.88;
inline constexpr double kAcceptedDescriptorShare = 0.94;
inline constexpr double kSocketDescriptorShare = 0.97;
bool ExceedsDescriptorShare(const FileDescriptor& descriptor, double share);
// Evicts connections if the new `descriptor` is near the limit. Returns true if any is about to
// close.
bool EvictIfNearLimit(const FileDescriptor& descriptor);

// Without the brackets of an IPv6 address.
std::string GetAddressHost(std::string_view address);
Task<Result<std::vector<TcpEndpoint>>> ResolveAddress(const std::string& address, Instant deadline);

// A non-blocking socket of the endpoint's family.
Result<FileDescriptor> OpenSocket(const TcpEndpoint& endpoint);
void EnableSocketOption(const FileDescriptor& socket, int level, int option);
// An idle connection then fails within 65 s of the peer's last segment.
void EnableIdleKeepalive(int descriptor);

}  // namespace wavelength
