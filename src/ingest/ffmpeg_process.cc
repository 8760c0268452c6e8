#include "ingest/ffmpeg_process.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <array>
#include <boost/algorithm/string.hpp>
#include <charconv>

#include "base/child_process.h"
#include "base/file.h"

namespace wavelength {
namespace {

constexpr size_t kMaxSummaryLength = 300;
constexpr const char* kInputFormats =
    "asf,avi,dv,flv,gif,gxf,h264,hevc,ivf,m4v,matroska,mov,mpeg,mpegts,mpegvideo,mxf,nut,ogg,rm,"
    "wtv,yuv4mpegpipe,aac,flac,mp3,wav,ac3,eac3,spdif,ass,srt,webvtt";

std::string FormatFileUrl(const std::filesystem::path& path) { return "file:" + path.string(); }

Status ReadChunks(int descriptor, const FfmpegCommand::ChunkVisitor& visit_chunk) {
  std::array<char, 1 << 16> buffer{};
  while (const ssize_t size = ::read(descriptor, buffer.data(), buffer.size())) {
    if (size < 0 && errno == EINTR) continue;
    if (size < 0) return MakeSystemError("read from FFmpeg");
    visit_chunk(std::string_view(buffer.data(), size));
  }
  return {};
}

}  // namespace

FfmpegCommand& FfmpegCommand::AddArguments(std::initializer_list<std::string> arguments) {
  arguments_.insert(arguments_.end(), arguments);
  return *this;
}

FfmpegCommand& FfmpegCommand::AddInput(const std::filesystem::path& path,
                                       std::optional<Bytes> probe_size) {
  // FFmpeg would remove a gap of over 10 s from one track alone. JoinSourceParts keeps the sync.
  if (arguments_[0] == "ffmpeg") AddArguments({"-dts_delta_threshold", "1e9"});
  if (probe_size)
    AddArguments({"-probesize", std::to_string(probe_size->count()), "-analyzeduration", "1T"});
  AddArguments({"-protocol_whitelist", "file", "-format_whitelist", kInputFormats, "-i",
                FormatFileUrl(path)});
  ++input_count_;
  inputs_end_ = arguments_.size();
  return *this;
}

size_t FfmpegCommand::InsertInput(const std::filesystem::path& path, const std::string& format) {
  const std::vector<std::string> output_options(arguments_.begin() + inputs_end_, arguments_.end());
  arguments_.resize(inputs_end_);
  AddArguments({"-f", format}).AddInput(path);
  arguments_.insert(arguments_.end(), output_options.begin(), output_options.end());
  return input_count_ - 1;
}

FfmpegCommand& FfmpegCommand::SetTimeOrigin(Duration file_start) {
  return AddArguments({"-copyts", "-output_ts_offset", fmt::format("{}us", -file_start / 1us)});
}

FfmpegCommand& FfmpegCommand::AddOutput(const std::filesystem::path& path) {
  return AddArguments({"-y", FormatFileUrl(path)});
}

Result<std::string> FfmpegCommand::Run(const LineVisitor& visit_line) const {
  std::string line;
  return RunWithBinaryOutput([&](std::string_view chunk) {
    for (const char byte : chunk) {
      if (byte == '\n') {
        visit_line(line);
        line.clear();
      } else {
        line += byte;
      }
    }
  });
}

Result<std::string> FfmpegCommand::RunWithBinaryOutput(const ChunkVisitor& visit_chunk) const {
  WL_ASSIGN_OR_RETURN(Pipe output, OpenPipe());
  const FileDescriptor error_file(::memfd_create("ffmpeg-errors", MFD_CLOEXEC));
  if (!error_file) return MakeSystemError("memfd_create");

  WL_ASSIGN_OR_RETURN(ChildProcess process,
                      ChildProcess::Start({.arguments = arguments_,
                                           .output_descriptor = output.writer.get(),
                                           .error_descriptor = error_file.get()}));
  output.writer.reset();
  WL_RETURN_IF_ERROR(ReadChunks(output.reader.get(), visit_chunk));
  const int exit_status = process.WaitForExit();
  WL_ASSIGN_OR_RETURN(std::string messages,
                      ReadFile(fmt::format("/proc/self/fd/{}", error_file.get())));
  // FFmpeg exits with status 0 if only its last write fails.
  if (const size_t index = messages.find("Error writing trailer"); index != std::string::npos) {
    return MakeError(ErrorCode::kIo, "{}: {}", arguments_[0],
                     SummarizeFfmpegErrors(messages.substr(index)));
  }
  if (exit_status == 0) return messages;
  return MakeError(ErrorCode::kIo, "{} exited with status {}: {}", arguments_[0], exit_status,
                   SummarizeFfmpegErrors(messages));
}

Result<std::set<size_t>> ListNonEmptyOutputs(FfmpegCommand& command) {
  std::set<size_t> indexes;
  WL_RETURN_IF_ERROR(command.AddArguments({"-nostdin", "-f", "framecrc", "pipe:1"})
                         .Run([&](std::string_view line) {
                           if (const auto index = ParseFfmpegNumber(line))
                             indexes.insert(static_cast<size_t>(*index));
                         }));
  return indexes;
}

Result<std::map<std::string, std::string>> ProbeVideoEntries(const std::filesystem::path& path,
                                                             const std::string& entry_list) {
  std::map<std::string, std::string> entries;
  const auto add_entry = [&](std::string_view line) {
    const size_t separator = line.find('=');
    entries.emplace(line.substr(0, separator), line.substr(separator + 1));
  };
  WL_RETURN_IF_ERROR(FfmpegCommand("ffprobe")
                         .AddArguments({"-of", "default=nw=1", "-select_streams", "V"})
                         .AddArguments({"-show_entries", entry_list})
                         .AddInput(path)
                         .Run(add_entry));
  return entries;
}

std::string SummarizeFfmpegErrors(std::string_view messages) {
  return boost::replace_all_copy(
      boost::trim_copy(std::string(messages.substr(0, kMaxSummaryLength))), "\n", "; ");
}

bool ReportsIncompleteInput(const std::string& messages) {
  // The line of a read error starts with the input's URL.
  return boost::contains('\n' + messages, "\nfile:") || boost::contains(messages, "partial file") ||
         boost::contains(messages, "ended prematurely");
}

std::optional<FrameListParser::Frame> FrameListParser::ParseLine(std::string_view line) {
  const bool is_time_base = line.starts_with("#tb ");
  if (line.starts_with('#') && !is_time_base) return std::nullopt;
  std::vector<std::string> fields;
  boost::split(fields, line, boost::is_any_of(" ,:/"), boost::token_compress_on);
  if (fields.size() < 4) return std::nullopt;
  const auto get_number = [&](size_t index) {
    return ParseFfmpegNumber(fields[index]).value_or(0);
  };
  if (is_time_base) {
    time_bases_[static_cast<int>(get_number(1))] = get_number(2) / get_number(3);
    return std::nullopt;
  }
  const auto index = static_cast<int>(get_number(0));
  return Frame{index, FromSeconds(get_number(2) * time_bases_[index]),
               FromSeconds(get_number(3) * time_bases_[index]),
               Bytes(fields.size() > 4 ? static_cast<int64_t>(get_number(4)) : 0)};
}

std::optional<double> ParseFfmpegNumber(std::string_view text) {
  double value = 0;
  if (std::from_chars(text.begin(), text.end(), value).ec != std::errc()) return std::nullopt;
  return value;
}

}  // namespace wavelength
