#pragma once

#include <string>
#include <string_view>

#include "protocol/http_message.h"
#include "protocol/tokens.h"
#include "relay/core/relay_effects.h"

// The HTTP form of a relay's media requests and responses.
namespace wavelength {

MediaRequest ParseMediaRequest(const HttpRequest& request, const MediaToken& token, Instant now);

// The media token and the further response fields for a call's `reply` that locates the media on
// `relay`; see kWithMediaParameter.
struct LocatedMedia {
  std::string token;
  HttpHeaders call_fields;
};
std::optional<LocatedMedia> FindLocatedMedia(const HttpResponse& reply, std::string_view relay);

// The status line and the fields. Only the body of a range probe has a stated length, because a
// rendition switch changes that of the stream.
std::string FormatMediaHeader(const MediaResponse& response, std::string_view relay,
                              bool is_chunked, HttpHeaders headers = {},
                              bool is_persistent = false);

// A whole response.
std::string FormatMediaRefusal(MediaRefusal refusal, std::string_view relay, bool has_body,
                               const HttpHeaders& headers = {});

}  // namespace wavelength
