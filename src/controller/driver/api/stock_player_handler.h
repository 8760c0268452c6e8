#pragma once

#include "controller/driver/api/api_context.h"
#include "protocol/stream_api.h"

namespace wavelength {

// Serves GET /v1/titles/{id}/stream.ts: admits a stream and redirects to its relay. A player opens
// the URL several times for one playback, so a cookie names the stream.
HttpHandler MakeStockPlayerHandler(const ApiContext& context);

// The only player that returns to the original URL without being told to. It also offers seeks
// whenever it can do that; see journal/stock-players.md.
bool IsMpv(const ServerRequest& request);

// The StreamCall::prober_key of `request`.
uint64_t ComputePlayerKey(const ApiContext& context, const ServerRequest& request);

// The play of the title in the path of `request`, whose query has the fields of POST /v1/streams.
Result<StreamCall> DecodePlayQuery(const ServerRequest& request, std::string_view format);

}  // namespace wavelength
