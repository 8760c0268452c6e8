#include "media/position_track.h"

#include <fmt/format.h>

#include <algorithm>
#include <iterator>
#include <utility>
#include <vector>

#include "base/number_text.h"

namespace wavelength {
namespace {

constexpr std::string_view kPositionSegmentExtension = ".vtt";

// The track continues after the title's end for longer than any player's window, which is at most
// 600 s in hls.js. So the requests do not stop before the playout does.
constexpr Duration kTrackExtension = 640s;

int64_t CountSegments(Duration title_duration) {
  return (title_duration + kTrackExtension + kPositionSegmentDuration - 1us) /
         kPositionSegmentDuration;
}

// A request for the playlist needs no credential, so it must cost only a copy.
struct PlaylistPrefixes {
  std::string text;           // Of the longest playlist, without its end tag.
  std::vector<size_t> sizes;  // Of each prefix of `text`, by its number of segments.
};

PlaylistPrefixes FormatPlaylistPrefixes() {
  std::string text =
      fmt::format("#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-PLAYLIST-TYPE:VOD\n#EXT-X-TARGETDURATION:{}\n",
                  kPositionSegmentDuration / 1s);
  std::vector<size_t> sizes{text.size()};
  for (int64_t index = 0; index < CountSegments(kMaxPositionTrackDuration); ++index) {
    fmt::format_to(std::back_inserter(text), "#EXTINF:{},\n{}{}\n", kPositionSegmentDuration / 1s,
                   index, kPositionSegmentExtension);
    sizes.push_back(text.size());
  }
  return {std::move(text), std::move(sizes)};
}

}  // namespace

// Shaka Player would load a forced track too, but it stops if the relay of a text track fails.
std::string FormatPositionTrackTag(std::string_view group_id, std::string_view media_playlist_url,
                                   Duration title_duration) {
  const std::string_view stream_url = media_playlist_url.substr(
      0, media_playlist_url.rfind('/', media_playlist_url.rfind('/') - 1));
  return fmt::format(
      "#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID=\"{}\",NAME=\"None\",LANGUAGE=\"und\",DEFAULT=YES,"
      "AUTOSELECT=YES,URI=\"{}/position/{}?{}={}\"\n",
      group_id, stream_url, kPositionPlaylistName, kPositionDurationParameter,
      std::chrono::ceil<std::chrono::seconds>(title_duration).count());
}

std::string FormatPositionPlaylist(Duration title_duration) {
  static const PlaylistPrefixes prefixes = FormatPlaylistPrefixes();
  const size_t size =
      prefixes.sizes[CountSegments(std::min(title_duration, kMaxPositionTrackDuration))];
  return prefixes.text.substr(0, size) + "#EXT-X-ENDLIST\n";
}

std::optional<uint32_t> ParsePositionSegmentName(std::string_view name) {
  if (!name.ends_with(kPositionSegmentExtension)) return std::nullopt;
  name.remove_suffix(kPositionSegmentExtension.size());
  const std::optional<uint32_t> index = ParseNumber<uint32_t>(name);
  return index <= (kMaxPositionTrackDuration + kTrackExtension) / kPositionSegmentDuration
             ? index
             : std::nullopt;
}

}  // namespace wavelength
