#pragma once

#include "catalog/title_registry.h"
#include "protocol/stream_api.h"

// The one set of rules that decides what a title's rights permit; see docs/rights.md. `rights` is
// null for a title without any. Times count from the Unix epoch.
namespace wavelength {

// A new leader's clock may be this far behind its predecessor's, and still ends no stream that
// began at the start of a window. That is 50 times the error of NTP over the Internet.
inline constexpr Duration kMaxClockDifference = 5s;

// For a play, and for a request for a title's details or subtitles.
std::optional<Problem> CheckTitleAccess(const std::string& title_id, const TitleRights* rights,
                                        const ViewerScope& scope, Duration unix_time);
// The part of that which concerns the viewer, and also applies to the calls about a stream.
std::optional<Problem> CheckViewerScope(const std::string& title_id, const TitleRights* rights,
                                        const ViewerScope& scope);

// Whether `call` can lead to media, or to a media token.
bool RequestsMedia(const StreamCall& call);

// The end of a window leaves an admitted stream the title's duration, and as much again for pauses
// and rewinds.
Duration ComputeFinishDeadline(Duration available_until, const Title& title);
// The cause with which the window ends a stream of `title` now, if it does.
std::optional<pb::ChangeCause> FindWindowEndCause(const TitleRights* rights, const Title& title,
                                                  bool is_queued, Duration unix_time);

}  // namespace wavelength
