#pragma once

#include "replication/replication_context.h"

// A controller's requests to many origins. All functions block.
namespace wavelength {

// For a copy of a change of the store. A silent origin delays a command by the first. The second
// applies only to a repetition after no origin has stored the copy.
inline constexpr Duration kCopyTimeout = 2s;
inline constexpr Duration kRepeatedCopyTimeout = 8s;

// Sends `request` with each origin's write token. Returns the responses, of any status, by the name
// of their origin.
std::map<std::string, HttpResponse> SendToOrigins(ReplicationContext& context,
                                                  const OriginAddressMap& origins,
                                                  const HttpRequest& request, Duration timeout);

Error MakeMissingCopyError();

}  // namespace wavelength
