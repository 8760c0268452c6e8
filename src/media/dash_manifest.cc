#include "media/dash_manifest.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "media/cmaf/fragments.h"

namespace wavelength {
namespace {

constexpr std::string_view kProfiles =
    "urn:mpeg:dash:profile:isoff-live:2011,urn:dvb:dash:profile:dvb-dash:2014,"
    "urn:dvb:dash:profile:dvb-dash:isoff-ext-live:2014";

std::string EscapeXml(std::string_view text) {
  std::string escaped;
  for (const char character : text) {
    if (std::string_view("&<>\"'").find(character) != std::string_view::npos) {
      escaped += fmt::format("&#{};", static_cast<int>(character));
    } else {
      escaped += static_cast<uint8_t>(character) < ' ' ? ' ' : character;
    }
  }
  return escaped;
}

std::string FormatFrameRate(double rate) {
  if (rate >= 1 && std::abs(rate - std::round(rate)) < 0.01) return fmt::format("{:.0f}", rate);
  return fmt::format("{:.0f}/1001", std::max(rate * 1001, 1.0));
}

// Later than the end of every track. dash.js otherwise stops the playback itself, 0.5 s before its
// end, and the video element never ends.
Duration FindPresentationDuration(const CmafPresentation& presentation) {
  const CmafTracks& tracks = presentation.tracks;
  Duration duration = presentation.ladder[0].duration();
  for (const CmafTracks::Audio& audio : tracks.audio) {
    const TsTicks end_time = audio.last_frame_time + tracks.time_offset -
                             tracks.first_picture_time +
                             TsTicks(1s) * kAacFrameSampleCount / audio.format.GetSampleRate();
    duration = std::max(duration, std::chrono::ceil<Duration>(end_time));
  }
  return duration + 1ms;
}

// Video segments start at their keyframe's picture, and audio segments at its decode time.
std::string FormatSegmentTemplate(const CmafPresentation& presentation, CmafTrackName track) {
  const CmafTracks& tracks = presentation.tracks;
  const KeyframeTable& keyframes = presentation.ladder[0].keyframes();
  const bool is_video = track.kind == TrackKind::kVideo;
  const int timescale = is_video ? static_cast<int>(TsTicks::period::den)
                                 : tracks.audio[track.index].format.GetSampleRate();
  const size_t count = is_video ? keyframes.size() : presentation.CountAudioSegments(track.index);
  const auto get_start_time = [&](size_t index) {
    if (!is_video && index == count) {
      const TsTicks time = tracks.audio[track.index].last_frame_time + tracks.time_offset;
      return ConvertToSamples(time, timescale) + kAacFrameSampleCount;
    }
    if (!is_video && index == 0) return int64_t{0};
    const TsTicks offset = is_video ? tracks.first_picture_time : tracks.time_offset;
    return ConvertToSamples(std::chrono::round<TsTicks>(keyframes[index].time) + offset, timescale);
  };
  const auto get_duration = [&](size_t index) {
    return get_start_time(index + 1) - get_start_time(index);
  };
  std::string text = fmt::format(
      R"(<SegmentTemplate timescale="{}" presentationTimeOffset="{}" startNumber="0" )"
      R"(initialization="{}{}" media="{}$Number${}"><SegmentTimeline>)"
      "\n",
      timescale, ConvertToSamples(tracks.first_picture_time, timescale), track.Format(),
      kInitSegmentExtension, presentation.FormatSegmentPrefix(track), kCmafSegmentExtension);
  for (size_t index = 0; index < count;) {
    const size_t first_index = index++;
    const int64_t duration = get_duration(first_index);
    while (index < count && get_duration(index) == duration) ++index;
    text += first_index == 0 ? fmt::format(R"(<S t="{}")", get_start_time(0)) : "<S";
    if (index > first_index + 1) text += fmt::format(R"( r="{}")", index - first_index - 1);
    text += fmt::format(" d=\"{}\"/>\n", duration);
  }
  return text + "</SegmentTimeline></SegmentTemplate>\n";
}

std::string FormatRole(std::string_view role) {
  return fmt::format("<Role schemeIdUri=\"urn:mpeg:dash:role:2011\" value=\"{}\"/>\n", role);
}

std::string FormatVideoSet(const CmafPresentation& presentation) {
  const PictureFormat& picture = presentation.tracks.picture;
  const int64_t display_width = int64_t{picture.width} * picture.pixel_width;
  const int64_t display_height = int64_t{picture.height} * picture.pixel_height;
  const int64_t divisor = std::gcd(display_width, display_height);
  return fmt::format(
      R"(<AdaptationSet id="0" contentType="video" mimeType="video/mp4" segmentAlignment="true" )"
      R"(startWithSAP="1" par="{}:{}">)"
      "\n{}{}"
      R"(<Representation id="video" codecs="{}" bandwidth="{}" width="{}" height="{}" )"
      R"(sar="{}:{}" frameRate="{}"/>)"
      "\n</AdaptationSet>\n",
      display_width / divisor, display_height / divisor, FormatRole("main"),
      FormatSegmentTemplate(presentation, {}), presentation.tracks.FormatVideoCodec(),
      FindPeakSegmentRate(presentation.ladder[0]).count(), picture.width, picture.height,
      picture.pixel_width, picture.pixel_height,
      FormatFrameRate(ComputeFrameRate(presentation.ladder[0])));
}

// As in section 6.1.2 of DVB-DASH (ETSI TS 103 285). Only the default track is the main one.
std::string FormatAudioPurpose(const AudioRole& role, bool is_default) {
  std::string text;
  if (role.mpeg_audio_type != 0) {
    text = fmt::format(
        "<Accessibility schemeIdUri=\"urn:tva:metadata:cs:AudioPurposeCS:2007\" value=\"{}\"/>\n",
        role.name == kAudioDescription.name ? 1 : 2);
  }
  text += FormatRole(is_default ? "main" : "alternate");
  return role.name == kCommentaryAudio.name ? text + FormatRole("commentary") : text;
}

std::string FormatAudioSet(const CmafPresentation& presentation, uint32_t index) {
  const CmafTrackName track{TrackKind::kAudio, index};
  const TrackLabel& label = presentation.audio_labels[index];
  const CmafTracks::Audio& audio = presentation.tracks.audio[index];
  return fmt::format(
      R"(<AdaptationSet id="{}" contentType="audio" mimeType="audio/mp4" lang="{}" )"
      R"(segmentAlignment="true" startWithSAP="1">)"
      "\n"
      R"(<AudioChannelConfiguration )"
      R"(schemeIdUri="urn:mpeg:dash:23003:3:audio_channel_configuration:2011" value="{}"/>)"
      "\n<Label>{}</Label>\n{}{}"
      R"(<Representation id="{}" codecs="{}" bandwidth="{}" audioSamplingRate="{}"/>)"
      "\n</AdaptationSet>\n",
      1 + index, EscapeXml(label.language), audio.format.GetChannelCount(), EscapeXml(label.name),
      FormatAudioPurpose(label.role, index == 0), FormatSegmentTemplate(presentation, track),
      track.Format(), presentation.tracks.FormatAudioCodec(index), audio.mean_rate.count(),
      audio.format.GetSampleRate());
}

std::string FormatSubtitleSet(const CmafPresentation& presentation, uint32_t index) {
  const TrackLabel& label = presentation.subtitle_labels[index];
  const std::string name = CmafTrackName{TrackKind::kText, index}.Format();
  return fmt::format(
      R"(<AdaptationSet id="{}" contentType="text" mimeType="text/vtt" lang="{}">)"
      "\n<Label>{}</Label>\n{}"
      R"(<Representation id="{}" bandwidth="256"><BaseURL>{}{}</BaseURL></Representation>)"
      "\n</AdaptationSet>\n",
      1 + kMaxAudioTrackCount + index, EscapeXml(label.language), EscapeXml(label.name),
      FormatRole("subtitle"), name, name, kSubtitlesExtension);
}

}  // namespace

std::string FormatDashManifest(const CmafPresentation& presentation,
                               std::span<const std::string> base_urls, bool lists_last_first) {
  std::string text = fmt::format(
      R"(<?xml version="1.0" encoding="UTF-8"?>)"
      "\n"
      R"(<MPD xmlns="urn:mpeg:dash:schema:mpd:2011" xmlns:dvb="urn:dvb:dash:dash-extensions:2014-1" )"
      R"(profiles="{}" type="static" mediaPresentationDuration="PT{:.6f}S" minBufferTime="PT2S" )"
      R"(maxSegmentDuration="PT{}S">)"
      "\n",
      kProfiles, ToSeconds(FindPresentationDuration(presentation)),
      FindTargetDuration(presentation.ladder).count());
  for (size_t position = 0; position < base_urls.size(); ++position) {
    const size_t index = lists_last_first ? base_urls.size() - 1 - position : position;
    text += fmt::format(R"(<BaseURL serviceLocation="{0}" dvb:priority="{0}" dvb:weight="1">{1})"
                        "</BaseURL>\n",
                        index + 1, EscapeXml(base_urls[index]));
  }
  text += "<Period id=\"0\" start=\"PT0S\">\n" + FormatVideoSet(presentation);
  for (uint32_t index = 0; index < presentation.audio_labels.size(); ++index) {
    text += FormatAudioSet(presentation, index);
  }
  for (uint32_t index = 0; index < presentation.subtitle_labels.size(); ++index) {
    text += FormatSubtitleSet(presentation, index);
  }
  return text + "</Period>\n</MPD>\n";
}

}  // namespace wavelength
