#include <gtest/gtest-spi.h>

#include <boost/endian/conversion.hpp>

#include "ingest/timestamp_outliers.h"
#include "tests/ingest/timing_fixture.h"

namespace wavelength {
namespace {

using testing::DoubleNear;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

std::string EncodeWords(std::initializer_list<uint32_t> words) {
  std::string bytes;
  for (uint32_t word : words) {
    boost::endian::native_to_big_inplace(word);
    bytes.append(reinterpret_cast<const char*>(&word), sizeof word);
  }
  return bytes;
}

uint32_t ReadWord(std::string_view bytes, size_t offset) {
  return boost::endian::load_big_u32(reinterpret_cast<const unsigned char*>(&bytes[offset]));
}

// Gives each track of a 16 s QuickTime file an edit list that hides the part from 4.4 s to 12.4 s.
std::string CutWithEditList(std::string_view boxes, uint32_t timescale = 0) {
  std::string output;
  for (; !boxes.empty(); boxes.remove_prefix(ReadWord(boxes, 0))) {
    const std::string type(boxes.substr(4, 4));
    std::string body(boxes.substr(8, ReadWord(boxes, 0) - 8));
    if (type == "trak") timescale = ReadWord(body, body.find("mdhd") + 16);
    if (type == "moov" || type == "trak" || type == "edts") body = CutWithEditList(body, timescale);
    if (type == "mvhd") body.replace(16, 4, EncodeWords({8000}));
    if (type == "tkhd") body.replace(20, 4, EncodeWords({8000}));
    if (type == "elst") {
      const uint32_t delay = ReadWord(body, 12);
      body = EncodeWords({0, 2, 4400, delay, 1 << 16, 3600, delay + timescale * 124 / 10, 1 << 16});
    }
    output.append(EncodeWords({static_cast<uint32_t>(body.size() + 8)})).append(type).append(body);
  }
  return output;
}

class EditedSourceTest : public SourceTimingTest {
 protected:
  // Each 4 s have a flash and a tone from 2 s to 3 s.
  void GenerateMarkers(int seconds, std::string_view output) const {
    RunScript(fmt::format(
        R"(generate -f lavfi -i "color=black:s=64x36:r=25:d={0},negate=enable='between(mod(t,4),2,3)'" \
        -f lavfi -i "aevalsrc='between(mod(t,4),2,3)*sin(3000*t)':s=48000:d={0}" {1})",
        seconds, output));
  }

  void ExpectMarkersInSync(std::string_view name) {
    EXPECT_NEAR(ToSeconds(BuildTitle({name}).value()->duration()), 8, 0.15) << name;
    const auto are_marker_times = ElementsAre(DoubleNear(2, 0.1), DoubleNear(6, 0.1));
    EXPECT_THAT(DetectEnds("-vf blackdetect=d=0.5", "black"), are_marker_times) << name;
    EXPECT_THAT(DetectEnds("-af aresample=async=1:first_pts=0,silencedetect=d=0.5", "silence"),
                are_marker_times)
        << name;
  }
};

TEST_F(EditedSourceTest, ACutOfAnEditListIsNoDiscontinuity) {
  GenerateMarkers(16, "-c:v libx264 -g 50 -sc_threshold 0 -c:a aac in.mp4");
  GenerateMarkers(16, "-c:v prores -c:a pcm_s16le in.mov");
  for (const char* name : {"in.mp4", "in.mov"}) {
    WriteFileAtomically(GetPath(name), CutWithEditList(ReadFile(GetPath(name)).value())).value();
    ExpectMarkersInSync(name);
    EXPECT_THAT(warnings_, IsEmpty()) << name;
  }
  EXPECT_THAT(BuildTitle({"in.mp4", "in.mp4"}).error().message, HasSubstr("edit list hides"));
}

// Expected to fail: FFmpeg delays the pictures after a cut by the frames that are reordered there.
TEST_F(EditedSourceTest, ACutAmongReorderedFramesKeepsTheSoundInSync) {
  GenerateMarkers(16, "-vf fps=5:round=up -c:v libx264 -b_strategy 0 -sc_threshold 0 in.mp4");
  const std::filesystem::path path = GetPath("in.mp4");
  WriteFileAtomically(path, CutWithEditList(ReadFile(path).value())).value();
  BuildTitle({"in.mp4"}).value();
  const double flash_time = DetectEnds("-vf blackdetect=d=0.5", "black").at(1);
  EXPECT_NONFATAL_FAILURE(EXPECT_NEAR(flash_time, 6, 0.1), "flash_time");
}

// Expected to fail: FFmpeg hides the frame in which an edit begins, and starts with the next one.
TEST_F(EditedSourceTest, AnEditThatBeginsInALongFrameKeepsTheSoundInSync) {
  RunScript(R"sh(generate -f lavfi -i color=black:s=64x48:r=10:d=4 -f lavfi -i sine=d=4 \
      -vf "drawbox=c=white:t=fill:enable='gte(t,3)',select='not(n)+gte(t,2)'" -fps_mode vfr \
      -bf 0 -sc_threshold 0 full.mp4
      generate -ss 1 -i full.mp4 -c copy in.mp4)sh");
  BuildTitle({"in.mp4"}).value();
  const double flash_time = DetectEnds("-vf blackdetect=d=0.5", "black").at(0);
  EXPECT_NONFATAL_FAILURE(EXPECT_NEAR(flash_time, 2, 0.2), "flash_time");
}

TEST_F(EditedSourceTest, OneWrongTimestampShiftsNoOther) {
  GenerateMarkers(8, "-c:v libx264 -g 25 -c:a aac in.flv");
  const std::string original = ReadFile(GetPath("in.flv")).value();
  constexpr size_t kFirstTagOffset = 13;
  constexpr size_t kTagOverhead = 15;
  for (const auto& [tag_type, shift_ms] : {std::pair{8, -800}, {8, 1500}, {9, -800}, {9, 1500}}) {
    std::string file = original;
    size_t offset = kFirstTagOffset;
    while (file[offset] != tag_type || ReadWord(file, offset + 4) >> 8 < 4500)
      offset += kTagOverhead + (ReadWord(file, offset) & 0xFFFFFF);
    file.replace(offset + 4, 4, EncodeWords({ReadWord(file, offset + 4) + shift_ms * 256}));
    WriteFileAtomically(GetPath("in.flv"), file).value();
    SCOPED_TRACE(fmt::format("tag type {}, {} ms", tag_type, shift_ms));
    ExpectMarkersInSync("in.flv");
  }
}

TEST(TimestampOutliersTest, AGapOrALastingJumpIsNoOutlier) {
  for (const auto& times : {std::vector{0ms, 40ms, 1080ms, 1120ms, 2160ms},
                            std::vector{1000ms, 1040ms, 0ms, 40ms, 80ms}}) {
    std::vector<PacketTiming> packets;
    packets.reserve(times.size());
    for (const Duration time : times) packets.push_back({0, time, 40ms});
    EXPECT_THAT(CorrectOutliers(packets), IsEmpty());
  }
}

TEST(TimestampOutliersTest, AnExcursionIsCorrectedInAllTracksOrInNone) {
  for (Duration length = 1900ms; length < 2200ms; length += 10ms) {
    std::vector<PacketTiming> packets;
    for (const auto& [stream_index, interval] : {std::pair{0, 40ms}, {1, 100ms}}) {
      for (Duration time{}; time < 8s; time += interval) {
        const Duration shift = time >= 3s && time < 3s + length ? 1500ms : 0ms;
        packets.push_back({stream_index, time + shift, interval});
      }
    }
    EXPECT_NE(CorrectOutliers(packets).size(), 1) << length.count();
  }
}

TEST_F(EditedSourceTest, AChainedOggFileIsRefused) {
  RunScript("generate $V $A a.ogv; generate $V $A b.ogv; cat a.ogv b.ogv >in.ogv");
  EXPECT_THAT(BuildTitle({"in.ogv"}).error().message, HasSubstr("chained"));
}

TEST_F(EditedSourceTest, ALadderWithALaterTenBitPartIsRefused) {
  RunScript(R"(generate -f lavfi -i testsrc2=s=160x90:d=8 -c:v libx264 -g 25 a.ts
      generate $V -c:v libx264 -g 25 -pix_fmt yuv422p10le -output_ts_offset 8 b.ts
      cat a.ts b.ts >in.ts)");
  EXPECT_THAT(BuildTitle({"in.ts", "in.ts"}).error().message, HasSubstr("yuv422p10le"));
}

TEST_F(EditedSourceTest, TheSubtitlesOfAnMp4FileAreKept) {
  RunScript(
      R"(printf '1\n00:00:01,000 --> 00:00:02,000\nA\n\n2\n00:00:03,000 --> 00:00:03,500\nB\n' >text.srt
      generate $V -i text.srt -bf 0 -c:s mov_text -movflags frag_keyframe+empty_moov fragments.mp4
      generate $V -i text.srt -c:s ttml ttml.mp4)");
  for (const char* name : {"fragments.mp4", "ttml.mp4"}) {
    BuildTitle({name}).value();
    EXPECT_THAT(
        ReadFile(GetPath("title") / GetSubtitleFileName("und")).value(),
        AllOf(HasSubstr("00:01.000 --> 00:02.000\nA"), HasSubstr("00:03.000 --> 00:03.500\nB")))
        << name;
  }
}

}  // namespace
}  // namespace wavelength
