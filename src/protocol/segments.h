#pragma once

#include <optional>
#include <string_view>

#include "base/number_text.h"
#include "base/units.h"

// What the roles agree on for a player that requests segments; see docs/hls.md. Segment N is the
// media from entry N of the title's keyframe table to the next, in the rendition of the plan.
namespace wavelength {

// How far ahead of its playout position a player requests segments, unless its play states that.
// hls.js and dash.js request at least this far.
inline constexpr Duration kDefaultSegmentWindow = 28s;
// A smaller window does not hold the lead of 2 s segments and a schedule's full guard time.
inline constexpr Duration kMinSegmentWindow = 8s;

// A title with a longer segment is refused. Players request at least one segment ahead, and so
// would exceed the least window.
inline constexpr Duration kMaxSegmentDuration = 10500ms;

// A relay drops a player that has no open request, once the next one is this late. Players that
// are playing were at most 2.2 s late; see journal/segments.md.
inline constexpr Duration kSegmentLeaseTimeout = 4s;

// The route of a segment on any relay, which redirects to the relay that serves the stream.
inline constexpr std::string_view kSegmentRoute = "/v1/streams/{id}/hls/{segment}";
inline constexpr std::string_view kSegmentExtension = ".ts";

// The query of a relay's media URL for a segment. If the relay's plan does not continue with that
// segment, it redirects to the return URL, followed by the segment's name.
inline constexpr std::string_view kSegmentParameter = "segment";
inline constexpr std::string_view kReturnUrlParameter = "return";
// The code of the return URL under the relay's key, with kReturnUrlParameter as its purpose.
inline constexpr std::string_view kReturnSignatureParameter = "return_signature";

// The N of "N.ts".
inline std::optional<uint32_t> ParseSegmentName(std::string_view name) {
  if (!name.ends_with(kSegmentExtension)) return std::nullopt;
  name.remove_suffix(kSegmentExtension.size());
  return ParseNumber<uint32_t>(name);
}

}  // namespace wavelength
