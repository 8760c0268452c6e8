#include "ingest/ebu_stl.h"

#include <iconv.h>

#include <algorithm>
#include <array>
#include <map>
#include <memory>

#include "base/number_text.h"
#include "base/quoted_text.h"

namespace wavelength {
namespace {

// The file is one General Subtitle Information block, and Text and Timing Information blocks.
constexpr size_t kHeaderSize = 1024;
constexpr size_t kFormatOffset = 3, kCharacterTableOffset = 12, kLanguageOffset = 14;
constexpr size_t kProgramStartOffset = 256;
constexpr size_t kBlockSize = 128;
constexpr size_t kExtensionOffset = 3, kStartOffset = 5, kEndOffset = 9, kCommentOffset = 15;
constexpr size_t kTextOffset = 16;
constexpr uint8_t kFirstReservedExtension = 0xF0, kLastExtension = 0xFF;
constexpr uint8_t kItalicsOn = 0x80, kItalicsOff = 0x81, kUnderlineOn = 0x82, kUnderlineOff = 0x83;
constexpr uint8_t kLineBreak = 0x8A;
constexpr char kUnusedSpace = '\x8F';

constexpr std::array kCharacterSets{"ISO_6937", "ISO-8859-5", "ISO-8859-6", "ISO-8859-7",
                                    "ISO-8859-8"};

std::string GetLanguage(std::string_view hexadecimal_code) {
  // The codes from 1, two letters each.
  constexpr std::string_view kEuropeanLanguages =
      "sqbrcahrcycsdadeeneseoeteufofrfygagdglisitselalvlblthumtnlnoocplptrormsrskslfisvtr";
  static const std::map<size_t, std::string> kOtherLanguages{
      {0x49, "uk"}, {0x56, "ru"}, {0x6C, "he"}, {0x70, "el"}, {0x77, "bg"}, {0x7E, "ar"}};
  const size_t code = ParseNumber<size_t>(hexadecimal_code, 16).value_or(0);
  if (code > 0 && 2 * code <= kEuropeanLanguages.size())
    return std::string(kEuropeanLanguages.substr(2 * code - 2, 2));
  return kOtherLanguages.contains(code) ? kOtherLanguages.at(code) : "";
}

std::optional<std::string> ConvertToUtf8(iconv_t converter, std::string text) {
  constexpr size_t kMaxUtf8Size = 4;
  std::string result(kMaxUtf8Size * text.size(), '\0');
  char* input = text.data();
  char* output = result.data();
  size_t input_size = text.size(), output_size = result.size();
  if (::iconv(converter, &input, &input_size, &output, &output_size) == SIZE_MAX)
    return std::nullopt;
  result.resize(result.size() - output_size);
  return result;
}

bool IsControlCode(uint8_t byte) { return (byte & 0x7F) < 0x20; }

// Absent if `field` has a byte that its character set lacks.
std::optional<std::string> DecodeText(iconv_t converter, std::string_view field) {
  CueTextBuilder builder;
  TextStyle style;
  while (!field.empty()) {
    const auto size =
        static_cast<size_t>(std::ranges::find_if(field, IsControlCode) - field.begin());
    const auto text = ConvertToUtf8(converter, std::string(field.substr(0, size)));
    if (!text) return std::nullopt;
    builder.AppendText(*text, style);
    if (size == field.size()) break;
    const auto code = static_cast<uint8_t>(field[size]);
    if (code < 0x20) builder.AppendText(" ", style);  // A teletext attribute shows as a space.
    if (code == kLineBreak) builder.EndLine();
    if (code == kItalicsOn || code == kItalicsOff) style.is_italic = code == kItalicsOn;
    if (code == kUnderlineOn || code == kUnderlineOff) style.is_underlined = code == kUnderlineOn;
    field.remove_prefix(size + 1);
  }
  return builder.TakeText();
}

Duration ReadTime(std::string_view fields, const TimecodeRate& rate) {
  const auto get_field = [&](size_t index) { return static_cast<uint8_t>(fields[index]); };
  return Timecode{(get_field(0) * 60 + get_field(1)) * 60 + get_field(2), 1.0 * get_field(3)}
      .ToDuration(rate);
}

}  // namespace

bool IsEbuStl(std::string_view contents) {
  return contents.size() >= kCharacterTableOffset && contents.substr(kFormatOffset, 3) == "STL" &&
         contents.substr(kFormatOffset + 5, 3) == ".01";
}

Result<SubtitleTrack> ParseEbuStl(std::string_view contents) {
  if (contents.size() % kBlockSize == 1 && contents.ends_with('\x1A')) contents.remove_suffix(1);
  if (contents.size() < kHeaderSize || contents.size() % kBlockSize != 0)
    return MakeInvalidArgument("the file is truncated: its {} bytes end within a block",
                               contents.size());
  const int frame_rate = ParseNumber<int>(contents.substr(kFormatOffset + 3, 2)).value_or(0);
  const auto table_index = ParseNumber<size_t>(contents.substr(kCharacterTableOffset, 2));
  if (frame_rate <= 0 || !table_index || *table_index >= kCharacterSets.size()) {
    return MakeInvalidArgument(
        "{} states no frame rate, or no character table from 00 to 04",
        QuoteText(contents.substr(kFormatOffset, kLanguageOffset - kFormatOffset)));
  }
  iconv_t converter = ::iconv_open("UTF-8", kCharacterSets[*table_index]);
  if (reinterpret_cast<intptr_t>(converter) == -1)
    return MakeSystemError(kCharacterSets[*table_index]);
  const std::unique_ptr<void, int (*)(iconv_t)> converter_owner(converter, ::iconv_close);

  const TimecodeRate rate{.frames_per_second = frame_rate};
  SubtitleTrack track{.language = GetLanguage(contents.substr(kLanguageOffset, 2)),
                      .timecode_rate = rate};
  const std::string_view digits = contents.substr(kProgramStartOffset, 8);
  if (const auto start =
          Timecode::Parse(fmt::format("{}:{}:{}:{}", digits.substr(0, 2), digits.substr(2, 2),
                                      digits.substr(4, 2), digits.substr(6)))) {
    track.program_start = start->ToDuration(rate);
  }
  std::string field;  // A long text continues in further blocks.
  for (size_t offset = kHeaderSize; offset < contents.size(); offset += kBlockSize) {
    const std::string_view block = contents.substr(offset, kBlockSize);
    const auto extension = static_cast<uint8_t>(block[kExtensionOffset]);
    if (block[kCommentOffset] != 0 ||
        (extension >= kFirstReservedExtension && extension != kLastExtension))
      continue;
    field += block.substr(kTextOffset, block.find(kUnusedSpace, kTextOffset) - kTextOffset);
    if (extension != kLastExtension) continue;
    const std::optional<std::string> text = DecodeText(converter, std::exchange(field, {}));
    if (!text) {
      return MakeInvalidArgument("the text of block {} is not {}, which the file states",
                                 (offset - kHeaderSize) / kBlockSize + 1,
                                 kCharacterSets[*table_index]);
    }
    AppendCue(track.cues, {ReadTime(block.substr(kStartOffset), rate),
                           ReadTime(block.substr(kEndOffset), rate), "", *text});
  }
  std::ranges::stable_sort(track.cues, {}, &SubtitleCue::start);
  return track;
}

}  // namespace wavelength
