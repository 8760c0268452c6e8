#include "ingest/h264_access_unit.h"
#include "tests/ingest/media_fixture.h"
#include "tests/media/mutation.h"

namespace wavelength {
namespace {

using testing::Contains;
using testing::Field;
using testing::HasSubstr;

class TsPackagerTest : public MediaFixture {
 protected:
  // Writes spliced.ts, which moves to the next rendition at every keyframe, and returns its frames.
  std::vector<ParsedFrame> SpliceAtEveryKeyframe(int rendition_count) {
    std::string spliced;
    std::vector<ParsedFrame> spliced_frames;
    const size_t frame_count = ParseFrames(ReadRendition(0)).size();
    for (int gop_index = 0; spliced_frames.size() < frame_count; ++gop_index) {
      const std::string data = ReadRendition(gop_index % rendition_count);
      const size_t first_index = spliced_frames.size();
      size_t offset = 0;
      for (const ParsedFrame& frame : ParseFrames(data)) {
        if (frame.index > first_index && frame.is_keyframe) break;
        if (frame.index >= first_index) {
          spliced += data.substr(offset, frame.size.count());
          spliced_frames.push_back(frame);
        }
        offset += frame.size.count();
      }
    }
    WriteFileAtomically(GetPath("spliced.ts"), spliced, {.sync = false}).value();
    EXPECT_EQ(ParseFrames(spliced, 61), spliced_frames);
    return spliced_frames;
  }

  void ExpectValidSplices(const Title& title, int expected_keyframe_count) {
    const std::vector<ParsedFrame> frames = SpliceAtEveryKeyframe(title.rendition_count());
    EXPECT_THAT(frames, Contains(Field(&ParsedFrame::is_corrupt, true)).Times(0));
    EXPECT_THAT(frames,
                Contains(Field(&ParsedFrame::is_keyframe, true)).Times(expected_keyframe_count));
    EXPECT_THAT(frames, Contains(Field(&ParsedFrame::rendition, 1)));
    EXPECT_EQ(
        RunScript("exec 2>&1; ffmpeg -v warning -xerror -i spliced.ts -f framemd5 - | grep -c ^0,"),
        fmt::format("{}\n", title.frame_count()));
    EXPECT_EQ(HashDecodedStream("spliced.ts", 'a'), HashDecodedStream("title/rendition-0.ts", 'a'));
  }

  std::string HashDecodedStream(std::string_view name, char type) {
    return RunScript(
        fmt::format("generate -i {} -map 0:{} -fps_mode passthrough -f md5 -", name, type));
  }
};

TEST_F(TsPackagerTest, SplicesLadderEncodedFromOpenGop) {
  RunScript(
      "generate ${V/d=4/d=9} ${A/d=4/d=9} -x264-params open-gop=1:bframes=3:keyint=24 in.mp4");
  ExpectValidSplices(*BuildTitle({"in.mp4"}).value(), 5);
  EXPECT_GT(ReadRendition(0).size(), ReadRendition(3).size());
}

TEST_F(TsPackagerTest, CopiesLadderWithDifferentSizesAndReordering) {
  RunScript(
      "generate $V $A -g 25 -sc_threshold 0 -bf 3 high.mkv "
      "-an -c:v libx264 -g 25 -sc_threshold 0 -profile:v baseline -s 80x44 low.ts");
  ExpectValidSplices(*BuildTitle({"low.ts", "high.mkv"}).value(), 4);
  EXPECT_EQ(HashDecodedStream("title/rendition-0.ts", 'v'), HashDecodedStream("high.mkv", 'v'));
}

TEST_F(TsPackagerTest, DoesNotSwitchAtRecoveryPointsOfCopiedOpenGop) {
  RunScript(
      "generate $V -x264-params open-gop=1:bframes=3:b-adapt=0:keyint=24 a.mp4; cp a.mp4 b.mp4");
  BuildTitle({"a.mp4", "b.mp4"}).value();
  EXPECT_THAT(ParseFrames(ReadRendition(1)),
              Contains(Field(&ParsedFrame::is_keyframe, true)).Times(1));
}

TEST_F(TsPackagerTest, RefusesUnalignedLadders) {
  RunScript("generate $V -g 25 a.mp4 -g 30 b.mp4 -g 25 -t 3 c.mp4 d.mpg");
  EXPECT_THAT(BuildTitle({"a.mp4", "b.mp4"}).error().message, HasSubstr("share only 1"));
  EXPECT_THAT(BuildTitle({"a.mp4", "c.mp4"}).error().message, HasSubstr("after 75 frames"));
  EXPECT_THAT(BuildTitle({"a.mp4", "d.mpg"}).error().message, HasSubstr("mpeg1video"));
}

TEST_F(TsPackagerTest, ParserReportsLostPacketAndTruncation) {
  RunScript("generate_base");
  BuildTitle({"base.mp4"}).value();
  std::string data = ReadRendition(0);
  data.erase(4 * kTsPacketSize, kTsPacketSize);
  data.pop_back();
  const std::vector<ParsedFrame> frames = ParseFrames(data);
  EXPECT_TRUE(frames.front().is_corrupt && frames.back().is_corrupt);
  EXPECT_THAT(frames, Contains(Field(&ParsedFrame::is_corrupt, true)).Times(2));
}

TEST_F(TsPackagerTest, ParserAccountsForEveryByteOfMutatedInput) {
  RunScript("generate $V $A -t 0.2 -s 16x16 in.mp4");
  BuildTitle({"in.mp4"}).value();
  const std::string data = ReadRendition(0);
  for (uint64_t seed = 0; seed < 5000; ++seed) {
    const std::string mutant = MutateBytes(data, seed);
    Bytes total_size;
    for (const ParsedFrame& frame : ParseFrames(mutant)) total_size += frame.size;
    ASSERT_EQ(total_size.count(), std::ssize(mutant)) << seed;
  }
}

TEST(ParameterSetInserterTest, RepeatsParameterSetsAfterDelimiterOfIdr) {
  ParameterSetInserter inserter;
  std::vector<uint8_t> first{0, 0, 1, 0x67, 7, 0, 0, 1, 0x68, 8, 0, 0, 1, 0x65, 5};
  std::vector<uint8_t> second{0, 0, 1, 9, 9, 0, 0, 1, 0x65, 6};
  inserter.ProcessAccessUnit(first);
  inserter.ProcessAccessUnit(second);
  EXPECT_EQ(first.size(), 15);
  EXPECT_THAT(second, testing::ElementsAre(0, 0, 1, 9, 9, 0, 0, 0, 1, 0x67, 7, 0, 0, 0, 1, 0x68, 8,
                                           0, 0, 1, 0x65, 6));
}

}  // namespace
}  // namespace wavelength
