#include "relay/driver/stop_parser.h"

#include <algorithm>
#include <cctype>

#include "net/http_parser.h"

namespace wavelength {
namespace {

constexpr std::string_view kStreamPath = "/v1/streams/";
constexpr std::string_view kRequestStart = "DELETE /v1/streams/";

// A controller relies on the relay to validate the target, and a stop needs no percent-encoding.
bool IsPlainTargetCharacter(char character) {
  return std::isalnum(static_cast<unsigned char>(character)) != 0 ||
         std::string_view("-_.?&=").find(character) != std::string_view::npos;
}

}  // namespace

std::optional<HttpRequest> ParseStopRequest(std::string_view input) {
  if (!input.starts_with(kRequestStart)) return std::nullopt;
  HttpRequest request;
  const auto parser = HttpParser::Create(HttpParser::Kind::kRequest);
  const HttpParser::BodySink sink = [&](std::string_view data) { request.body += data; };
  while (!parser->is_done()) {
    if (input.empty()) return std::nullopt;
    const Result<size_t> size = parser->Parse(input, sink);
    if (!size || *size == 0) return std::nullopt;
    input.remove_prefix(*size);
  }
  HttpHead& head = parser->head();
  if (!std::ranges::all_of(head.target.substr(kStreamPath.size()), IsPlainTargetCharacter)) {
    return std::nullopt;
  }
  request.method = std::move(head.method);
  request.target = std::move(head.target);
  request.headers = std::move(head.headers);
  return request;
}

}  // namespace wavelength
