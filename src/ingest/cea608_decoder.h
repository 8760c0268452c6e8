#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "ingest/subtitle_cues.h"

namespace wavelength {

// Decodes the caption channels CC1 to CC4 of CEA-608, in pop-on, roll-up and paint-on mode. It
// keeps italics, and drops positions and colors. FFmpeg's decoder mixes the channels of a field.
class Cea608Decoder {
 public:
  // `field_index` is 0 or 1. The bytes may have their parity bits.
  void AddPair(Duration time, int field_index, uint8_t first_byte, uint8_t second_byte);

  // One track for each channel that has shown text. A caption that is never erased has kOpenEnd.
  std::vector<SubtitleTrack> FinishTracks();

 private:
  // One of CC1 to CC4.
  class Channel {
   public:
    void ExecuteCode(Duration time, int group, int code);
    void WriteCharacter(Duration time, char32_t character);
    // Ends the cue that shows the displayed memory, which is about to change.
    void EndCue(Duration time);

    std::vector<SubtitleCue> cues;

   private:
    static constexpr int kRowCount = 15;
    static constexpr int kColumnCount = 64;  // A screen has 32, but files exceed that.
    enum class Mode { kPopOn, kRollUp, kPaintOn, kText };
    struct Cell {
      char32_t character = ' ';
      bool is_italic = false;
    };
    using Row = std::array<Cell, kColumnCount>;
    using Memory = std::array<Row, kRowCount>;

    void ExecuteCommand(Duration time, int code);
    void MoveCursor(int group, int code);
    Row& GetCursorRow() { return (mode_ == Mode::kPopOn ? hidden_ : displayed_)[row_index_]; }

    Mode mode_ = Mode::kPopOn;
    Memory displayed_;
    Memory hidden_;
    int row_index_ = kRowCount - 1;
    int column_index_ = 0;
    int roll_up_row_count_ = 0;
    bool is_italic_ = false;
    Duration cue_start_{};
    std::optional<Duration> last_paint_time_;  // Absent if the displayed memory is blank.
  };

  struct Field {
    std::array<Channel, 2> channels;
    std::optional<int> channel_index = 0;  // Absent within Extended Data Services.
    int repeatable_code = 0;               // Encoders send each control code twice.
  };

  std::array<Field, 2> fields_;
};

}  // namespace wavelength
