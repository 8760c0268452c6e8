#include "ingest/truncation_check.h"

#include <fcntl.h>

#include <algorithm>
#include <array>
#include <boost/endian/conversion.hpp>

#include "base/file.h"
#include "ingest/ffmpeg_process.h"
#include "ingest/program_changes.h"
#include "replication/block_checksums.h"

namespace wavelength {
namespace {

using namespace std::string_view_literals;

constexpr Bytes kExaminedSize = 128_KiB;  // Over that of an Ogg page.

// The start and the end of a file.
struct FileEnds {
  Bytes size;
  std::string head;
  std::string tail;
};

Result<FileEnds> ReadFileEnds(const std::filesystem::path& path) {
  WL_ASSIGN_OR_RETURN(const FileDescriptor file, OpenFile(path, O_RDONLY));
  FileEnds ends{Bytes(::lseek(file.get(), 0, SEEK_END))};
  if (ends.size < 0_B) return MakeSystemError("seek in " + path.string());
  const Bytes size = std::min(ends.size, kExaminedSize);
  ends.head.resize(size.count());
  ends.tail.resize(size.count());
  if (ReadFileRange(file.get(), 0_B, ends.head) != ends.head.size() ||
      ReadFileRange(file.get(), ends.size - size, ends.tail) != ends.tail.size()) {
    return MakeError(ErrorCode::kIo, "cannot read {}", path.string());
  }
  return ends;
}

bool AnnouncesFragments(const FileEnds& mp4_file) {
  return mp4_file.head.find("mvex") != std::string::npos;
}

// The size proves nothing: a recording may begin within a packet, and packets have three sizes.
bool EndsWithTsPackets(std::string_view tail) {
  constexpr size_t kPacketCount = 3;
  return std::ranges::any_of(kTsRecordLayouts, [&](const TsRecordLayout& layout) {
    for (size_t count = 1; count <= kPacketCount && count * layout.size <= tail.size(); ++count) {
      if (tail[tail.size() - count * layout.size + layout.packet_offset] != kTsSyncByte)
        return false;
    }
    return true;
  });
}

// The last page ends with the file, and has the end-of-stream flag.
bool EndsWithFinalOggPage(std::string_view tail) {
  constexpr size_t kFlagsOffset = 5;
  constexpr size_t kHeaderSize = 27;  // Its last byte counts the segment sizes that follow.
  constexpr int kEndOfStreamFlag = 4;
  for (size_t offset = tail.find("OggS"); offset != tail.npos;
       offset = tail.find("OggS", offset + 1)) {
    const std::string_view page = tail.substr(offset);
    if (page.size() < kHeaderSize) break;
    const auto segment_count = static_cast<uint8_t>(page[kHeaderSize - 1]);
    size_t size = kHeaderSize + segment_count;
    for (const char segment_size : page.substr(kHeaderSize, segment_count))
      size += static_cast<uint8_t>(segment_size);
    if (size == page.size()) return (page[kFlagsOffset] & kEndOfStreamFlag) != 0;
  }
  return false;
}

// From the File Properties Object. Absent for a broadcast. FFmpeg discards the stated duration of a
// file that is shorter than this.
std::optional<Bytes> FindStatedAsfSize(std::string_view head) {
  constexpr auto kObjectId = "\xA1\xDC\xAB\x8C\x47\xA9\xCF\x11\x8E\xE4\x00\xC0\x0C\x20\x53\x65"sv;
  constexpr size_t kSizeOffset = 40;
  constexpr size_t kFlagsOffset = 88;
  constexpr int kBroadcastFlag = 1;
  const std::string_view object = head.substr(std::min(head.find(kObjectId), head.size()));
  if (object.size() <= kFlagsOffset || (object[kFlagsOffset] & kBroadcastFlag) != 0)
    return std::nullopt;
  return Bytes(
      boost::endian::load_little_s64(reinterpret_cast<const unsigned char*>(&object[kSizeOffset])));
}

// A DV frame has a multiple of 10 DIF sequences at 60 Hz, and of 12 at 50 Hz.
Bytes GetDvChannelSize(std::string_view header) {
  constexpr int64_t kSequenceSize = 12'000;
  const bool is_50_hz = header.size() > 3 && (header[3] & 0x80) != 0;
  return Bytes((is_50_hz ? 12 : 10) * kSequenceSize);
}

// At a change to 50 Hz FFmpeg stops reading, and after one to 60 Hz it delays the sound.
Status CheckDvFrameRateIsConstant(const std::filesystem::path& path, Bytes channel_size) {
  WL_ASSIGN_OR_RETURN(const FileDescriptor file, OpenFile(path, O_RDONLY));
  std::string header(4, 0);
  for (Bytes offset; ReadFileRange(file.get(), offset, header) == header.size();
       offset += channel_size) {
    const bool is_intact = header[0] == 0x1F && header[2] == 0 && (header[3] & 0x7F) == 0x3F;
    if (is_intact && GetDvChannelSize(header) != channel_size) {
      return MakeInvalidArgument(
          "the DV frames change between 50 Hz and 60 Hz at byte {}; split the file there",
          offset.count());
    }
  }
  return {};
}

}  // namespace

Status CheckFileEnd(const std::filesystem::path& path, std::string_view format) {
  WL_ASSIGN_OR_RETURN(const FileEnds file, ReadFileEnds(path));
  const auto make_refusal = [&](std::string_view evidence) {
    return MakeInvalidArgument("the file is truncated: its {} bytes {}", file.size.count(),
                               evidence);
  };
  if (format == "mpegts" && !EndsWithTsPackets(file.tail))
    return make_refusal("end within a packet");
  if (format == "ogg" && !EndsWithFinalOggPage(file.tail))
    return make_refusal("end before the last page of a stream");
  if (format == "dv") {
    const Bytes channel_size = GetDvChannelSize(file.head);
    WL_RETURN_IF_ERROR(CheckDvFrameRateIsConstant(path, channel_size));
    if (file.size.count() % channel_size.count() != 0) return make_refusal("end within a frame");
  }
  if (const auto size = FindStatedAsfSize(file.head); format == "asf" && size > file.size)
    return make_refusal(fmt::format("are fewer than the {} that it states", size->count()));
  return {};
}

Result<bool> IsFragmentedMp4(const std::filesystem::path& path, std::string_view format) {
  if (!format.starts_with("mov")) return false;
  WL_ASSIGN_OR_RETURN(const FileEnds file, ReadFileEnds(path));
  return AnnouncesFragments(file);
}

Result<std::optional<Duration>> FindStatedDuration(const std::filesystem::path& path) {
  WL_ASSIGN_OR_RETURN(auto entries,
                      ProbeVideoEntries(path, "format=format_name,duration:stream=nb_frames"));
  WL_ASSIGN_OR_RETURN(const FileEnds file, ReadFileEnds(path));
  const std::string format = entries["format_name"];
  if (format == "asf") {  // FFmpeg adds the latest start of a track to the file's duration.
    WL_ASSIGN_OR_RETURN(entries, ProbeVideoEntries(path, "stream=duration"));
  }
  const std::optional<double> frame_count = ParseFfmpegNumber(entries["nb_frames"]);
  const std::optional<double> seconds = ParseFfmpegNumber(entries["duration"]);
  // FFmpeg adds fragments to the duration as it finds them.
  const bool is_stated =
      format.starts_with("matroska") || format == "mxf" ||
      (format.starts_with("mov") && frame_count && !AnnouncesFragments(file)) ||
      (format == "avi" && frame_count && *frame_count != kUnknownAviFrameCount) ||
      (format == "asf" && FindStatedAsfSize(file.head));
  if (!is_stated || !seconds) return std::nullopt;
  return FromSeconds(*seconds);
}

}  // namespace wavelength
