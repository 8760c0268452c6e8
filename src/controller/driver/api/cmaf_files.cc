#include "controller/driver/api/cmaf_files.h"

#include "base/quoted_text.h"
#include "catalog/track_labels.h"
#include "media/cmaf/fragments.h"
#include "media/hls_playlists.h"
#include "media/title_files.h"
#include "protocol/segments.h"

namespace wavelength {
namespace {

// Above the 60,000 titles of the largest catalog; an entry has about 400 bytes.
constexpr size_t kMaxCachedVersionCount = 100'000;
constexpr Duration kLoadPollInterval = 5ms;

// Audio that no relay has fetched for the stream has no reservation. A player that changes its
// track loads its buffer again, which holds up to this much in dash.js; after that it needs audio
// no faster than a relay sends video.
constexpr Duration kMaxAudioBurst = 60s;
constexpr int kMaxAudioSpeed = 2;

Error MakeUnknownFileError(std::string_view name) {
  return MakeError(ErrorCode::kNotFound, "the stream has no file {}", QuoteText(name));
}

bool HasTrack(const Title& title, CmafTrackName track) {
  const TitleMetadata& metadata = title.metadata();
  if (track.kind == TrackKind::kAudio) return track.index < metadata.audio_languages.size();
  return track.kind == TrackKind::kVideo || track.index < metadata.subtitle_languages.size();
}

// For the segments from `begin_index` up to `end_index`.
MediaExcerptQuery MakeExcerptQuery(const Title& title, int rendition, size_t begin_index,
                                   size_t end_index, TsExcerptFilter filter) {
  const KeyframeTable& keyframes = title.renditions()[rendition].keyframes();
  const Bytes offset = keyframes[begin_index].offset;
  return {title.version(), rendition, offset, keyframes[end_index].offset - offset, filter};
}

// The stream's own origin is known to be up.
std::vector<std::string> ListOrigins(const StreamReply& stream, const PlacedTitle& placed) {
  std::vector<std::string> origins = placed.origins;
  std::ranges::stable_partition(origins, [&](const auto& name) { return name == stream.origin; });
  return origins;
}

}  // namespace

CmafPresentation MakePresentation(const PlacedTitle& placed, const CmafTracks& tracks) {
  const TitleMetadata& metadata = placed.title->metadata();
  return {placed.title->renditions(), tracks, MakeTrackLabels(metadata.audio_languages),
          MakeTrackLabels(metadata.subtitle_languages)};
}

Task<Result<CmafTracks>> CmafFiles::LoadTracks(const StreamReply& stream,
                                               const PlacedTitle& placed) {
  const Title& title = *placed.title;
  if (title.is_synthetic()) co_return MakeInvalidArgument("a synthetic title has no CMAF");
  for (bool has_waited = false;; has_waited = true) {
    {
      const std::lock_guard lock(mutex_);
      const auto cached = tracks_by_version_.find(title.version());
      if (cached != tracks_by_version_.end()) co_return cached->second;
      if (!loading_versions_.contains(title.version())) {
        if (has_waited) co_return MakeError(ErrorCode::kUnavailable, "no origin has answered");
        loading_versions_.insert(title.version());
        break;
      }
    }
    co_await SleepFor(kLoadPollInterval);
  }
  Result<CmafTracks> tracks = co_await ReadTracks(stream, placed);
  const std::lock_guard lock(mutex_);
  loading_versions_.erase(title.version());
  if (!tracks && tracks.error().code == ErrorCode::kUnavailable) co_return tracks;
  if (tracks_by_version_.size() == kMaxCachedVersionCount) tracks_by_version_.clear();
  tracks_by_version_.emplace(title.version(), tracks);
  co_return tracks;
}

Task<Result<CmafTracks>> CmafFiles::ReadTracks(const StreamReply& stream,
                                               const PlacedTitle& placed) {
  const Title& title = *placed.title;
  const KeyframeTable& keyframes = title.renditions()[0].keyframes();
  const std::vector<std::string> origins = ListOrigins(stream, placed);
  const MediaExcerptQuery head_query =
      MakeExcerptQuery(title, 0, 0, keyframes.FindAtOrBeforeTime(CmafTracks::kExcerptDuration) + 1,
                       {.video_packet_count = CmafTracks::kHeadVideoPacketCount});
  WL_CO_ASSIGN_OR_RETURN(const std::string head,
                         co_await titles_.FetchExcerpt(head_query, origins));
  const size_t tail_index =
      keyframes.FindAtOrBeforeTime(title.duration() - CmafTracks::kExcerptDuration);
  const MediaExcerptQuery tail_query =
      MakeExcerptQuery(title, title.rendition_count() - 1, tail_index, keyframes.size(), {});
  WL_CO_ASSIGN_OR_RETURN(const std::string tail,
                         co_await titles_.FetchExcerpt(tail_query, origins));
  Result<CmafTracks> tracks = CmafTracks::Parse({head, tail, keyframes[tail_index].time},
                                                title.metadata().audio_languages.size());
  if (tracks) co_return tracks;
  co_return tracks.error().WithContext(
      "the title plays only as MPEG-TS until it is ingested again without --ladder");
}

Task<Result<HttpResponse>> CmafFiles::MakeFile(const StreamReply& stream, const PlacedTitle& placed,
                                               std::string_view name, std::string_view url_prefix) {
  if (const auto segment = SegmentName::Parse(name); segment && segment->is_audio()) {
    co_return co_await MakeAudioSegment(stream, placed, *segment->cmaf_prefix, segment->index);
  }
  const std::string_view extension = name.substr(std::min(name.find('.'), name.size()));
  const auto track = CmafTrackName::Parse(name.substr(0, name.size() - extension.size()));
  if (!track || !HasTrack(*placed.title, *track)) co_return MakeUnknownFileError(name);
  WL_CO_ASSIGN_OR_RETURN(const CmafTracks tracks, co_await LoadTracks(stream, placed));
  if (extension == kPlaylistExtension) {
    const Duration position(stream.reservation->request().position_us());
    co_return MakeTextResponse(kHlsContentType,
                               FormatCmafMediaPlaylist({placed.title->renditions(), tracks}, *track,
                                                       position, url_prefix));
  }
  if (track->kind == TrackKind::kText) {
    if (extension == kSubtitlesExtension) {
      co_return co_await MakeSubtitles(placed, track->index, std::nullopt);
    }
    if (extension == kSubtitleSegmentExtension) {
      co_return co_await MakeSubtitles(placed, track->index, tracks.first_picture_time);
    }
  } else if (extension == kInitSegmentExtension) {
    co_return track->kind == TrackKind::kVideo
        ? MakeTextResponse(kCmafVideoContentType, tracks.FormatVideoInitSegment())
        : MakeTextResponse(kCmafAudioContentType, tracks.FormatAudioInitSegment(track->index));
  }
  co_return MakeUnknownFileError(name);
}

// All renditions have the same audio, so it comes from the smallest.
Task<Result<HttpResponse>> CmafFiles::MakeAudioSegment(const StreamReply& stream,
                                                       const PlacedTitle& placed,
                                                       CmafSegmentPrefix prefix, uint32_t index) {
  const Title& title = *placed.title;
  const KeyframeTable& keyframes = title.renditions()[0].keyframes();
  const uint32_t audio_index = prefix.track.index;
  if (!HasTrack(title, prefix.track) || audio_index >= kMaxAudioTrackCount ||
      index >= keyframes.size()) {
    co_return MakeUnknownFileError(SegmentName{index, prefix}.Format());
  }
  const SegmentInterval interval{index, keyframes[index].time, keyframes[index + 1].time,
                                 index + 1 == keyframes.size()};
  if (!TryConsumeAudio(stream.stream_id, audio_index, interval.end_time - interval.start_time)) {
    co_return MakeOverloadResponse(
        fmt::format("audio without its video is limited to {} times real time", kMaxAudioSpeed));
  }
  const size_t begin_index = index == 0 ? 0 : index - 1;
  const MediaExcerptQuery query = MakeExcerptQuery(title, title.rendition_count() - 1, begin_index,
                                                   index + 1, {.audio_index = audio_index});
  const std::vector<std::string> origins = ListOrigins(stream, placed);
  WL_CO_ASSIGN_OR_RETURN(const std::string excerpt, co_await titles_.FetchExcerpt(query, origins));
  TsDemuxer demuxer(keyframes[begin_index].time);
  demuxer.AppendInput(excerpt);
  demuxer.audio().resize(audio_index + 1);
  const ElementaryStream* source = &demuxer.audio()[audio_index];
  co_return MakeTextResponse(kCmafAudioContentType,
                             FormatAudioSegment({&source, 1}, interval, prefix.time_offset));
}

Task<Result<HttpResponse>> CmafFiles::MakeSubtitles(const PlacedTitle& placed, uint32_t index,
                                                    std::optional<TsTicks> mapped_time) {
  const Title& title = *placed.title;
  Result<std::string> text;
  const std::function<void()> read_file = [&] {
    text = titles_.ReadTitleFile(title.version(),
                                 GetSubtitleFileName(title.metadata().subtitle_languages[index]));
  };
  co_await RunInBackground(read_file);
  if (!text) co_return text.error();
  if (mapped_time) AddTimestampMap(*mapped_time, *text);
  co_return MakeTextResponse("text/vtt; charset=utf-8", std::move(*text));
}

bool CmafFiles::TryConsumeAudio(StreamId stream_id, uint32_t audio_index, Duration duration) {
  const Instant now = ReadClock();
  const std::lock_guard lock(mutex_);
  if (now >= next_sweep_time_) {
    next_sweep_time_ = now + kMaxAudioBurst;
    std::erase_if(recovery_times_by_stream_,
                  [&](const auto& entry) { return std::ranges::max(entry.second) <= now; });
  }
  Instant& recovery_time = recovery_times_by_stream_[stream_id][audio_index];
  if (recovery_time > now + kMaxAudioBurst / kMaxAudioSpeed) return false;
  recovery_time = std::max(recovery_time, now) + duration / kMaxAudioSpeed;
  return true;
}

}  // namespace wavelength
