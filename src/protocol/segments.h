#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/number_text.h"
#include "base/units.h"
#include "media/cmaf/file_names.h"

// What the roles agree on for a player that requests segments; see docs/hls.md. Segment N is the
// media from entry N of the title's keyframe table to the next, in the rendition of the plan.
namespace wavelength {

// How far ahead of its playout position a player requests segments, unless its play states that.
// hls.js and dash.js request at least this far.
inline constexpr Duration kDefaultSegmentWindow = 28s;
// That of Shaka Player. A player that falls behind its schedule is assumed to have no more.
inline constexpr Duration kShortSegmentWindow = 10s;
// A smaller window does not hold the lead of 2 s segments and a schedule's full guard time.
inline constexpr Duration kMinSegmentWindow = 8s;

// A title with a longer segment is refused. Players request at least one segment ahead, and so
// would exceed the least window.
inline constexpr Duration kMaxSegmentDuration = 10500ms;

// A relay ends the lease of a player without an open request, once the next is this late. Players
// that are playing were at most 2.2 s late; see journal/segments.md.
inline constexpr Duration kSegmentLeaseTimeout = 4s;

// The route of a segment on any relay, which redirects to the relay that serves the stream.
inline constexpr std::string_view kSegmentRoute = "/v1/streams/{id}/hls/{segment}";
inline constexpr std::string_view kSegmentExtension = ".ts";
// The same for CMAF. The leader serves the other files of that directory.
inline constexpr std::string_view kCmafFileRoute = "/v1/streams/{id}/cmaf/{file}";
// A relay adds this to a request that it passes to the leader, for StreamCall::has_skipped.
inline constexpr std::string_view kSkipParameter = "has_skipped";
// The playlist and the segments of the position track, on any relay; see media/position_track.h.
inline constexpr std::string_view kPositionRoute = "/v1/streams/{id}/position/{file}";

// The query of a relay's media URL with a segment's name. If the relay's plan does not continue
// with that segment, it redirects to the return URL, followed by that name.
inline constexpr std::string_view kSegmentParameter = "segment";
inline constexpr std::string_view kReturnUrlParameter = "return";
// The code of the return URL under the relay's key, with kReturnUrlParameter as its purpose.
inline constexpr std::string_view kReturnSignatureParameter = "return_signature";

// Such as "17.ts" or "audio0-1920-17.m4s".
struct SegmentName {
  static std::optional<SegmentName> Parse(std::string_view text) {
    const bool is_cmaf = text.ends_with(kCmafSegmentExtension);
    if (!is_cmaf && !text.ends_with(kSegmentExtension)) return std::nullopt;
    text.remove_suffix((is_cmaf ? kCmafSegmentExtension : kSegmentExtension).size());
    const size_t prefix_size = is_cmaf ? text.rfind('-') + 1 : 0;
    const auto prefix = CmafSegmentPrefix::Parse(text.substr(0, prefix_size));
    const auto index = ParseNumber<uint32_t>(text.substr(prefix_size));
    if (!index || is_cmaf != prefix.has_value()) return std::nullopt;
    return SegmentName{*index, prefix};
  }

  std::string Format() const {
    if (!cmaf_prefix) return fmt::format("{}{}", index, kSegmentExtension);
    return fmt::format("{}{}{}", cmaf_prefix->Format(), index, kCmafSegmentExtension);
  }

  // A request for audio never moves the stream.
  bool is_audio() const { return cmaf_prefix && cmaf_prefix->track.kind == TrackKind::kAudio; }

  uint32_t index = 0;
  std::optional<CmafSegmentPrefix> cmaf_prefix;  // Absent for MPEG-TS.
};

// Whether FFmpeg's demuxers read the stream, as in mpv. They wait for each response in turn, so
// they read no video while an audio request is open. And they cannot seek in HLS with CMAF.
inline bool IsFfmpegUserAgent(std::string_view user_agent) {
  return user_agent.starts_with("Lavf") || user_agent.starts_with("mpv") ||
         user_agent.starts_with("libmpv");
}

}  // namespace wavelength
