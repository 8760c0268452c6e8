#pragma once

#include "controller/driver/api/api_context.h"

namespace wavelength {

// Serves GET /v1/titles/{id}/stream.ts: admits a stream and redirects to its relay. A player opens
// the URL several times for one playback, so a cookie names the stream.
HttpHandler MakeStockPlayerHandler(const ApiContext& context);

}  // namespace wavelength
