#include "media/position_track.h"

#include <fmt/format.h>

#include "base/number_text.h"

namespace wavelength {
namespace {

constexpr std::string_view kPositionSegmentExtension = ".vtt";

// The track continues after the title's end for longer than any player's window, which is at most
// 600 s in hls.js. So the requests do not stop before the playout does.
constexpr Duration kTrackExtension = 640s;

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
  std::string text =
      fmt::format("#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-PLAYLIST-TYPE:VOD\n#EXT-X-TARGETDURATION:{}\n",
                  kPositionSegmentDuration / 1s);
  for (int index = 0; kPositionSegmentDuration * index < title_duration + kTrackExtension;
       ++index) {
    fmt::format_to(std::back_inserter(text), "#EXTINF:{},\n{}{}\n", kPositionSegmentDuration / 1s,
                   index, kPositionSegmentExtension);
  }
  return text + "#EXT-X-ENDLIST\n";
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
