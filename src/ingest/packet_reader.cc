#include "ingest/packet_reader.h"

#include <fstream>

#include "base/file.h"
#include "ingest/ffmpeg_process.h"

namespace wavelength {

Status ReadPackets(const std::filesystem::path& path, std::optional<Bytes> probe_size,
                   int stream_index, const std::filesystem::path& scratch_directory,
                   const std::function<void(const SourcePacket&)>& visit_packet) {
  WL_ASSIGN_OR_RETURN(const auto directory, TemporaryDirectory::Create(scratch_directory));
  const std::filesystem::path data_path = directory.path() / "packets";
  const std::string stream = fmt::format("0:{}", stream_index);
  FrameListParser parser;
  std::vector<FrameListParser::Frame> frames;
  WL_RETURN_IF_ERROR(
      FfmpegCommand("ffmpeg")
          .AddInput(path, probe_size)
          .AddArguments({"-nostdin", "-copyts"})
          .AddArguments({"-map", stream, "-c", "copy", "-copyinkf", "-f", "framecrc", "pipe:1"})
          .AddArguments({"-map", stream, "-c", "copy", "-copyinkf", "-f", "data"})
          .AddOutput(data_path)
          .Run([&](std::string_view line) {
            if (const auto frame = parser.ParseLine(line)) frames.push_back(*frame);
          }));
  std::ifstream file(data_path, std::ios::binary);
  std::string data;
  for (const FrameListParser::Frame& frame : frames) {
    data.resize(frame.size.count());
    if (!file.read(data.data(), std::ssize(data)))
      return MakeError(ErrorCode::kIo, "{} lacks packets of stream {}", data_path.string(), stream);
    visit_packet({frame.time, frame.duration, data});
  }
  return {};
}

}  // namespace wavelength
