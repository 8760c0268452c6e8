#include "ingest/ts_packager.h"

#include <fcntl.h>
#include <xxhash.h>

#include <algorithm>

#include "base/file.h"
#include "ingest/h264_access_unit.h"
#include "ingest/ts_writer.h"
#include "media/cmaf/codec_headers.h"
#include "media/title_files.h"
#include "media/trace.h"
#include "media/ts_frame_parser.h"

namespace wavelength {
namespace {

// Containers round timestamps, Matroska to a millisecond.
constexpr TsTicks kAlignmentTolerance = 2ms;

// A position may precede the time of its picture, and a duration that of the title, by this much.
constexpr TsTicks kPositionTolerance = 200ms;
// Audio may outlast the video by this much without extending the title, as in an encode.
constexpr Duration kMaxAudioExcess = 1s;

// A title's positions are decode times. An encoder that reorders frames gives each frame the
// presentation time of an earlier one as its DTS, which after a still picture is seconds earlier.
// This class keeps each keyframe's PTS minus DTS from exceeding that of the first frame.
class DecodeTimeCorrector {
 public:
  // The delay of a still at the start is not kept, since every seek would land that much early.
  explicit DecodeTimeCorrector(bool starts_with_still) : starts_with_still_(starts_with_still) {}

  // Takes the frames in decode order. The results increase strictly.
  TsTicks CorrectDts(TsTicks dts, TsTicks pts, bool is_keyframe) {
    if (!first_delay_)
      first_delay_ = starts_with_still_ ? std::min(pts - dts, kPositionTolerance) : pts - dts;
    if (is_keyframe && pts - dts > *first_delay_ + kPositionTolerance) {
      dts = pts - *first_delay_;
      corrected_keyframe_pts_ = pts;
    }
    // No frame after an IDR frame is presented before it, so its PTS bounds their DTS safely.
    if (previous_dts_ && dts <= *previous_dts_) {
      const TsTicks headroom = corrected_keyframe_pts_.value_or(*previous_dts_) - *previous_dts_;
      dts = *previous_dts_ + std::max(TsTicks(1), headroom / 2);
    }
    previous_dts_ = dts;
    return dts;
  }

 private:
  bool starts_with_still_;
  std::optional<TsTicks> first_delay_;
  std::optional<TsTicks> previous_dts_;
  std::optional<TsTicks> corrected_keyframe_pts_;
};

// Writes one rendition, and indexes it with the parser that clients use.
struct RenditionOutput {
  Status FlushWriter(uint64_t& content_hash) {
    const std::string data = writer.TakeOutput();
    content_hash = XXH3_64bits_withSeed(data.data(), data.size(), content_hash);
    std::span input = std::as_bytes(std::span(data));
    while (const auto frame = parser.ParseNext(input)) AddToIndex(*frame);
    return WriteAll(file.get(), data);
  }

  void AddToIndex(const ParsedFrame& frame) {
    index.AppendFrame(frame.decode_time, frame.size.count(), frame.is_keyframe);
  }

  FileDescriptor file;
  TsWriter writer;
  ParameterSetInserter inserter{};
  TsFrameParser parser{};
  FrameIndex index{};
};

// One frame of every rendition.
struct LadderFrame {
  std::vector<PesPacket> packets;  // Empty after the last frame.
  TsTicks dts = TsTicks::max();
  bool is_keyframe = true;
};

class LadderPackager {
 public:
  Status OpenFiles(const LadderMultiplex& multiplex,
                   const std::filesystem::path& output_directory) {
    for (size_t index = 0; index < multiplex.rendition_count + multiplex.audio_languages.size();
         ++index) {
      WL_ASSIGN_OR_RETURN(PesReader reader,
                          PesReader::Open(multiplex.path, LadderMultiplex::kFirstPid + index));
      if (index >= multiplex.rendition_count) {
        audio_readers_.push_back(std::move(reader));
        continue;
      }
      if (!reader.packet()) return MakeInvalidArgument("the video has no decodable frame");
      inputs_.push_back({std::move(reader)});
      WL_ASSIGN_OR_RETURN(
          FileDescriptor file,
          OpenFile(output_directory / GetRenditionFileName(index), O_WRONLY | O_CREAT | O_TRUNC));
      outputs_.push_back({std::move(file), TsWriter(index, multiplex.audio_languages)});
    }
    audio_times_.resize(audio_readers_.size());
    audio_formats_.resize(audio_readers_.size());
    corrector_ = DecodeTimeCorrector(multiplex.starts_with_still);
    last_frame_duration_ = multiplex.last_frame_duration;
    const TsTicks first_pts = inputs_[multiplex.reference_rendition].reader.packet()->pts;
    for (VideoInput& input : inputs_) input.time_shift = first_pts - input.reader.packet()->pts;
    return {};
  }

  Result<PackagedLadder> PackageFrames() {
    WL_ASSIGN_OR_RETURN(LadderFrame frame, ReadFrame());
    if (!frame.is_keyframe)
      return MakeInvalidArgument("a rendition does not start with an IDR frame");
    while (!frame.packets.empty()) {
      WL_ASSIGN_OR_RETURN(LadderFrame next_frame, ReadFrame());
      WL_RETURN_IF_ERROR(WriteFrame(frame, next_frame));
      frame = std::move(next_frame);
    }
    return FinishLadder();
  }

 private:
  struct VideoInput {
    PesReader reader;
    TsTicks time_shift{};
    size_t idr_count = 0;
  };

  // Renditions may reorder frames differently, so the frame gets the earliest DTS of any.
  Result<LadderFrame> ReadFrame() {
    LadderFrame frame;
    for (VideoInput& input : inputs_) {
      if (!input.reader.packet()) continue;
      PesPacket& packet = frame.packets.emplace_back(std::move(*input.reader.packet()));
      WL_RETURN_IF_ERROR(input.reader.Advance());
      packet.pts += input.time_shift;
      frame.dts = std::min(frame.dts, packet.dts + input.time_shift);
      const bool is_idr = IsIdrAccessUnit(packet.payload);
      input.idr_count += is_idr;
      frame.is_keyframe &= is_idr && abs(packet.pts - frame.packets[0].pts) <= kAlignmentTolerance;
    }
    if (!frame.packets.empty() && frame.packets.size() != inputs_.size()) {
      return MakeInvalidArgument("the renditions are not aligned: only some end after {} frames",
                                 frame_count_);
    }
    if (frame.packets.empty()) return frame;
    ++frame_count_;
    const TsTicks pts = std::ranges::min_element(frame.packets, {}, &PesPacket::pts)->pts;
    frame.dts = corrector_.CorrectDts(frame.dts, pts, frame.is_keyframe);
    return frame;
  }

  // From the first picture to the end of the last one, or of audio that lasts much longer.
  Duration ComputePresentedDuration() const {
    const Duration video_end = std::ranges::max(video_times_) + last_frame_duration_;
    Duration end = video_end;
    for (const std::vector<Duration>& times : audio_times_) {
      if (!times.empty() && times.back() > video_end + kMaxAudioExcess)
        end = std::max(end, times.back());
    }
    return end - video_times_.front();
  }

  Status WriteFrame(LadderFrame& frame, const LadderFrame& next_frame) {
    video_times_.push_back(duration_cast<Duration>(frame.packets[0].pts));
    for (size_t rendition = 0; rendition < outputs_.size(); ++rendition) {
      PesPacket& packet = frame.packets[rendition];
      packet.dts = frame.dts;
      outputs_[rendition].inserter.ProcessAccessUnit(packet.payload);
      outputs_[rendition].writer.WriteVideo(packet, frame.is_keyframe, next_frame.is_keyframe);
    }
    for (size_t track_index = 0; track_index < audio_readers_.size(); ++track_index) {
      PesReader& reader = audio_readers_[track_index];
      while (reader.packet() && reader.packet()->pts < next_frame.dts) {
        audio_times_[track_index].push_back(duration_cast<Duration>(reader.packet()->pts));
        RecordAudioFormats(track_index, *reader.packet());
        for (RenditionOutput& output : outputs_)
          output.writer.WriteAudio(track_index, *reader.packet());
        WL_RETURN_IF_ERROR(reader.Advance());
      }
    }
    for (RenditionOutput& output : outputs_) WL_RETURN_IF_ERROR(output.FlushWriter(content_hash_));
    return {};
  }

  void RecordAudioFormats(size_t track_index, const PesPacket& packet) {
    std::string_view bytes(reinterpret_cast<const char*>(packet.payload.data()),
                           packet.payload.size());
    while (const std::optional<AdtsFrame> frame = TakeAdtsFrame(bytes)) {
      const auto previous = std::exchange(audio_formats_[track_index], frame->format);
      if (previous && previous != frame->format) changing_audio_indexes_.insert(track_index);
    }
  }

  Result<PackagedLadder> FinishLadder() {
    const Duration presented_duration = ComputePresentedDuration();
    PackagedLadder ladder{.content_hash = content_hash_,
                          .video_times = std::move(video_times_),
                          .audio_times = std::move(audio_times_),
                          .changing_audio_indexes = std::move(changing_audio_indexes_)};
    for (RenditionOutput& output : outputs_) {
      output.AddToIndex(output.parser.Finish().value());
      output.index.duration = ExtrapolateDuration(output.index.decode_times);
      if (presented_duration > output.index.duration + kPositionTolerance)
        output.index.duration = presented_duration;
      WL_RETURN_IF_ERROR(ValidateFrameIndex(output.index));
      ladder.renditions.push_back(std::move(output.index));
    }
    const size_t keyframe_count = ladder.renditions[0].keyframes.size();
    const size_t idr_count =
        std::ranges::min_element(inputs_, {}, &VideoInput::idr_count)->idr_count;
    if (2 * keyframe_count <= idr_count) {
      return MakeInvalidArgument(
          "the renditions are not aligned: each has at least {} IDR frames, but they share only {}",
          idr_count, keyframe_count);
    }
    return ladder;
  }

  std::vector<VideoInput> inputs_;
  std::vector<PesReader> audio_readers_;
  std::vector<RenditionOutput> outputs_;
  std::vector<Duration> video_times_;
  std::vector<std::vector<Duration>> audio_times_;
  std::vector<std::optional<AacFormat>> audio_formats_;
  std::set<size_t> changing_audio_indexes_;
  DecodeTimeCorrector corrector_{false};
  Duration last_frame_duration_{};
  size_t frame_count_ = 0;
  uint64_t content_hash_ = 0;
};

}  // namespace

Result<PackagedLadder> PackageLadder(const LadderMultiplex& multiplex,
                                     const std::filesystem::path& output_directory) {
  LadderPackager packager;
  WL_RETURN_IF_ERROR(packager.OpenFiles(multiplex, output_directory));
  return packager.PackageFrames();
}

}  // namespace wavelength
