#include <array>

#include "base/number_text.h"
#include "base/quoted_text.h"
#include "protocol/api_codec.h"
#include "protocol/json_reader.h"
#include "protocol/segments.h"

namespace wavelength {
namespace {

// Bounds that keep later arithmetic far from overflow.
constexpr int64_t kMaxByteCount = int64_t{1} << 44;
constexpr int64_t kMaxBitRate = int64_t{1} << 44;
constexpr int64_t kMaxMicroseconds = int64_t{1} << 44;
constexpr int64_t kMaxRendition = 255;
constexpr int64_t kMaxCount = INT32_MAX;

boost::json::object EncodePlayBody(const StreamCall& call) {
  boost::json::object body{{"title", call.title}, {"buffer_bytes", call.buffer_size.count()}};
  if (!call.region.empty()) body["region"] = call.region;
  if (call.position != 0s) body["position_s"] = ToSeconds(call.position);
  if (call.max_rate) body["max_rate_bps"] = call.max_rate->count();
  if (call.max_wait) body["max_wait_s"] = ToSeconds(*call.max_wait);
  if (!call.viewer.empty()) body["viewer"] = call.viewer;
  if (call.is_stock_player) body["stock_player"] = true;
  if (call.segment_window > 0s) {
    body["format"] = call.is_dash ? "dash" : "hls";
    body["window_s"] = ToSeconds(call.segment_window);
  }
  if (!call.replaces_stream.empty()) body["replaces_stream"] = call.replaces_stream;
  return body;
}

boost::json::object EncodeUpdateBody(const StreamCall& call) {
  boost::json::object body;
  if (call.kind == StreamCallKind::kSeek) {
    body["position_s"] = ToSeconds(call.position);
  } else {
    body["paused"] = call.kind == StreamCallKind::kPause;
  }
  if (call.sequence != 0) body["sequence"] = call.sequence;
  if (const auto& position = call.client_position) {
    body["offset_bytes"] = position->offset.count();
    body["playing"] = position->is_playing;
    if (position->playout) body["playout_us"] = position->playout->count();
    if (position->rendition) body["rendition"] = *position->rendition;
  }
  return body;
}

HttpRequest EncodeLocateCall(const StreamCall& call, std::string_view stream_path) {
  const ClientPosition position = call.client_position.value_or(ClientPosition());
  HttpRequest request{.target = fmt::format("{}/media/{}?playing={:d}", stream_path,
                                            call.playback_index.value_or(0), position.is_playing)};
  const auto add_parameter = [&](std::string_view name, const auto& value) {
    request.target += fmt::format("&{}={}", name, value);
  };
  if (position.playout) add_parameter("playout_us", position.playout->count());
  if (position.rendition) add_parameter("rendition", *position.rendition);
  if (call.sequence != 0) add_parameter("sequence", call.sequence);
  if (!call.failed_relay.empty()) {
    add_parameter("failed_relay", EncodeUrlComponent(call.failed_relay));
  }
  request.headers.Add("Range", fmt::format("bytes={}-", position.offset.count()));
  return request;
}

std::string FormatSequenceQuery(const StreamCall& call) {
  return call.sequence == 0 ? "" : fmt::format("?sequence={}", call.sequence);
}

HttpRequest EncodeReportCall(const StreamCall& call, std::string method, std::string target) {
  if (!call.report) return {.method = std::move(method), .target = std::move(target)};
  return MakeJsonRequest(std::move(method), std::move(target),
                         {{"startup_s", ToSeconds(call.report->startup)},
                          {"stall_count", call.report->stall_count},
                          {"stall_s", ToSeconds(call.report->stall_time)}});
}

template <typename Target>
std::optional<Target> ConvertOptional(std::optional<int64_t> count) {
  return count ? std::optional(Target(*count)) : std::nullopt;
}

Result<std::optional<Duration>> FindSecondsParameter(std::string_view target,
                                                     std::string_view name) {
  const std::optional<std::string> text = FindQueryParameter(target, name);
  if (!text) return std::optional<Duration>();
  const double seconds = ParseNumber<double>(*text).value_or(-1);
  if (seconds >= 0 && seconds <= kMaxCount) return std::optional(FromSeconds(seconds));
  return MakeInvalidArgument("{} must be a number from 0 to {}, not {}", name, kMaxCount,
                             QuoteText(*text));
}

// Reads `format` and `window_s`.
Status DecodeFormat(JsonReader& body, StreamCall& call) {
  const std::string format = body.GetString("format").value_or("ts");
  const std::optional<Duration> window = body.GetDuration("window_s");
  if (format != "ts" && format != "hls" && format != "dash") {
    return MakeInvalidArgument("format must be ts, hls or dash, not {}", QuoteText(format));
  }
  if (format == "ts")
    return window ? MakeInvalidArgument("window_s needs format hls or dash") : Status();
  call.is_stock_player = true;
  call.is_dash = format == "dash";
  call.segment_window = window.value_or(kDefaultSegmentWindow);
  if (call.segment_window >= kMinSegmentWindow) return {};
  return MakeInvalidArgument("window_s must be at least {}, not {}", ToSeconds(kMinSegmentWindow),
                             ToSeconds(call.segment_window));
}

}  // namespace

HttpRequest EncodeStreamCall(const StreamCall& call, const StreamCredentials& credentials) {
  const std::string path = "/v1/streams/" + credentials.public_id;
  switch (call.kind) {
    case StreamCallKind::kPlay:
      break;
    case StreamCallKind::kGet:
      if (!call.max_wait) return {.target = path + "?changes=0"};
      return {.target = fmt::format("{}?changes=0&max_wait_s={}", path, ToSeconds(*call.max_wait))};
    case StreamCallKind::kPause:
    case StreamCallKind::kResume:
    case StreamCallKind::kSeek:
      return MakeJsonRequest("PATCH", path, EncodeUpdateBody(call));
    case StreamCallKind::kStop:
      return EncodeReportCall(call, "DELETE", path + FormatSequenceQuery(call));
    case StreamCallKind::kLocate:
      return EncodeLocateCall(call, path);
    case StreamCallKind::kTakeDown:
      return {.method = "POST", .target = path + "/takedown"};
    case StreamCallKind::kClaim:  // Only a leader's own driver makes one.
    case StreamCallKind::kHeartbeat:
      return EncodeReportCall(call, "POST", path + "/heartbeat");
  }
  std::string target = "/v1/streams" + FormatSequenceQuery(call);
  if (call.awaits_burst) target += call.sequence == 0 ? "?awaits_burst=1" : "&awaits_burst=1";
  HttpRequest request = MakeJsonRequest("POST", std::move(target), EncodePlayBody(call));
  if (!credentials.idempotency_key.empty()) {
    request.headers.Add("Idempotency-Key", credentials.idempotency_key);
  }
  if (!credentials.viewer_token.empty()) AddBearerToken(request, credentials.viewer_token);
  return request;
}

bool IsProbeRequest(const HttpRequest& request) {
  const std::optional<HttpByteRange> range = FindByteRange(request);
  return request.method == "HEAD" ||
         (range && range->last && *range->last - range->first < kMaxProbeSize);
}

Result<StreamCall> DecodePlayCall(const HttpRequest& request) {
  JsonReader body(request.body);
  body.RejectOtherFields({"title", "region", "buffer_bytes", "position_s", "max_rate_bps",
                          "max_wait_s", "viewer", "stock_player", "format", "window_s", "sequence",
                          "replaces_stream"});
  body.RequireFields({"title"});
  StreamCall call{.kind = StreamCallKind::kPlay};
  call.title = body.GetString("title").value_or("");
  call.region = body.GetString("region").value_or("");
  call.buffer_size = Bytes(body.GetInteger("buffer_bytes", 1, kMaxByteCount).value_or(0));
  call.position = body.GetDuration("position_s").value_or(0s);
  call.max_rate = ConvertOptional<Rate>(body.GetInteger("max_rate_bps", 1, kMaxBitRate));
  call.max_wait = body.GetDuration("max_wait_s");
  call.viewer = body.GetString("viewer").value_or("");
  call.replaces_stream = body.GetString("replaces_stream").value_or("");
  call.is_stock_player = body.GetBool("stock_player").value_or(false);
  WL_RETURN_IF_ERROR(DecodeFormat(body, call));
  if (!call.is_stock_player) body.RequireFields({"buffer_bytes"});
  WL_ASSIGN_OR_RETURN(const auto sequence,
                      FindIntegerParameter(request.target, "sequence", 0, kMaxCount));
  call.sequence = body.GetInteger("sequence", 0, kMaxCount).value_or(sequence.value_or(0));
  WL_ASSIGN_OR_RETURN(const auto awaits_burst,
                      FindIntegerParameter(request.target, "awaits_burst", 0, 1));
  call.awaits_burst = awaits_burst == 1;
  WL_RETURN_IF_ERROR(body.status());
  return call;
}

Result<StreamCall> DecodeUpdateCall(const HttpRequest& request) {
  JsonReader body(request.body);
  body.RejectOtherFields(
      {"paused", "position_s", "sequence", "offset_bytes", "playing", "playout_us", "rendition"});
  StreamCall call{.kind = StreamCallKind::kSeek};
  const std::optional<bool> is_paused = body.GetBool("paused");
  if (is_paused) call.kind = *is_paused ? StreamCallKind::kPause : StreamCallKind::kResume;
  const std::optional<Duration> position = body.GetDuration("position_s");
  call.position = position.value_or(0s);
  call.sequence = body.GetInteger("sequence", 0, kMaxCount).value_or(0);
  if (const auto offset = body.GetInteger("offset_bytes", 0, kMaxByteCount)) {
    call.client_position =
        ClientPosition{.offset = Bytes(*offset),
                       .playout = ConvertOptional<Duration>(
                           body.GetInteger("playout_us", -kMaxMicroseconds, kMaxMicroseconds)),
                       .rendition = body.GetInteger("rendition", 0, kMaxRendition),
                       .is_playing = body.GetBool("playing").value_or(true)};
  }
  WL_RETURN_IF_ERROR(body.status());
  if (is_paused.has_value() == position.has_value()) {
    return MakeInvalidArgument("exactly one of paused and position_s is required");
  }
  return call;
}

Result<StreamCall> DecodeLocateCall(const HttpRequest& request) {
  const std::string_view target = request.target;
  WL_ASSIGN_OR_RETURN(
      const auto playout,
      FindIntegerParameter(target, "playout_us", -kMaxMicroseconds, kMaxMicroseconds));
  WL_ASSIGN_OR_RETURN(const auto rendition,
                      FindIntegerParameter(target, "rendition", 0, kMaxRendition));
  WL_ASSIGN_OR_RETURN(const auto playing, FindIntegerParameter(target, "playing", 0, 1));
  WL_ASSIGN_OR_RETURN(const auto sequence, FindIntegerParameter(target, "sequence", 0, kMaxCount));
  const Bytes offset = FindByteRange(request).value_or(HttpByteRange()).first;
  StreamCall call{.kind = StreamCallKind::kLocate};
  call.sequence = sequence.value_or(0);
  call.failed_relay = FindQueryParameter(target, "failed_relay").value_or("");
  call.client_position = ClientPosition{.offset = std::min(offset, Bytes(kMaxByteCount)),
                                        .playout = ConvertOptional<Duration>(playout),
                                        .rendition = rendition,
                                        .is_playing = playing ? *playing == 1 : offset > 0_B};
  return call;
}

Result<StreamCall> DecodeReportCall(StreamCallKind kind, const HttpRequest& request) {
  StreamCall call{.kind = kind};
  WL_ASSIGN_OR_RETURN(call.max_wait, FindSecondsParameter(request.target, "max_wait_s"));
  WL_ASSIGN_OR_RETURN(const auto sequence,
                      FindIntegerParameter(request.target, "sequence", 0, kMaxCount));
  call.sequence = sequence.value_or(0);
  if (request.body.empty()) return call;
  JsonReader body(request.body);
  body.RejectOtherFields({"startup_s", "stall_count", "stall_s", "sequence"});
  call.sequence = body.GetInteger("sequence", 0, kMaxCount).value_or(call.sequence);
  const std::optional<Duration> startup = body.GetDuration("startup_s");
  const std::optional<int64_t> stall_count = body.GetInteger("stall_count", 0, kMaxCount);
  const std::optional<Duration> stall_time = body.GetDuration("stall_s");
  if (startup || stall_count || stall_time) {
    call.report = PlaybackReport{.startup = startup.value_or(0s),
                                 .stall_count = static_cast<int>(stall_count.value_or(0)),
                                 .stall_time = stall_time.value_or(0s)};
  }
  WL_RETURN_IF_ERROR(body.status());
  return call;
}

}  // namespace wavelength
