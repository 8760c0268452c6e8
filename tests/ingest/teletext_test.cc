#include <bit>

#include "tests/ingest/media_fixture.h"

namespace wavelength {
namespace {

using TeletextTest = MediaFixture;

// One data unit: `nibbles` in Hamming 8/4, and then `text` with odd parity, bit-reversed.
std::string MakeUnit(std::initializer_list<int> nibbles, std::string text) {
  constexpr std::array<uint8_t, 16> kHamming{0x15, 0x02, 0x49, 0x5E, 0x64, 0x73, 0x38, 0x2F,
                                             0xD0, 0xC7, 0x8C, 0x9B, 0xA1, 0xB6, 0xFD, 0xEA};
  std::string unit = "\x03\x2C\xE8\xE4";
  const auto append_byte = [&](unsigned byte) {
    unsigned reversed = 0;
    for (int bit = 0; bit < 8; ++bit) reversed |= (byte >> bit & 1) << (7 - bit);
    unit += static_cast<char>(reversed);
  };
  for (const int nibble : nibbles) append_byte(kHamming.at(nibble));
  text.resize(42 - nibbles.size(), ' ');
  for (const uint8_t byte : text) append_byte(std::popcount(byte) % 2 == 1 ? byte : byte | 0x80);
  return unit;
}

// The payload of a PES packet: a subtitle page of magazine 8 with German characters, its row 22,
// and the header that ends it.
std::string MakePage(int tens_and_units, const std::string& text) {
  return '\x10' + MakeUnit({0, 0, tens_and_units, tens_and_units, 0, 8, 0, 8, 3, 8}, "") +
         MakeUnit({0, 11}, text.empty() ? "" : "\x0B\x0B" + text + "\x0A\x0A") +
         MakeUnit({0, 0, 15, 15, 0, 0, 0, 0, 0, 0}, "");
}

TEST_F(TeletextTest, EachSubtitlePageBecomesATrack) {
  // A packet every 0.4 s. FFmpeg's program map lists page 800.
  WriteFileAtomically(GetPath("pages"),
                      MakePage(0, "") + MakePage(0, "Gr}~e <3") + MakePage(8, "Hello") +
                          MakePage(0, "Gr}~e <3") + MakePage(0, "") + MakePage(8, ""),
                      {.sync = false})
      .value();
  RunScript(
      R"(generate $V -f dvbtxt -raw_packet_size 139 -i pages -map 0 -map 1 -s 64x36 -muxdelay 0 -c:s copy \
      -bsf:s setts=ts=N*0.4/TB -metadata:s:s language=deu in.ts)");
  EXPECT_THAT(BuildTitle({"in.ts"}).value()->metadata().subtitle_languages,
              testing::ElementsAre("deu", "und"));
  EXPECT_THAT(warnings_, testing::IsEmpty());
  EXPECT_EQ(ReadFile(GetPath("title/deu.vtt")).value(),
            "WEBVTT\n\n00:00.400 --> 00:01.600\nGrüße &lt;3\n");
  EXPECT_EQ(ReadFile(GetPath("title/und.vtt")).value(),
            "WEBVTT\n\n00:00.800 --> 00:02.000\nHello\n");
}

}  // namespace
}  // namespace wavelength
