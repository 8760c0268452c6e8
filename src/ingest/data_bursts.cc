#include "ingest/data_bursts.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <ranges>

#include "ingest/ffmpeg_process.h"

namespace wavelength {
namespace {

// The two words that begin a burst, in the top bits of 32-bit samples.
struct Preamble {
  uint32_t mask;
  uint32_t first_word;
  uint32_t second_word;
};
constexpr auto kPreambles = std::to_array<Preamble>({
    {0xFFFF0000, 0xF8720000, 0x4E1F0000},
    {0xFFFFF000, 0x6F872000, 0x54E1F000},
    {0xFFFFFF00, 0x96F87200, 0xA54E1F00},
    {0xFFFF0000, 0x1FFF0000, 0xE8000000},  // DTS in 14-bit words, as on a compact disc.
});
constexpr const Preamble* kDtsPreamble = &kPreambles.back();

// Values of data_type (SMPTE ST 338).
constexpr uint32_t kNullType = 0, kAc3Type = 1, kPauseType = 3, kDolbyEType = 28;
constexpr int64_t kAc3FrameSampleCount = 1536;
// Noise at full scale has one 16-bit preamble in 25 hours, and data has at least 10 a second.
constexpr size_t kMinBurstsPerSecond = 4;
// A track is padded with silence for a shorter part at each end.
constexpr Duration kMaxUncoveredDuration = 1s;
constexpr size_t kMaxMergedChannelCount = 64;  // FFmpeg's limit.

struct Burst {
  int64_t sample_index = 0;
  const Preamble* preamble = nullptr;
  bool spans_two_channels = false;
  uint32_t data_type = kNullType;
};

class BurstScanner {
 public:
  explicit BurstScanner(size_t channel_count) : bursts_by_channel_(channel_count) {}

  // Takes interleaved 32-bit samples in chunks of any size.
  void AddBytes(std::string_view bytes) {
    pending_ += bytes;
    const size_t channel_count = bursts_by_channel_.size();
    const size_t frame_size = channel_count * sizeof(uint32_t);
    const auto get_word = [&](size_t frame_offset, size_t word_index) {
      uint32_t word = 0;
      std::memcpy(&word, &pending_[frame_offset + word_index * sizeof(word)], sizeof(word));
      return word;
    };
    size_t offset = 0;
    // A header has three words, which in one channel take three sample frames.
    for (; offset + 3 * frame_size <= pending_.size(); offset += frame_size, ++sample_index_) {
      for (size_t channel = 0; channel < channel_count; ++channel) {
        const uint32_t word = get_word(offset, channel);
        for (const Preamble& preamble : kPreambles) {
          if ((word & preamble.mask) != preamble.first_word) continue;
          const auto is_second_word = [&](size_t word_index) {
            return (get_word(offset, word_index) & preamble.mask) == preamble.second_word;
          };
          const bool spans_two = channel + 1 < channel_count && is_second_word(channel + 1);
          if (!spans_two && !is_second_word(channel + channel_count)) continue;
          const uint32_t info = get_word(offset, channel + (spans_two ? 1 : 2) * channel_count);
          bursts_by_channel_[channel].push_back(
              {sample_index_, &preamble, spans_two, info >> 16 & 0x1F});
        }
      }
    }
    pending_.erase(0, offset);
  }

  const std::vector<Burst>& bursts(size_t channel) const { return bursts_by_channel_[channel]; }

 private:
  std::vector<std::vector<Burst>> bursts_by_channel_;
  std::string pending_;
  int64_t sample_index_ = 0;
};

std::string GetFormatName(const Burst& burst) {
  if (burst.preamble == kDtsPreamble) return "DTS";
  if (burst.data_type == kAc3Type) return "AC-3";
  if (burst.data_type == kDolbyEType) return "Dolby E";
  return fmt::format("SMPTE ST 337 type {}", burst.data_type);
}

// Absent if the preambles are so rare that sound can have them by chance.
std::optional<DataBursts> DescribeBursts(std::vector<Burst> bursts, const SourceTrack& track) {
  bool is_data = false;
  for (size_t index = 0; index + kMinBurstsPerSecond <= bursts.size(); ++index) {
    is_data |= bursts[index + kMinBurstsPerSecond - 1].sample_index - bursts[index].sample_index <
               track.sample_rate;
  }
  if (!is_data) return std::nullopt;
  std::erase_if(bursts, [](const Burst& burst) {
    return burst.preamble != kDtsPreamble &&
           (burst.data_type == kNullType || burst.data_type == kPauseType);
  });
  if (bursts.empty()) return DataBursts{GetFormatName({})};
  const auto get_time = [&](const Burst& burst) {
    return track.start + FromSeconds(static_cast<double>(burst.sample_index) / track.sample_rate);
  };
  // A payload can contain a preamble, and such a burst is off the grid of the frames.
  const Burst first = bursts.front();
  std::erase_if(bursts, [&](const Burst& burst) {
    return burst.preamble != kPreambles.data() || burst.data_type != kAc3Type ||
           !burst.spans_two_channels ||
           (burst.sample_index - first.sample_index) % kAc3FrameSampleCount != 0;
  });
  const bool is_continuous_ac3 = !bursts.empty() &&
                                 bursts.back().sample_index - first.sample_index ==
                                     (std::ssize(bursts) - 1) * kAc3FrameSampleCount &&
                                 get_time(first) < track.start + kMaxUncoveredDuration &&
                                 get_time(bursts.back()) + kMaxUncoveredDuration > track.end;
  return DataBursts{GetFormatName(first), is_continuous_ac3, get_time(first)};
}

struct ScannedChannel {
  const SourceTrack* track = nullptr;
  int index = 0;
};

// The channels have one sample rate, so that FFmpeg changes no sample.
Status ScanChannels(const SourceMedia& source, std::span<const ScannedChannel> channels,
                    std::map<SourceChannel, DataBursts>& bursts_by_channel) {
  Duration duration{};
  for (const auto& [track, index] : channels)
    duration = std::max(duration, track->end - track->start);
  std::string graph;
  std::string labels;
  for (const auto& [track, index] : channels) {
    const std::string label = fmt::format("[c{}_{}]", track->stream_index, index);
    // `amerge` ends with its shortest input.
    graph += fmt::format("[0:{}]aformat=s32,pan=mono|c0=c{},apad=whole_dur={:.6f}{};",
                         track->stream_index, index, ToSeconds(duration), label);
    labels += label;
  }
  BurstScanner scanner(channels.size());
  WL_RETURN_IF_ERROR(
      FfmpegCommand("ffmpeg")
          .AddInput(source.path, source.probe_size)
          .AddArguments({"-nostdin", "-filter_complex",
                         fmt::format("{}{}amerge=inputs={}", graph, labels, channels.size())})
          .AddArguments({"-f", "s32le", "pipe:1"})
          .RunWithBinaryOutput([&](std::string_view bytes) { scanner.AddBytes(bytes); }));
  for (size_t index = 0; index < channels.size(); ++index) {
    const auto bursts = DescribeBursts(scanner.bursts(index), *channels[index].track);
    if (!bursts) continue;
    const auto get_key = [&](size_t channel) {
      return SourceChannel{channels[channel].track->stream_index, channels[channel].index};
    };
    bursts_by_channel.emplace(get_key(index), *bursts);
    if (std::ranges::any_of(scanner.bursts(index), &Burst::spans_two_channels))
      bursts_by_channel.emplace(get_key(index + 1), DataBursts{bursts->format_name});
  }
  return {};
}

}  // namespace

Result<std::map<SourceChannel, DataBursts>> FindDataBursts(const SourceMedia& source) {
  std::map<int, std::vector<ScannedChannel>> channels_by_sample_rate;
  for (const SourceTrack& track : source.audio_tracks) {
    if (!track.IsPcm() && track.codec != "s302m" && track.codec != "flac") continue;
    for (int index = 0; index < track.channel_count; ++index)
      channels_by_sample_rate[track.sample_rate].push_back({&track, index});
  }
  std::map<SourceChannel, DataBursts> bursts_by_channel;
  for (std::span<const ScannedChannel> channels : channels_by_sample_rate | std::views::values) {
    while (!channels.empty()) {
      const size_t count = std::min(channels.size(), kMaxMergedChannelCount);
      WL_RETURN_IF_ERROR(ScanChannels(source, channels.first(count), bursts_by_channel));
      channels = channels.subspan(count);
    }
  }
  return bursts_by_channel;
}

}  // namespace wavelength
