#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/units.h"

namespace wavelength {

// One invocation of ffmpeg or ffprobe. No shell is involved.
class FfmpegCommand {
 public:
  using LineVisitor = std::function<void(std::string_view)>;
  using ChunkVisitor = std::function<void(std::string_view)>;

  explicit FfmpegCommand(std::string program) : arguments_{std::move(program), "-v", "error"} {}

  FfmpegCommand& AddArguments(std::initializer_list<std::string> arguments);

  // No file name is taken for an option or a URL, and no input may refer to another file, as a
  // playlist does. A `probe_size` extends the part in which FFmpeg looks for tracks.
  FfmpegCommand& AddInput(const std::filesystem::path& path, std::optional<Bytes> probe_size = {});
  // Adds an input after the others, although output options may follow those. Returns its index.
  size_t InsertInput(const std::filesystem::path& path, const std::string& format);
  // Makes the next output's times count from `file_start`. In a transport or program stream, FFmpeg
  // would count from the start of the mapped streams.
  FfmpegCommand& SetTimeOrigin(Duration file_start);
  FfmpegCommand& AddOutput(const std::filesystem::path& path);

  // Passes each line of standard output to `visit_line`. Returns the error messages that the
  // program printed although it succeeded.
  Result<std::string> Run(const LineVisitor& visit_line = [](std::string_view) {}) const;
  // The same, with standard output in chunks of any size.
  Result<std::string> RunWithBinaryOutput(const ChunkVisitor& visit_chunk) const;

 private:
  std::vector<std::string> arguments_;
  size_t input_count_ = 0;
  size_t inputs_end_ = 0;  // The index in `arguments_` after the last input.
};

// Runs `command`, and returns the indexes of the mapped streams for which it produces a packet.
Result<std::set<size_t>> ListNonEmptyOutputs(FfmpegCommand& command);

// The values of ffprobe's `-show_entries` for the file and its first video stream, by name.
Result<std::map<std::string, std::string>> ProbeVideoEntries(const std::filesystem::path& path,
                                                             const std::string& entry_list);

// The first few of FFmpeg's messages, on one line.
std::string SummarizeFfmpegErrors(std::string_view messages);

// Whether `messages` report a read error or a premature end of an input. FFmpeg treats both as the
// end of the input, and exits with status 0.
bool ReportsIncompleteInput(const std::string& messages);

// Reads the output of FFmpeg's format "framecrc".
class FrameListParser {
 public:
  struct Frame {
    int stream_index = 0;
    Duration time{};
    Duration duration{};
    Bytes size;
  };

  // Absent for a line of the header.
  std::optional<Frame> ParseLine(std::string_view line);

 private:
  std::map<int, double> time_bases_;  // In seconds, by stream index.
};

// Returns nullopt for "N/A" or any other text that is not a number.
std::optional<double> ParseFfmpegNumber(std::string_view text);

}  // namespace wavelength
