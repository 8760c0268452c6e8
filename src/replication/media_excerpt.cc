#include "replication/media_excerpt.h"

#include "base/number_text.h"
#include "media/title_files.h"

namespace wavelength {
namespace {

// Two of the longest segments at 100 Mb/s.
constexpr Bytes kMaxRangeSize = 256_MiB;
constexpr Bytes kReadSize(kTsPacketSize * 4096);
constexpr int64_t kMaxVideoPacketCount = 1024;

}  // namespace

Result<MediaExcerptQuery> MediaExcerptQuery::ParseTarget(std::string_view target) {
  WL_ASSIGN_OR_RETURN(const auto offset, FindIntegerParameter(target, "offset"));
  WL_ASSIGN_OR_RETURN(const auto size,
                      FindIntegerParameter(target, "size", 0, kMaxRangeSize.count()));
  WL_ASSIGN_OR_RETURN(const auto audio_index,
                      FindIntegerParameter(target, "audio", 0, kMaxAudioTrackCount - 1));
  WL_ASSIGN_OR_RETURN(const auto packet_count,
                      FindIntegerParameter(target, "video_packets", 0, kMaxVideoPacketCount));
  return MediaExcerptQuery{.offset = Bytes(offset.value_or(0)),
                           .size = Bytes(size.value_or(0)),
                           .filter = {audio_index, static_cast<int>(packet_count.value_or(0))}};
}

std::string MediaExcerptQuery::FormatTarget() const {
  std::string target = fmt::format("/v1/replicas/{}/{}/excerpt?offset={}&size={}&video_packets={}",
                                   FormatHexWord(version), GetRenditionFileName(rendition),
                                   offset.count(), size.count(), filter.video_packet_count);
  if (filter.audio_index) target += fmt::format("&audio={}", *filter.audio_index);
  return target;
}

Result<std::string> MediaExcerptQuery::ReadExcerpt(const VerifyingReader& reader) const {
  if (size > reader.size() - offset) {
    return MakeInvalidArgument("offset {} and size {} exceed the file's {} bytes", offset.count(),
                               size.count(), reader.size().count());
  }
  TsExcerptFilter state = filter;
  std::string excerpt;
  for (Bytes read_size; read_size < size; read_size += kReadSize) {
    const Bytes part_size = std::min(kReadSize, size - read_size);
    const VerifiedRange range = reader.ReadIntactPrefix(offset + read_size, part_size);
    if (Bytes(std::ssize(range.bytes)) < part_size) {
      return MakeError(ErrorCode::kDataLoss, "a block of the range is damaged");
    }
    state.AppendExcerpt(range.bytes, excerpt);
  }
  return excerpt;
}

}  // namespace wavelength
