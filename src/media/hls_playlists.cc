#include "media/hls_playlists.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <numeric>

#include "base/number_text.h"
#include "media/cmaf/fragments.h"
#include "media/position_track.h"

namespace wavelength {
namespace {

// Audio that starts within this time of the video's first decode time is taken to start with it.
// That covers the delay of two reordered frames at 24 frames a second.
constexpr TsTicks kMaxAudioShift = 90ms;
// hls.js never begins a playback of CMAF that has only a few frames before the title's end.
constexpr Duration kMinTimeAfterStart = 1s;

// The start of each segment, and the end of the last.
std::vector<Duration> ListVideoTimes(RenditionLadder ladder) {
  const KeyframeTable& keyframes = ladder[0].keyframes();
  std::vector<Duration> times(keyframes.size() + 1);
  for (size_t index = 0; index < times.size(); ++index) times[index] = keyframes[index].time;
  return times;
}

// Shaka Player moves the first frame of each segment to its time in the playlist. So these are
// exact for contiguous frames, and count from the first frame if they can.
std::vector<Duration> ListAudioTimes(const CmafPresentation& presentation, size_t audio_index) {
  const CmafTracks::Audio& audio = presentation.tracks.audio[audio_index];
  const int sample_rate = audio.format.GetSampleRate();
  const TsTicks shift = abs(audio.first_frame_time) > kMaxAudioShift ? audio.first_frame_time : 0s;
  const size_t count = presentation.CountAudioSegments(audio_index);
  std::vector<Duration> times{0s};
  for (size_t index = 1; index <= count; ++index) {
    const TsTicks time =
        index < count ? std::chrono::round<TsTicks>(presentation.ladder[0].keyframes()[index].time)
                      : audio.last_frame_time + 1ms;
    const int64_t frame_count =
        (ConvertToSamples(time - audio.first_frame_time, sample_rate) + kAacFrameSampleCount - 1) /
        kAacFrameSampleCount;
    const Duration start_time = std::chrono::round<Duration>(shift) +
                                Duration(1s) * frame_count * kAacFrameSampleCount / sample_rate;
    times.push_back(std::max(start_time, times.back()));
  }
  return times;
}

std::string FormatPlaylistHeader(int version, std::chrono::seconds target_duration) {
  return fmt::format(
      "#EXTM3U\n#EXT-X-VERSION:{}\n#EXT-X-PLAYLIST-TYPE:VOD\n#EXT-X-TARGETDURATION:{}\n", version,
      target_duration.count());
}

// In a compact playlist, this line is followed by the prefix and the suffix of the segments' URLs,
// and then by "COUNT SECONDS..." for each run of segments whose durations repeat that cycle.
constexpr std::string_view kRunsMarker = "#WAVELENGTH-RUNS\n";

// The cycle of segments of 2 s with AAC at 44.1 kHz.
constexpr size_t kMaxRunPeriod = 128;

// The period and the length of the prefix that has the most repeated durations.
std::pair<size_t, size_t> FindFirstRun(std::span<const Duration> durations) {
  size_t best_period = 1;
  size_t best_count = 0;  // Of repetitions.
  for (size_t period = 1; period <= kMaxRunPeriod && period + best_count < durations.size();
       ++period) {
    const size_t count =
        std::ranges::mismatch(durations, durations.subspan(period)).in1 - durations.begin();
    if (count > best_count && count >= period)
      std::tie(best_period, best_count) = std::pair(period, count);
  }
  return {best_period, best_period + best_count};
}

std::string_view TakeField(std::string_view& text, char delimiter) {
  const std::string_view field = text.substr(0, text.find(delimiter));
  text.remove_prefix(std::min(field.size() + 1, text.size()));
  return field;
}

// `map_tag` is empty for MPEG-TS.
std::string FormatSegmentList(RenditionLadder ladder, std::span<const Duration> times,
                              Duration start_time, std::string_view map_tag,
                              std::string_view url_prefix, std::string_view url_suffix) {
  std::string text = FormatPlaylistHeader(map_tag.empty() ? 3 : 6, FindTargetDuration(ladder));
  start_time = std::min(start_time, ladder[0].duration() - kMinTimeAfterStart);
  if (start_time > 0s) {
    text += fmt::format("#EXT-X-START:TIME-OFFSET={:.6f}\n", ToSeconds(start_time));
  }
  text += fmt::format("{}{}{}\n{}\n", map_tag, kRunsMarker, url_prefix, url_suffix);
  std::vector<Duration> durations(times.size());
  std::adjacent_difference(times.begin(), times.end(), durations.begin());
  for (auto remaining = std::span(durations).subspan(1); !remaining.empty();) {
    const auto [period, count] = FindFirstRun(remaining);
    text += std::to_string(count);
    for (const Duration duration : remaining.first(period)) {
      fmt::format_to(std::back_inserter(text), " {:.6f}", ToSeconds(duration));
    }
    text += '\n';
    remaining = remaining.subspan(count);
  }
  return text;
}

// A quoted string has no escape sequences.
std::string QuoteAttribute(std::string text) {
  std::ranges::replace_if(
      text, [](uint8_t character) { return character == '"' || character < ' '; }, ' ');
  return '"' + text + '"';
}

std::string FormatTrackUrl(const CmafVariantCopy& copy, CmafTrackName track) {
  return fmt::format("{}{}{}{}", copy.directory_url, track.Format(), kPlaylistExtension,
                     copy.query);
}

std::string FormatAudioAttributes(const CmafPresentation& presentation, uint32_t index) {
  const std::string_view role = presentation.audio_labels[index].role.name;
  std::string text =
      fmt::format("DEFAULT={},AUTOSELECT={},CHANNELS=\"{}\"", index == 0 ? "YES" : "NO",
                  index > 0 && role == kCommentaryAudio.name ? "NO" : "YES",
                  presentation.tracks.audio[index].format.GetChannelCount());
  if (role == kAudioDescription.name) {
    text += ",CHARACTERISTICS=\"public.accessibility.describes-video\"";
  } else if (role == kHearingImpairedAudio.name) {
    text += ",CHARACTERISTICS=\"public.accessibility.enhances-speech-intelligibility\"";
  }
  return text;
}

// Appends the EXT-X-MEDIA tags of one kind of track. Returns the variant's attribute for them.
std::string AppendGroup(const CmafPresentation& presentation, TrackKind kind,
                        const CmafVariantCopy& copy, size_t copy_index, std::string& text) {
  const bool is_audio = kind == TrackKind::kAudio;
  const auto& labels = is_audio ? presentation.audio_labels : presentation.subtitle_labels;
  const std::string_view type = is_audio ? "AUDIO" : "SUBTITLES";
  const std::string group = fmt::format("\"{}-{}\"", is_audio ? "audio" : "text", copy_index);
  for (uint32_t index = 0; index < labels.size(); ++index) {
    text += fmt::format(
        "#EXT-X-MEDIA:TYPE={},GROUP-ID={},NAME={},LANGUAGE={},{},URI={}\n", type, group,
        QuoteAttribute(labels[index].name), QuoteAttribute(labels[index].language),
        is_audio ? FormatAudioAttributes(presentation, index) : "DEFAULT=NO,AUTOSELECT=YES",
        QuoteAttribute(FormatTrackUrl(copy, {kind, index})));
  }
  return labels.empty() ? "" : fmt::format(",{}={}", type, group);
}

// Adds the position track to the subtitle group of a copy, and sets the variant's `attribute`.
void AppendPositionTrack(Duration title_duration, std::string_view copy_url, size_t copy_index,
                         std::string& text, std::string& attribute) {
  if (title_duration > kMaxPositionTrackDuration) return;
  const std::string group_id = fmt::format("text-{}", copy_index);
  text += FormatPositionTrackTag(group_id, copy_url, title_duration);
  attribute = fmt::format(",SUBTITLES=\"{}\"", group_id);
}

std::string FormatCodecs(const CmafTracks& tracks) {
  std::vector<std::string> codecs{tracks.FormatVideoCodec()};
  for (size_t index = 0; index < tracks.audio.size(); ++index) {
    std::string codec = tracks.FormatAudioCodec(index);
    if (std::ranges::count(codecs, codec) == 0) codecs.push_back(std::move(codec));
  }
  return fmt::to_string(fmt::join(codecs, ","));
}

}  // namespace

std::string FormatMasterPlaylist(RenditionLadder ladder,
                                 std::span<const std::string> media_playlist_urls,
                                 bool has_position_track) {
  std::string text = "#EXTM3U\n#EXT-X-INDEPENDENT-SEGMENTS\n";
  const Rate peak_rate = FindPeakSegmentRate(ladder[0]);
  for (size_t index = 0; index < media_playlist_urls.size(); ++index) {
    const std::string& url = media_playlist_urls[index];
    std::string text_group;
    if (has_position_track) AppendPositionTrack(ladder[0].duration(), url, index, text, text_group);
    // Without CLOSED-CAPTIONS, Shaka Player first loads three distant segments, like two seeks.
    text += fmt::format(
        "#EXT-X-STREAM-INF:BANDWIDTH={},AVERAGE-BANDWIDTH={},CLOSED-CAPTIONS=NONE{}\n{}\n",
        peak_rate.count(), ladder[0].mean_rate().count(), text_group, url);
  }
  return text;
}

std::string FormatMediaPlaylist(RenditionLadder ladder, Duration start_time,
                                std::string_view url_prefix, std::string_view url_suffix) {
  return FormatSegmentList(ladder, ListVideoTimes(ladder), start_time, "", url_prefix, url_suffix);
}

std::string FormatCmafMasterPlaylist(const CmafPresentation& presentation,
                                     std::span<const CmafVariantCopy> copies,
                                     bool has_position_track) {
  const Rendition& top = presentation.ladder[0];
  const PictureFormat& picture = presentation.tracks.picture;
  const std::string attributes = fmt::format(
      "BANDWIDTH={},AVERAGE-BANDWIDTH={},CODECS=\"{}\",RESOLUTION={}x{},FRAME-RATE={:.3f},"
      "CLOSED-CAPTIONS=NONE",
      FindPeakSegmentRate(top).count(), top.mean_rate().count(), FormatCodecs(presentation.tracks),
      picture.width, picture.height, ComputeFrameRate(top));
  std::string text = "#EXTM3U\n#EXT-X-INDEPENDENT-SEGMENTS\n";
  for (size_t index = 0; index < copies.size(); ++index) {
    const std::string audio_group =
        AppendGroup(presentation, TrackKind::kAudio, copies[index], index, text);
    std::string text_group =
        AppendGroup(presentation, TrackKind::kText, copies[index], index, text);
    if (has_position_track) {
      AppendPositionTrack(top.duration(), copies[index].directory_url, index, text, text_group);
    }
    text += fmt::format("#EXT-X-STREAM-INF:{}{}{}\n{}\n", attributes, audio_group, text_group,
                        FormatTrackUrl(copies[index], {}));
  }
  return text;
}

std::string FormatCmafMediaPlaylist(const CmafPresentation& presentation, CmafTrackName track,
                                    Duration start_time, std::string_view url_prefix) {
  const std::string stem = fmt::format("{}{}", url_prefix, track.Format());
  if (track.kind == TrackKind::kText) {
    const Duration duration = presentation.ladder[0].duration();
    return FormatPlaylistHeader(3, std::chrono::ceil<std::chrono::seconds>(duration)) +
           fmt::format("#EXTINF:{:.6f},\n{}{}\n#EXT-X-ENDLIST\n", ToSeconds(duration), stem,
                       kSubtitleSegmentExtension);
  }
  return FormatSegmentList(
      presentation.ladder,
      track.kind == TrackKind::kAudio ? ListAudioTimes(presentation, track.index)
                                      : ListVideoTimes(presentation.ladder),
      start_time, fmt::format("#EXT-X-MAP:URI=\"{}{}\"\n", stem, kInitSegmentExtension),
      fmt::format("{}{}", url_prefix, presentation.FormatSegmentPrefix(track)),
      kCmafSegmentExtension);
}

std::string ExpandMediaPlaylist(std::string playlist) {
  // A master playlist has no line that starts with a title's text.
  const size_t marker_offset = playlist.find('\n' + std::string(kRunsMarker));
  if (marker_offset == std::string::npos) return playlist;
  std::string text = playlist.substr(0, marker_offset + 1);
  std::string_view runs = std::string_view(playlist).substr(text.size() + kRunsMarker.size());
  const std::string_view url_prefix = TakeField(runs, '\n');
  const std::string_view url_suffix = TakeField(runs, '\n');
  for (uint32_t index = 0; !runs.empty();) {
    std::string_view cycle = TakeField(runs, '\n');
    uint32_t count = ParseNumber<uint32_t>(TakeField(cycle, ' ')).value_or(0);
    for (std::string_view durations; count > 0; --count) {
      if (durations.empty()) durations = cycle;
      fmt::format_to(std::back_inserter(text), "#EXTINF:{},\n{}{}{}\n", TakeField(durations, ' '),
                     url_prefix, index++, url_suffix);
    }
  }
  return text + "#EXT-X-ENDLIST\n";
}

void AddTimestampMap(TsTicks media_time, std::string& subtitles) {
  subtitles.insert(
      std::min(subtitles.find('\n'), subtitles.size()),
      fmt::format("\nX-TIMESTAMP-MAP=MPEGTS:{},LOCAL:00:00:00.000", media_time.count()));
}

}  // namespace wavelength
