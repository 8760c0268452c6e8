#include <algorithm>
#include <array>
#include <boost/algorithm/string/case_conv.hpp>

#include "base/check.h"
#include "base/number_text.h"
#include "protocol/api_codec.h"
#include "protocol/header_names.h"
#include "protocol/json_reader.h"
#include "protocol/tokens.h"

namespace wavelength {
namespace {

struct ReasonEncoding {
  ProblemReason reason;
  int status;
  std::string_view name;
};

constexpr auto kReasonEncodings = std::to_array<ReasonEncoding>({
    {ProblemReason::kUnknownTitle, 404, "unknown_title"},
    {ProblemReason::kTitleTakenDown, 410, "title_taken_down"},
    {ProblemReason::kStreamTakenDown, 410, "stream_taken_down"},
    {ProblemReason::kTitleNotYetAvailable, 403, "title_not_yet_available"},
    {ProblemReason::kTitleExpired, 410, "title_expired"},
    {ProblemReason::kOutsideTerritory, 403, "outside_territory"},
    {ProblemReason::kNotEntitled, 403, "not_entitled"},
    {ProblemReason::kUnknownStream, 404, "unknown_stream"},
    {ProblemReason::kUnknownResource, 404, "unknown_resource"},
    {ProblemReason::kUnknownRegion, 422, "unknown_region"},
    {ProblemReason::kPositionPastEnd, 422, "position_past_end"},
    {ProblemReason::kBufferTooSmall, 422, "buffer_too_small"},
    {ProblemReason::kAccessRateTooLow, 422, "access_rate_too_low"},
    {ProblemReason::kIdempotencyMismatch, 422, "idempotency_mismatch"},
    {ProblemReason::kUnauthorized, 401, "unauthorized"},
    {ProblemReason::kInvalidRequest, 400, "invalid_request"},
    {ProblemReason::kStalePlayback, 410, "stale_playback"},
    {ProblemReason::kSwitchUnresolved, 409, "switch_unresolved"},
    {ProblemReason::kQuotaExceeded, 429, "quota_exceeded"},
    {ProblemReason::kTitleDamaged, 500, "title_damaged"},
    {ProblemReason::kNoCapacity, 503, "no_capacity"},
    {ProblemReason::kNoBackup, 503, "no_backup"},
    {ProblemReason::kNoCpuTime, 503, "no_cpu_time"},
    {ProblemReason::kQueueFull, 503, "queue_full"},
    {ProblemReason::kQueueTimeout, 503, "queue_timeout"},
    {ProblemReason::kQueued, 503, "queued"},
    {ProblemReason::kSuspended, 503, "suspended"},
    {ProblemReason::kRegionClosed, 503, "region_closed"},
    {ProblemReason::kNodeUnavailable, 503, "node_unavailable"},
    {ProblemReason::kStoreUnavailable, 503, "store_unavailable"},
    {ProblemReason::kOverloaded, 503, "overloaded"},
    {ProblemReason::kNotLeader, 503, "not_leader"},
});

const ReasonEncoding& GetReasonEncoding(ProblemReason reason) {
  const auto* encoding = std::ranges::find(kReasonEncodings, reason, &ReasonEncoding::reason);
  WL_CHECK(encoding != kReasonEncodings.end());
  return *encoding;
}

Result<ApiReply> DecodeProblem(const HttpResponse& response) {
  JsonReader body(response.body);
  const std::string name = body.GetString("reason").value_or("");
  const auto* encoding = std::ranges::find(kReasonEncodings, name, &ReasonEncoding::name);
  if (encoding == kReasonEncodings.end()) return CheckHttpStatus(response).error();
  const auto retry_after = ParseNumber<int64_t>(response.headers.Get("Retry-After"));
  ApiReply reply;
  reply.stream.problem =
      Problem{.reason = encoding->reason,
              .detail = body.GetString("detail", response.body.size()).value_or(""),
              .resource = body.GetString("resource").value_or(""),
              .retry_after = std::clamp<int64_t>(retry_after.value_or(0), 0, INT32_MAX) * 1s};
  return reply;
}

void SetLocation(std::string_view location, std::string_view backup_relay_url, ApiReply& reply) {
  reply.location = location;
  if (const Result<UrlParts> url = SplitUrl(location)) {
    // A relay behind a reverse proxy has a path prefix.
    const size_t prefix_size = url->target.find(kRelayMediaPath);
    reply.stream.relay_url = url->base_url;
    if (prefix_size != std::string::npos)
      reply.stream.relay_url.append(url->target, 0, prefix_size);
  }
  reply.stream.backup_relay_url = backup_relay_url;
}

ApiReply DecodeLocation(std::string_view location, const HttpHeaders& headers) {
  ApiReply reply;
  reply.stream.relay = headers.Get(kRelayHeader);
  SetLocation(location, headers.Get(kBackupRelayUrlHeader), reply);
  return reply;
}

Result<ApiReply> DecodeStreamBody(const std::string& text) {
  JsonReader body(text);
  ApiReply reply{.public_id = body.GetString("id").value_or(""),
                 .media_url = body.GetString("media_url", text.size()).value_or(""),
                 .heartbeat_url = body.GetString("heartbeat_url", text.size()).value_or(""),
                 .manifest_url = body.GetString("manifest_url", text.size()).value_or("")};
  const auto get_count = [&](std::string_view name) {
    return static_cast<int>(body.GetInteger(name, 0, INT32_MAX).value_or(0));
  };
  StreamReply& stream = reply.stream;
  stream.stream_id = ParseStreamId(reply.public_id).value_or(0);
  stream.wait = body.GetDuration("wait_s").value_or(0s);
  stream.playback_index = get_count("playback_index");
  stream.rendition = get_count("rendition");
  stream.relay = body.GetString("relay").value_or("");
  stream.origin = body.GetString("origin").value_or("");
  stream.is_protected = body.GetBool("protected").value_or(false);
  stream.is_connected = body.GetBool("connected").value_or(true);
  stream.startup_delay = body.GetDuration("startup_delay_ms", 1ms).value_or(0s);
  stream.first_frame_index = get_count("first_frame_index");
  stream.first_frame_time = body.GetDuration("position_s").value_or(0s);
  stream.title_version =
      std::strtoull(body.GetString("title_version").value_or("").c_str(), nullptr, 16);
  stream.is_synthetic = body.GetBool("synthetic").value_or(false);
  stream.is_segmented = !reply.manifest_url.empty();
  stream.frame_count = get_count("frame_count");
  stream.title_duration = body.GetDuration("duration_s").value_or(0s);
  if (const auto location = body.GetString("relay_media_url", text.size())) {
    stream.is_located = true;
    SetLocation(*location, body.GetString("backup_relay_url", text.size()).value_or(""), reply);
  }
  const std::string state = body.GetString("state").value_or("");
  WL_RETURN_IF_ERROR(body.status());
  if (!pb::StreamState_Parse("STREAM_" + boost::to_upper_copy(state), &stream.state)) {
    return MakeInvalidArgument("the reply has the unknown state \"{}\"", state);
  }
  return reply;
}

}  // namespace

boost::json::object DescribeStream(const ApiReply& reply) {
  const StreamReply& stream = reply.stream;
  boost::json::object body(20);
  body["id"] = reply.public_id;
  body["state"] = GetStateName(stream.state);
  if (stream.state == pb::STREAM_QUEUED) {
    body["wait_s"] = ToSeconds(stream.wait);
    return body;
  }
  body["media_url"] = reply.media_url;
  if (stream.is_segmented) body["manifest_url"] = reply.manifest_url;
  if (!reply.heartbeat_url.empty()) body["heartbeat_url"] = reply.heartbeat_url;
  if (stream.is_located) {
    body["relay_media_url"] = reply.location;
    if (!stream.backup_relay_url.empty()) body["backup_relay_url"] = stream.backup_relay_url;
  }
  body["rendition"] = stream.rendition;
  body["relay"] = stream.relay;
  body["origin"] = stream.origin;
  body["protected"] = stream.is_protected;
  body["connected"] = stream.is_connected;
  body["startup_delay_ms"] =
      std::chrono::ceil<std::chrono::milliseconds>(stream.startup_delay).count();
  body["playback_index"] = stream.playback_index;
  body["first_frame_index"] = stream.first_frame_index;
  body["position_s"] = ToSeconds(stream.first_frame_time);
  body["title_version"] = FormatHexWord(stream.title_version);
  body["synthetic"] = stream.is_synthetic;
  body["frame_count"] = stream.frame_count;
  body["duration_s"] = ToSeconds(stream.title_duration);
  return body;
}

HttpResponse EncodeStreamReply(StreamCallKind kind, const ApiReply& reply) {
  HttpResponse response = MakeEmptyResponse();
  if (const auto& problem = reply.stream.problem) {
    response = EncodeProblem(*problem);
    if (kind == StreamCallKind::kLocate && problem->reason == ProblemReason::kPositionPastEnd) {
      response = MakeUnsatisfiableRangeResponse(problem->stream_size, problem->detail);
    }
  } else if (kind == StreamCallKind::kLocate) {
    response.status = 302;
    response.headers.Add("Location", reply.location);
    response.headers.Add(kRelayHeader, reply.stream.relay);
    if (!reply.stream.backup_relay_url.empty()) {
      response.headers.Add(kBackupRelayUrlHeader, reply.stream.backup_relay_url);
    }
  } else if (kind == StreamCallKind::kPlay) {
    response = MakeJsonResponse(DescribeStream(reply),
                                reply.stream.state == pb::STREAM_QUEUED ? 202 : 201);
    response.headers.Add("Location", reply.path_prefix + "/v1/streams/" + reply.public_id);
  } else if (kind != StreamCallKind::kStop) {
    response = MakeJsonResponse(DescribeStream(reply));
  }
  return response;
}

HttpResponse EncodeProblem(const Problem& problem) {
  const ReasonEncoding& encoding = GetReasonEncoding(problem.reason);
  HttpResponse response =
      MakeProblemResponse(encoding.status, encoding.name, problem.detail, problem.resource);
  if (encoding.status == 503 || encoding.status == 429) {
    const auto delay = std::max(1s, std::chrono::ceil<std::chrono::seconds>(problem.retry_after));
    response.headers.Add("Retry-After", std::to_string(delay.count()));
  }
  return response;
}

HttpResponse MakeUnsatisfiableRangeResponse(Bytes stream_size, std::string_view detail) {
  HttpResponse response =
      MakeProblemResponse(416, GetReasonName(ProblemReason::kPositionPastEnd), detail);
  response.headers.Add("Content-Range", fmt::format("bytes */{}", stream_size.count()));
  return response;
}

Result<ApiReply> DecodeStreamReply(const HttpResponse& response) {
  const HttpHeaders& headers = response.headers;
  if (const std::string_view location = headers.Get("Content-Location"); !location.empty()) {
    const std::string body(headers.Get(kStreamHeader));
    return body.empty() ? DecodeLocation(location, headers) : DecodeStreamBody(body);
  }
  if (response.status == 204) return ApiReply();
  if (response.status / 100 == 2) return DecodeStreamBody(response.body);
  if (response.status != 302) return DecodeProblem(response);
  return DecodeLocation(headers.Get("Location"), headers);
}

std::string_view GetReasonName(ProblemReason reason) { return GetReasonEncoding(reason).name; }

std::string GetStateName(pb::StreamState state) {
  return boost::to_lower_copy(pb::StreamState_Name(state)).erase(0, std::strlen("STREAM_"));
}

std::string GetCauseName(pb::ChangeCause cause) {
  return boost::to_lower_copy(pb::ChangeCause_Name(cause)).erase(0, std::strlen("CAUSE_"));
}

}  // namespace wavelength
