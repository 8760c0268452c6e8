#include "benchmarks/hls/hls_media.h"

#include <fcntl.h>

#include "base/file.h"

namespace wavelength {
namespace {

std::string FormatRenditionTarget(const Title& title, int rendition) {
  return fmt::format("/{}-{}.ts", title.id(), rendition);
}

std::string FormatMediaPlaylist(const Title& title, int rendition) {
  const KeyframeTable& keyframes = title.renditions()[rendition].keyframes();
  std::string segments;
  Duration max_duration{};
  for (size_t index = 0; index < keyframes.size(); ++index) {
    const Duration duration = keyframes[index + 1].time - keyframes[index].time;
    max_duration = std::max(max_duration, duration);
    segments += fmt::format("#EXTINF:{:.3f},\n{}\n", ToSeconds(duration),
                            FormatSegmentTarget(title, rendition, index));
  }
  return fmt::format("#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-TARGETDURATION:{}\n{}#EXT-X-ENDLIST\n",
                     std::chrono::ceil<std::chrono::seconds>(max_duration).count(), segments);
}

Status CreateTitleFiles(const Title& title, const std::string& directory) {
  WL_RETURN_IF_ERROR(title.VerifyChecksums());
  std::string master_playlist = "#EXTM3U\n";
  for (int index = 0; index < title.rendition_count(); ++index) {
    const Rendition& rendition = title.renditions()[index];
    WL_ASSIGN_OR_RETURN(
        const FileDescriptor file,
        OpenFile(directory + FormatRenditionTarget(title, index), O_CREAT | O_WRONLY));
    if (::ftruncate(file.get(), rendition.size().count()) != 0) return MakeSystemError("ftruncate");
    const std::string target = FormatMediaPlaylistTarget(title, index);
    WL_RETURN_IF_ERROR(WriteFileAtomically(directory + target, FormatMediaPlaylist(title, index)));
    master_playlist +=
        fmt::format("#EXT-X-STREAM-INF:BANDWIDTH={}\n{}\n", rendition.mean_rate().count(), target);
  }
  return WriteFileAtomically(directory + FormatMasterPlaylistTarget(title), master_playlist);
}

}  // namespace

Status CreateMediaFiles(const TitleList& titles, const std::filesystem::path& directory) {
  WL_RETURN_IF_ERROR(CreateDirectories(directory));
  for (const auto& title : titles) WL_RETURN_IF_ERROR(CreateTitleFiles(*title, directory));
  return {};
}

std::string FormatMasterPlaylistTarget(const Title& title) {
  return fmt::format("/{}.m3u8", title.id());
}

std::string FormatMediaPlaylistTarget(const Title& title, int rendition) {
  return fmt::format("/{}-{}.m3u8", title.id(), rendition);
}

std::string FormatSegmentTarget(const Title& title, int rendition, size_t segment_index) {
  const KeyframeTable& keyframes = title.renditions()[rendition].keyframes();
  return fmt::format("{}/{}-{}", FormatRenditionTarget(title, rendition),
                     keyframes[segment_index].offset.count(),
                     keyframes[segment_index + 1].offset.count() - 1);
}

}  // namespace wavelength
