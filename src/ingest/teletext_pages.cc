// ETSI EN 300 472 and EN 300 706.

#include "ingest/teletext_pages.h"

#include <algorithm>
#include <array>
#include <boost/algorithm/string.hpp>

#include "base/number_text.h"
#include "ingest/ffmpeg_process.h"
#include "ingest/packet_reader.h"

namespace wavelength {
namespace {

constexpr size_t kDataUnitSize = 46;
constexpr size_t kAddressOffset = 4;
// A page that is sent once is a damaged header: a subtitle is at least shown and erased.
constexpr int kMinHeaderCount = 2;

// Absent for a damaged byte. The code words have the bit order of a transport stream.
std::optional<int> DecodeHamming(char byte) {
  constexpr std::string_view kCodeWords =
      "\xA8\x40\x92\x7A\x26\xCE\x1C\xF4\x0B\xE3\x31\xD9\x85\x6D\xBF\x57";
  const size_t value = kCodeWords.find(byte);
  return value == std::string_view::npos ? std::nullopt : std::optional(static_cast<int>(value));
}

int MakePageNumber(int magazine, int tens, int units) {
  return (magazine == 0 ? 8 : magazine) * 100 + tens * 10 + units;
}

// The page's number, if `unit` is the header of a page that has the subtitle flag C6.
std::optional<int> ParseSubtitleHeader(std::string_view unit) {
  std::array<int, 8> nibbles{};  // The address, the page, and four with the subcode and flags.
  for (size_t index = 0; index < nibbles.size(); ++index) {
    const std::optional<int> nibble = DecodeHamming(unit[kAddressOffset + index]);
    if (!nibble) return std::nullopt;
    nibbles[index] = *nibble;
  }
  const bool is_header = nibbles[0] < 8 && nibbles[1] == 0;
  if (!is_header || nibbles[2] > 9 || nibbles[3] > 9 || nibbles[7] < 8) return std::nullopt;
  return MakePageNumber(nibbles[0], nibbles[3], nibbles[2]);
}

// FFmpeg divides the teletext descriptor into a list of languages, and two bytes for each page.
Result<std::map<int, std::string>> ReadStatedLanguages(const SourceMedia& source,
                                                       const SourceTrack& track) {
  constexpr size_t kDumpOffset = 10, kDumpSize = 40;  // Of the words in a line of its hex dump.
  std::vector<std::string> languages;
  std::vector<int> pages;
  const auto parse_line = [&](std::string_view line) {
    if (line.starts_with("TAG:language="))
      boost::split(languages, line.substr(line.find('=') + 1), boost::is_any_of(","));
    if (!line.starts_with("0000") || line.size() < kDumpOffset + kDumpSize) return;
    for (size_t offset = kDumpOffset; offset < kDumpOffset + kDumpSize; offset += 5) {
      if (const auto word = ParseNumber<int>(line.substr(offset, 4), 16))
        pages.push_back(MakePageNumber(*word >> 8 & 7, *word >> 4 & 15, *word & 15));
    }
  };
  WL_RETURN_IF_ERROR(
      FfmpegCommand("ffprobe")
          .AddArguments({"-select_streams", std::to_string(track.stream_index), "-show_data"})
          .AddArguments(
              {"-of", "default=nw=1", "-show_entries", "stream=extradata:stream_tags=language"})
          .AddInput(source.path, source.probe_size)
          .Run(parse_line));
  std::map<int, std::string> languages_by_page;
  for (size_t index = 0; index < std::min(pages.size(), languages.size()); ++index)
    languages_by_page.emplace(pages[index], NormalizeLanguageTag(languages[index]));
  return languages_by_page;
}

}  // namespace

Result<std::map<int, std::string>> ListTeletextSubtitlePages(
    const SourceMedia& source, const SourceTrack& track,
    const std::filesystem::path& scratch_directory) {
  std::map<int, int> header_counts;
  const auto add_packet = [&](const SourcePacket& packet) {
    // A data identifier precedes the units. Those of the types 2 and 3 are teletext.
    for (size_t offset = 1; offset + kDataUnitSize <= packet.data.size(); offset += kDataUnitSize) {
      const std::string_view unit = packet.data.substr(offset, kDataUnitSize);
      if (const auto page = ParseSubtitleHeader(unit); page && (unit[0] == 2 || unit[0] == 3))
        ++header_counts[*page];
    }
  };
  WL_RETURN_IF_ERROR(ReadPackets(source.path, source.probe_size, track.stream_index,
                                 scratch_directory, add_packet));
  WL_ASSIGN_OR_RETURN(const auto languages, ReadStatedLanguages(source, track));
  std::map<int, std::string> pages;
  for (const auto& [page, count] : header_counts) {
    if (count >= kMinHeaderCount)
      pages[page] = languages.contains(page) ? languages.at(page) : "und";
  }
  return pages;
}

}  // namespace wavelength
