#include "ingest/cea608_decoder.h"

#include <algorithm>
#include <boost/locale/encoding_utf.hpp>

namespace wavelength {
namespace {

// A cue shows its text from its start, so text that is painted after this pause begins another.
constexpr Duration kMaxPaintPause = 1s;

// By the second byte, from 0x30 for the first and from 0x20 for the others.
constexpr std::u32string_view kSpecialCharacters = U"®°½¿™¢£♪à èâêîôû";
constexpr std::u32string_view kSpanishAndFrenchCharacters = U"ÁÉÓÚÜü‘¡*’—©℠•“”ÀÂÇÈÊËëÎÏïÔÙùÛ«»";
constexpr std::u32string_view kPortugueseAndGermanCharacters = U"ÃãÍÌìÒòÕõ{}\\^_|~ÄäÖöß¥¤│ÅåØø┌┐└┘";
static_assert(kSpecialCharacters.size() == 16 && kSpanishAndFrenchCharacters.size() == 32 &&
              kPortugueseAndGermanCharacters.size() == 32);

enum Command {
  kResumeCaptionLoading = 0x20,
  kBackspace = 0x21,
  kDeleteToEndOfRow = 0x24,
  kRollUp2 = 0x25,
  kRollUp3 = 0x26,
  kRollUp4 = 0x27,
  kResumeDirectCaptioning = 0x29,
  kTextRestart = 0x2A,
  kResumeTextDisplay = 0x2B,
  kEraseDisplayedMemory = 0x2C,
  kCarriageReturn = 0x2D,
  kEraseHiddenMemory = 0x2E,
  kEndOfCaption = 0x2F,
};

char32_t DecodeBasicCharacter(uint8_t byte) {
  constexpr std::string_view kReplacedBytes = "*\\^_`{|}~\x7F";
  constexpr std::u32string_view kReplacements = U"áéíóúç÷Ññ█";
  const size_t index = kReplacedBytes.find(static_cast<char>(byte));
  return index == std::string_view::npos ? byte : kReplacements[index];
}

}  // namespace

void Cea608Decoder::AddPair(Duration time, int field_index, uint8_t first_byte,
                            uint8_t second_byte) {
  Field& field = fields_.at(field_index);
  const uint8_t first = first_byte & 0x7F, second = second_byte & 0x7F;
  if (first == 0 && second == 0) return;
  const int code = first << 8 | second;
  if (std::exchange(field.repeatable_code, 0) == code) return;
  if (first >= 0x10 && first < 0x20) {
    field.repeatable_code = code;
    field.channel_index = first >> 3 & 1;
    if (second >= 0x20) field.channels[*field.channel_index].ExecuteCode(time, first & 7, second);
  } else if (first > 0 && first < 0x10) {
    field.channel_index.reset();
  } else if (field.channel_index) {
    for (const uint8_t byte : {first, second}) {
      if (byte >= 0x20)
        field.channels[*field.channel_index].WriteCharacter(time, DecodeBasicCharacter(byte));
    }
  }
}

std::vector<SubtitleTrack> Cea608Decoder::FinishTracks() {
  std::vector<SubtitleTrack> tracks;
  for (Field& field : fields_) {
    for (Channel& channel : field.channels) {
      channel.EndCue(kOpenEnd);
      if (!channel.cues.empty()) tracks.push_back({.cues = std::move(channel.cues)});
    }
  }
  return tracks;
}

// `group` is the low three bits of the first byte, and `code` is the second byte.
void Cea608Decoder::Channel::ExecuteCode(Duration time, int group, int code) {
  if ((group == 4 || group == 5) && code < 0x30) return ExecuteCommand(time, code);
  if (mode_ == Mode::kText) return;
  if (code >= 0x40) {
    MoveCursor(group, code);
  } else if (group == 1 && code >= 0x30) {
    WriteCharacter(time, kSpecialCharacters[code - 0x30]);
  } else if (group == 1) {  // A mid-row code shows as a space.
    WriteCharacter(time, ' ');
    is_italic_ = code >= 0x2E;
  } else if (group == 2 || group == 3) {  // It replaces the substitute that precedes it.
    column_index_ = std::max(column_index_ - 1, 0);
    WriteCharacter(time, (group == 2 ? kSpanishAndFrenchCharacters
                                     : kPortugueseAndGermanCharacters)[code - 0x20]);
  } else if (group == 7 && code <= 0x23) {  // A tab offset.
    column_index_ = std::min(column_index_ + code - 0x20, kColumnCount - 1);
  }
}

// A preamble address code. Roll-up captions stay in the last rows, since positions are dropped.
void Cea608Decoder::Channel::MoveCursor(int group, int code) {
  constexpr std::array kFirstRowIndexes{10, 0, 2, 11, 13, 4, 6, 8};
  if (mode_ != Mode::kRollUp) row_index_ = kFirstRowIndexes.at(group) + (code >= 0x60 ? 1 : 0);
  const int attribute = code >> 1 & 0xF;
  is_italic_ = attribute == 7;
  column_index_ = attribute >= 8 ? 4 * (attribute - 8) : 0;
}

void Cea608Decoder::Channel::ExecuteCommand(Duration time, int code) {
  const auto erase_display = [&] {
    EndCue(time);
    displayed_ = {};
    last_paint_time_.reset();
  };
  switch (code) {
    case kResumeCaptionLoading:
      mode_ = Mode::kPopOn;
      break;
    case kResumeDirectCaptioning:
      mode_ = Mode::kPaintOn;
      break;
    case kTextRestart:
    case kResumeTextDisplay:
      mode_ = Mode::kText;
      break;
    case kRollUp2:
    case kRollUp3:
    case kRollUp4:
      if (mode_ == Mode::kPopOn || mode_ == Mode::kPaintOn) {
        erase_display();
        hidden_ = {};
        column_index_ = 0;
      }
      mode_ = Mode::kRollUp;
      row_index_ = kRowCount - 1;
      roll_up_row_count_ = code - kRollUp2 + 2;
      break;
    case kBackspace:
      if (mode_ != Mode::kText && column_index_ > 0) GetCursorRow()[--column_index_] = {};
      break;
    case kDeleteToEndOfRow:
      if (mode_ == Mode::kText) break;
      if (mode_ != Mode::kPopOn) EndCue(time);
      std::fill(GetCursorRow().begin() + column_index_, GetCursorRow().end(), Cell());
      break;
    case kCarriageReturn:
      if (mode_ != Mode::kRollUp) break;
      EndCue(time);
      std::shift_left(displayed_.begin(), displayed_.end(), 1);
      std::fill(displayed_.begin(), displayed_.end() - roll_up_row_count_, Row());
      displayed_.back() = {};
      column_index_ = 0;
      is_italic_ = false;
      if (last_paint_time_) last_paint_time_ = time;
      break;
    case kEraseDisplayedMemory:
      erase_display();
      break;
    case kEraseHiddenMemory:
      hidden_ = {};
      break;
    case kEndOfCaption:
      EndCue(time);
      std::swap(displayed_, hidden_);
      mode_ = Mode::kPopOn;
      last_paint_time_.reset();
      break;
    default:
      break;
  }
}

void Cea608Decoder::Channel::WriteCharacter(Duration time, char32_t character) {
  if (mode_ == Mode::kText) return;
  if (mode_ != Mode::kPopOn) {
    const bool replaces_text = GetCursorRow()[column_index_].character != ' ' && column_index_ == 0;
    if (!last_paint_time_ || time > *last_paint_time_ + kMaxPaintPause || replaces_text)
      EndCue(time);
    last_paint_time_ = time;
  }
  GetCursorRow()[column_index_] = {character, is_italic_};
  column_index_ = std::min(column_index_ + 1, kColumnCount - 1);
}

void Cea608Decoder::Channel::EndCue(Duration time) {
  CueTextBuilder builder;
  for (const Row& row : displayed_) {
    for (const Cell& cell : row) {
      builder.AppendText(
          boost::locale::conv::utf_to_utf<char>(&cell.character, &cell.character + 1),
          {.is_italic = cell.is_italic});
    }
    builder.EndLine();
  }
  AppendCue(cues, {std::exchange(cue_start_, time), time, "", builder.TakeText()});
}

}  // namespace wavelength
