#pragma once

#include <mutex>
#include <unordered_map>
#include <unordered_set>

#include "controller/driver/api/api_context.h"
#include "media/cmaf/presentation.h"
#include "protocol/stream_api.h"

namespace wavelength {

// `placed` and `tracks` must outlive the result.
CmafPresentation MakePresentation(const PlacedTitle& placed, const CmafTracks& tracks);

// Makes the files of a stream's CMAF directory that its relay cannot. The caller has checked that
// the request may read the stream, which is the reply to a kGet. Thread-safe.
class CmafFiles {
 public:
  explicit CmafFiles(ControllerTitles& titles) : titles_(titles) {}

  // Reads the title's start and end from an origin, once for each version. kInvalidArgument if CMAF
  // cannot carry the title.
  Task<Result<CmafTracks>> LoadTracks(const StreamReply& stream, const PlacedTitle& placed);

  // A media playlist, an initialization segment, subtitles or an audio segment. The URLs of a
  // playlist start with `url_prefix`.
  Task<Result<HttpResponse>> MakeFile(const StreamReply& stream, const PlacedTitle& placed,
                                      std::string_view name, std::string_view url_prefix);

 private:
  Task<Result<CmafTracks>> ReadTracks(const StreamReply& stream, const PlacedTitle& placed);
  Task<Result<HttpResponse>> MakeAudioSegment(const StreamReply& stream, const PlacedTitle& placed,
                                              CmafSegmentPrefix prefix, uint32_t index);
  Task<Result<HttpResponse>> MakeSubtitles(const PlacedTitle& placed, uint32_t index,
                                           std::optional<TsTicks> mapped_time);
  // Counts `duration` of a track's audio, unless that exceeds the stream's limit.
  bool TryConsumeAudio(StreamId stream_id, uint32_t audio_index, Duration duration);

  ControllerTitles& titles_;
  std::mutex mutex_;  // Guards the following members.
  std::unordered_map<uint64_t, Result<CmafTracks>> tracks_by_version_;
  std::unordered_set<uint64_t> loading_versions_;
  // For each track of a stream, when its limit has fully recovered.
  std::unordered_map<StreamId, std::array<Instant, kMaxAudioTrackCount>> recovery_times_by_stream_;
  Instant next_sweep_time_ = Instant::min();
};

}  // namespace wavelength
