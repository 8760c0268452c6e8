#include "media/hls_playlists.h"

#include <fmt/format.h>

#include <algorithm>

namespace wavelength {
namespace {

// Apple's player abandons a response after one target duration, and a paced segment of 2 s can
// take up to this long.
constexpr std::chrono::seconds kMinTargetDuration = 6s;

Rate FindPeakSegmentRate(const Rendition& rendition) {
  const KeyframeTable& keyframes = rendition.keyframes();
  Rate rate = rendition.mean_rate();
  // The last segment can be a single frame, whose rate means nothing.
  for (size_t index = 1; index < keyframes.size(); ++index) {
    const Keyframe start = keyframes[index - 1];
    const Keyframe end = keyframes[index];
    rate = std::max(rate, (end.offset - start.offset) / (end.time - start.time));
  }
  return rate;
}

}  // namespace

std::string FormatMasterPlaylist(RenditionLadder ladder,
                                 std::span<const std::string> media_playlist_urls) {
  std::string text = "#EXTM3U\n#EXT-X-INDEPENDENT-SEGMENTS\n";
  const Rate peak_rate = FindPeakSegmentRate(ladder[0]);
  // Without CLOSED-CAPTIONS, Shaka Player first loads three distant segments, like two seeks.
  for (const std::string& url : media_playlist_urls) {
    text += fmt::format(
        "#EXT-X-STREAM-INF:BANDWIDTH={},AVERAGE-BANDWIDTH={},CLOSED-CAPTIONS=NONE\n{}\n",
        peak_rate.count(), ladder[0].mean_rate().count(), url);
  }
  return text;
}

std::string FormatMediaPlaylist(RenditionLadder ladder, Duration start_time,
                                std::string_view url_prefix, std::string_view url_suffix) {
  const KeyframeTable& keyframes = ladder[0].keyframes();
  std::string segments;
  std::chrono::seconds target_duration = kMinTargetDuration;
  for (size_t index = 0; index < keyframes.size(); ++index) {
    const Duration duration = keyframes[index + 1].time - keyframes[index].time;
    target_duration = std::max(target_duration, std::chrono::ceil<std::chrono::seconds>(duration));
    fmt::format_to(std::back_inserter(segments), "#EXTINF:{:.6f},\n{}{}{}\n", ToSeconds(duration),
                   url_prefix, index, url_suffix);
  }
  std::string text =
      fmt::format("#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-PLAYLIST-TYPE:VOD\n#EXT-X-TARGETDURATION:{}\n",
                  target_duration.count());
  if (start_time > 0s) {
    text += fmt::format("#EXT-X-START:TIME-OFFSET={:.6f}\n", ToSeconds(start_time));
  }
  return text + segments + "#EXT-X-ENDLIST\n";
}

}  // namespace wavelength
