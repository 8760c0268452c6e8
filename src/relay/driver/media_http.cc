#include "relay/driver/media_http.h"

#include "net/http_server.h"
#include "protocol/api_codec.h"
#include "protocol/header_names.h"

namespace wavelength {
namespace {

// A reply with the stream's changes can exceed what clients accept in a header.
constexpr size_t kMaxStreamFieldSize = 4096;

std::string FormatHeader(int status, HttpHeaders headers, std::string_view relay,
                         bool is_persistent = false) {
  AddCorsHeaders(headers);
  headers.Add("Cache-Control", "no-store");
  if (!is_persistent) headers.Add("Connection", "close");
  headers.Add(kRelayHeader, std::string(relay));
  return FormatResponseHeader(status, headers);
}

HttpResponse MakeRefusalResponse(MediaRefusal refusal) {
  switch (refusal.reason) {
    case MediaRefusalReason::kUnknownStream:
      return MakeProblemResponse(404, "unknown_stream", "this relay does not serve the stream");
    case MediaRefusalReason::kStaleToken:
      return MakeProblemResponse(410, "stale_token", "a newer plan has replaced this media token");
    case MediaRefusalReason::kUnplannedSegment:
      return MakeProblemResponse(409, "unplanned_segment", "the plan has another segment next");
    case MediaRefusalReason::kOffsetOutOfRange:
      return MakeUnsatisfiableRangeResponse(refusal.stream_size, "Range starts outside the stream");
    case MediaRefusalReason::kOverloaded:
      break;
  }
  return MakeOverloadResponse("too many requests are waiting for their plans");
}

}  // namespace

MediaRequest ParseMediaRequest(const HttpRequest& request, const MediaToken& token, Instant now) {
  MediaRequest parsed{.stream_id = token.stream_id,
                      .generation = token.generation,
                      .is_head = request.method == "HEAD",
                      .arrival_time = now};
  if (const std::optional<HttpByteRange> range = FindByteRange(request)) {
    parsed.offset = range->first;
    if (range->last && range->last != kUnboundedOffset) parsed.end_offset = *range->last + 1_B;
    const auto length = FindIntegerParameter(request.target, kLengthParameter);
    if (length && *length) parsed.stated_length = Bytes(**length);
    parsed.renews_length = FindQueryParameter(request.target, kRenewalParameter).has_value();
  }
  return parsed;
}

std::optional<LocatedMedia> FindLocatedMedia(const HttpResponse& reply, std::string_view relay) {
  if (reply.status >= 400 || reply.body.size() > kMaxStreamFieldSize) return std::nullopt;
  const Result<ApiReply> decoded = DecodeStreamReply(reply);
  if (!decoded || decoded->stream.relay != relay) return std::nullopt;
  const size_t path_offset = decoded->location.rfind(kRelayMediaPath);
  if (path_offset == std::string::npos) return std::nullopt;
  LocatedMedia media{.token = decoded->location.substr(path_offset + kRelayMediaPath.size())};
  media.call_fields.Add("Content-Location", decoded->location);
  if (!reply.body.empty()) media.call_fields.Add(kStreamHeader, reply.body);
  if (!decoded->stream.backup_relay_url.empty()) {
    media.call_fields.Add(kBackupRelayUrlHeader, decoded->stream.backup_relay_url);
  }
  return media;
}

std::string FormatMediaHeader(const MediaResponse& response, std::string_view relay,
                              bool is_chunked, HttpHeaders headers, bool is_persistent) {
  headers.Add("Content-Type", std::string(response.content_type));
  headers.Add("Accept-Ranges", response.max_end_offset > 0_B ? "bytes" : "none");
  headers.Add(kStreamClockHeader, std::to_string(response.clock.count()));
  if (response.burst_end_offset > response.offset) {
    headers.Add(kBurstEndOffsetHeader, std::to_string(response.burst_end_offset.count()));
  }
  const bool is_partial = response.stated_length || response.offset > 0_B || response.end_offset;
  if (is_partial) {
    const bool is_within_length = response.end_offset.value_or(0_B) <= response.stated_length;
    const Bytes total = is_within_length ? *response.stated_length : response.max_end_offset;
    const Bytes end_offset = response.end_offset.value_or(total);
    headers.Add("Content-Range", fmt::format("bytes {}-{}/{}", response.offset.count(),
                                             end_offset.count() - 1, total.count()));
  }
  if (response.has_exact_end) {
    headers.Add("Content-Length", std::to_string((*response.end_offset - response.offset).count()));
  }
  if (is_chunked) headers.Add("Transfer-Encoding", "chunked");
  return FormatHeader(is_partial ? 206 : 200, std::move(headers), relay, is_persistent);
}

std::string FormatMediaRefusal(MediaRefusal refusal, std::string_view relay, bool has_body,
                               const HttpHeaders& headers) {
  HttpResponse response = MakeRefusalResponse(refusal);
  for (const auto& [name, value] : headers) response.headers.Add(name, value);
  response.headers.Add("Content-Length", std::to_string(response.body.size()));
  return FormatHeader(response.status, response.headers, relay) + (has_body ? response.body : "");
}

}  // namespace wavelength
