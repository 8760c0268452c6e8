#pragma once

#include <array>
#include <string>
#include <string_view>

#include "base/result.h"
#include "protocol/http_message.h"
#include "protocol/stream_api.h"

// The HTTP encoding of stream calls and their replies, as docs/api.md describes it.
namespace wavelength {

// What authorizes a call. Empty members are not sent.
struct StreamCredentials {
  std::string public_id;        // Every call but kPlay: ApiReply::public_id.
  std::string idempotency_key;  // kPlay. Must be unguessable, as GenerateSecret's results are.
  std::string viewer_token;     // kPlay.
};

// A reply with its signed strings. The generation, ledger_time and reservation of `stream` do not
// reach a client, and the relays' URLs do only with a `location`. After kLocate only those and
// `relay` do, and after kStop nothing.
struct ApiReply {
  StreamReply stream;
  std::string public_id;
  std::string media_url;
  std::string path_prefix;    // Of the controller's public URL.
  std::string heartbeat_url;  // An admitted kPlay or kGet: a signed URL on the stream's relay.
  std::string location;       // kLocate, or if stream.is_located: the signed URL of the media.
  std::string manifest_url;   // Only if stream.is_segmented.
};

// Client side. The request may be sent to any controller.
HttpRequest EncodeStreamCall(const StreamCall& call, const StreamCredentials& credentials);
// A refusal is a reply with stream.problem. Any other failure status is an error. The head of a
// response with media (see kWithMediaParameter) gives the call's reply, whatever its status.
Result<ApiReply> DecodeStreamReply(const HttpResponse& response);

// The longest byte range with which a player only inspects a stream.
inline constexpr Bytes kMaxProbeSize = 4_KiB;
// True for HEAD and for such a range. A probe does not affect the playback.
bool IsProbeRequest(const HttpRequest& request);

// Server side. The caller sets stream_id, playback_index and quota_key.
Result<StreamCall> DecodePlayCall(const HttpRequest& request);
Result<StreamCall> DecodeUpdateCall(const HttpRequest& request);  // kPause, kResume or kSeek.
Result<StreamCall> DecodeLocateCall(const HttpRequest& request);
// `kind` is kGet, kHeartbeat or kStop, whose body is empty or a playback report.
Result<StreamCall> DecodeReportCall(StreamCallKind kind, const HttpRequest& request);
HttpResponse EncodeStreamReply(StreamCallKind kind, const ApiReply& reply);
HttpResponse EncodeProblem(const Problem& problem);
// A 416 whose Content-Range states the current `stream_size` (RFC 9110, section 15.5.17).
HttpResponse MakeUnsatisfiableRangeResponse(Bytes stream_size, std::string_view detail);
// The JSON body of a successful reply.
boost::json::object DescribeStream(const ApiReply& reply);

// The names used in JSON, metrics and the audit record: "no_capacity", "admitted", "seek".
std::string_view GetReasonName(ProblemReason reason);
std::string GetStateName(pb::StreamState state);
std::string GetCauseName(pb::ChangeCause cause);
// Indexed by StreamCallKind.
inline constexpr auto kCallNames = std::to_array<const char*>(
    {"play", "get", "pause", "resume", "seek", "stop", "locate", "heartbeat", "takedown", "claim"});

}  // namespace wavelength
