#include "ingest/last_frame_check.h"

#include <fcntl.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <map>
#include <set>

#include "base/file.h"
#include "ingest/ffmpeg_process.h"
#include "ingest/program_changes.h"

namespace wavelength {
namespace {

namespace fs = std::filesystem;

// The end of the file that is examined. It is doubled until it has enough decodable pictures.
constexpr Bytes kMinTailSize = 8_MiB;
// After this many, a decoder has reported the errors of a start within a GOP.
constexpr int kMinDecodedFrameCount = 32;

// Whether an audio or video PES packet at the end of a transport stream is shorter than it states.
bool HasIncompletePesPacket(std::string_view tail, const TsRecordLayout& layout) {
  constexpr size_t kPesPrefixSize = 6;  // The start code, the stream ID and the length.
  constexpr uint32_t kPrivateStreamCode = 0x1BD;
  constexpr uint32_t kExtendedStreamCode = 0x1FD;
  constexpr uint32_t kFirstAudioCode = 0x1C0;
  constexpr uint32_t kLastVideoCode = 0x1EF;
  struct PesProgress {
    int64_t missing_size = 0;
    bool follows_complete_packet = false;
  };
  std::map<int, PesProgress> progress_by_pid;
  const auto* bytes = reinterpret_cast<const uint8_t*>(tail.data());
  for (size_t offset = tail.size() % layout.size; offset < tail.size(); offset += layout.size) {
    const auto packet = ParseTsPacket(std::span<const uint8_t, kTsPacketSize>(
        bytes + offset + layout.packet_offset, kTsPacketSize));
    if (!packet) continue;
    const std::span<const uint8_t> payload = packet->payload;
    if (packet->is_unit_start && payload.size() >= kPesPrefixSize) {
      const uint32_t code = boost::endian::load_big_u32(payload.data());
      const bool is_media = code == kPrivateStreamCode || code == kExtendedStreamCode ||
                            (code >= kFirstAudioCode && code <= kLastVideoCode);
      if (!is_media) continue;
      const auto [entry, is_new] = progress_by_pid.try_emplace(packet->pid);
      // A length of 0 is unbounded, and is complete after this packet's payload.
      entry->second = {
          static_cast<int64_t>(kPesPrefixSize) + boost::endian::load_big_u16(&payload[4]),
          !is_new && entry->second.missing_size <= 0};
    }
    if (const auto entry = progress_by_pid.find(packet->pid); entry != progress_by_pid.end())
      entry->second.missing_size -= std::ssize(payload);
  }
  // Some multiplexers state wrong lengths throughout.
  return std::ranges::any_of(progress_by_pid, [](const auto& entry) {
    return entry.second.missing_size > 0 && entry.second.follows_complete_packet;
  });
}

Result<bool> EndsWithinPesPacket(const fs::path& path, Bytes file_size) {
  WL_ASSIGN_OR_RETURN(const FileDescriptor file, OpenFile(path, O_RDONLY));
  std::string tail(std::min(file_size, kMinTailSize).count(), '\0');
  WL_RETURN_IF_ERROR(ReadExactly(file, file_size - Bytes(std::ssize(tail)), tail));
  // A wrong layout also finds a packet in every few dozen records.
  const auto count_packets = [&](const TsRecordLayout& layout) {
    size_t count = 0;
    for (size_t offset = tail.size() % layout.size; offset < tail.size(); offset += layout.size)
      count += tail[offset + layout.packet_offset] == kTsSyncByte;
    return count;
  };
  return HasIncompletePesPacket(tail, std::ranges::max(kTsRecordLayouts, {}, count_packets));
}

FfmpegCommand MakeTailCommand(std::string program, const fs::path& path, const std::string& format,
                              Bytes offset) {
  FfmpegCommand command(std::move(program));
  command.AddArguments({"-skip_initial_bytes", std::to_string(offset.count()), "-f", format})
      .AddInput(path);
  return command;
}

struct DecodedTail {
  Bytes offset;
  int frame_count = 0;
  bool has_final_error = false;  // The decoder has logged one since it got the last packet.
};

DecodedTail DecodeTail(const fs::path& path, const std::string& format, Bytes file_size) {
  for (Bytes size = kMinTailSize;; size += size) {
    DecodedTail tail{.offset = file_size - std::min(size, file_size)};
    const auto parse_line = [&](std::string_view line) {
      if (line.starts_with("pos=")) tail.has_final_error = false;
      tail.has_final_error |= line.starts_with("message=");
      tail.frame_count += line.starts_with("key_frame=");
    };
    // A tail without a header fails, and ProbeSource reports a file that does.
    std::ignore =
        MakeTailCommand("ffprobe", path, format, tail.offset)
            .AddArguments({"-select_streams", "V", "-show_log", "16", "-of", "default=nw=1"})
            .AddArguments({"-show_entries", "packet=pos:frame=key_frame:log=message"})
            .Run(parse_line);
    if (tail.frame_count >= kMinDecodedFrameCount || tail.offset == 0_B) return tail;
  }
}

// FFmpeg's HEVC decoder reads past the end of a cut picture without an error. Only such a picture
// changes if bytes are appended.
Result<bool> EndsWithinHevcPicture(const fs::path& path, const std::string& format, Bytes offset) {
  WL_ASSIGN_OR_RETURN(const TemporaryDirectory directory, TemporaryDirectory::Create());
  const fs::path stream_file = directory.path() / "tail.hevc";
  const auto list_checksums = [&]() -> Result<std::string> {
    std::string checksums;
    WL_RETURN_IF_ERROR(
        FfmpegCommand("ffmpeg")
            .AddArguments({"-threads", "1", "-f", "hevc"})
            .AddInput(stream_file)
            .AddArguments({"-nostdin", "-fps_mode", "passthrough", "-f", "framecrc", "pipe:1"})
            .Run([&](std::string_view line) { checksums += line; }));
    return checksums;
  };
  WL_RETURN_IF_ERROR(MakeTailCommand("ffmpeg", path, format, offset)
                         .AddArguments({"-nostdin", "-map", "0:V:0", "-c", "copy", "-f", "hevc"})
                         .AddOutput(stream_file)
                         .Run());
  WL_ASSIGN_OR_RETURN(const std::string original_checksums, list_checksums());
  WL_ASSIGN_OR_RETURN(const FileDescriptor file, OpenFile(stream_file, O_WRONLY | O_APPEND));
  WL_RETURN_IF_ERROR(WriteAll(file.get(), std::string(1024, '\x5A')));
  WL_ASSIGN_OR_RETURN(const std::string extended_checksums, list_checksums());
  return extended_checksums != original_checksums;
}

}  // namespace

Result<bool> EndsWithinFrame(const fs::path& path) {
  static const std::set<std::string> kFormats{"h264", "hevc", "m4v", "mpeg", "mpegts", "mpegvideo"};
  auto entries = ProbeVideoEntries(path, "format=format_name,size:stream=codec_name");
  if (!entries) return false;  // ProbeSource reports the cause.
  auto& values = *entries;
  const std::string& format = values["format_name"];
  if (!kFormats.contains(format)) return false;
  const Bytes size(static_cast<int64_t>(ParseFfmpegNumber(values["size"]).value_or(0)));
  if (format == "mpegts") {
    WL_ASSIGN_OR_RETURN(const bool is_cut, EndsWithinPesPacket(path, size));
    if (is_cut) return true;
  }
  const DecodedTail tail = DecodeTail(path, format, size);
  if (tail.has_final_error || tail.frame_count == 0 || values["codec_name"] != "hevc")
    return tail.has_final_error;
  // A stream that FFmpeg cannot extract is no evidence of a cut.
  const Result<bool> is_cut = EndsWithinHevcPicture(path, format, tail.offset);
  return is_cut && *is_cut;
}

}  // namespace wavelength
