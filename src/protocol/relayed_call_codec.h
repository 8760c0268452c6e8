#pragma once

#include "protocol/http_message.h"
#include "protocol/relayed_call.pb.h"

// Converts between HTTP messages and those of relayed_call.proto.
namespace wavelength {

// Both keep only the fields of kForwardedFieldNames.
pb::RelayedRequest EncodeRelayedRequest(const HttpRequest& request);
HttpRequest DecodeRelayedRequest(pb::RelayedRequest message);

// `response` must not have a file.
pb::RelayedResponse EncodeRelayedResponse(uint64_t id, HttpResponse response);
HttpResponse DecodeRelayedResponse(pb::RelayedResponse message);

}  // namespace wavelength
