#include "ingest/last_frame_check.h"

#include "media/ts_packet.h"
#include "tests/ingest/media_fixture.h"

namespace wavelength {
namespace {

class LastFrameCheckTest : public MediaFixture {
 protected:
  bool IsCut(const std::string& name) const { return EndsWithinFrame(GetPath(name)).value(); }

  // Writes "cut-NAME", which ends `extra_size` bytes after the start of a packet of `streams`.
  void CutFile(const std::string& name, std::string_view streams, std::string_view flag,
               int extra_size) const {
    RunScript(fmt::format(R"(offset=$(ffprobe -v error -select_streams {1} -of csv=p=0 \
        -show_entries packet=pos,flags {0} | grep '^[0-9]*,{2}' | sed -n 3p | cut -d, -f1)
        head -c $((offset + {3})) {0} >cut-{0})",
                          name, streams, flag, extra_size));
  }
};

TEST_F(LastFrameCheckTest, FindsACutPictureOfEachCodec) {
  RunScript(R"(generate $V -g 25 mpeg2.ts; generate $V -g 25 -c:v libx264 h264.ts
      generate $V -g 25 -c:v libx264 -profile:v baseline cavlc.ts
      generate $V -c:v libx265 -x265-params log-level=0:info=0:keyint=25 hevc.ts
      generate -i h264.ts -c copy raw.h264; generate -i mpeg2.ts -c copy raw.m2v)");
  for (const std::string name :
       {"mpeg2.ts", "h264.ts", "cavlc.ts", "hevc.ts", "raw.h264", "raw.m2v"}) {
    EXPECT_FALSE(IsCut(name)) << name;
    CutFile(name, "v", "K", 5 * kTsPacketSize);
    EXPECT_TRUE(IsCut("cut-" + name)) << name;
  }
}

TEST_F(LastFrameCheckTest, FindsACutAudioPacket) {
  RunScript("generate $V $A a.ts; generate $V $A -c:a ac3 a.m2ts");
  for (const auto& [name, record_size] :
       {std::pair<std::string, int>{"a.ts", 188}, {"a.m2ts", 192}}) {
    EXPECT_FALSE(IsCut(name)) << name;
    CutFile(name, "a", "K", record_size);
    EXPECT_TRUE(IsCut("cut-" + name)) << name;
  }
}

// Null packets move the records that a parse with another record size would read.
TEST_F(LastFrameCheckTest, AcceptsACompleteFileOfAnyPacketCount) {
  RunScript(R"(generate -f lavfi -i testsrc2=s=320x180:d=30 -f lavfi -i sine=r=48000:d=30 \
      -c:v libx264 -preset ultrafast -threads 1 -ac 2 -c:a aac -b:a 192k a.ts)");
  std::string file = ReadFile(GetPath("a.ts")).value();
  for (int count = 0; count < 5; ++count) {
    WriteFileAtomically(GetPath("a.ts"), file, {.sync = false}).value();
    EXPECT_FALSE(IsCut("a.ts")) << count;
    file += std::string("\x47\x1F\xFF\x10") + std::string(kTsPacketSize - kTsHeaderSize, '\xFF');
  }
}

TEST_F(LastFrameCheckTest, FindsACutBetweenThePacksOfAProgramStream) {
  RunScript(R"(generate -f lavfi -i testsrc2=s=640x360:d=2 -g 1 -q 1 a.mpg
      head -c $((2048 * 100)) a.mpg >cut.mpg)");
  EXPECT_FALSE(IsCut("a.mpg"));
  EXPECT_TRUE(IsCut("cut.mpg"));
}

TEST_F(LastFrameCheckTest, AcceptsDamageBeforeTheEndAndAStartWithinAGop) {
  RunScript(R"(generate $V $A -g 25 -c:v libx264 a.ts; tail -c +$((188 * 100 + 1)) a.ts >late.ts
      (head -c $((188 * 300)) a.ts; tail -c +$((188 * 305 + 1)) a.ts) >hole.ts)");
  EXPECT_FALSE(IsCut("late.ts"));
  EXPECT_FALSE(IsCut("hole.ts"));
}

TEST_F(LastFrameCheckTest, ExaminesALargeFileWhoseOnlyKeyframeIsItsFirst) {
  RunScript(R"(generate -f lavfi -i testsrc2=s=320x180:d=5,noise=alls=100:allf=t -c:v libx264 \
      -preset ultrafast -qp 1 -g 1000 a.ts; head -c $(($(stat -c %s a.ts) - 188 * 20)) a.ts >cut.ts)");
  ASSERT_GT(std::filesystem::file_size(GetPath("a.ts")), (9_MiB).count());
  EXPECT_FALSE(IsCut("a.ts"));
  EXPECT_TRUE(IsCut("cut.ts"));
}

// So no check of the bytes can refuse the first and accept the second.
TEST_F(LastFrameCheckTest, ACutBetweenFramesEqualsACompleteShorterFile) {
  RunScript(R"(generate $V -g 25 -bf 0 a.ts; generate $V -g 25 -bf 0 -frames:v 50 short.ts
      head -c $(stat -c %s short.ts) a.ts >cut.ts)");
  EXPECT_EQ(ReadFile(GetPath("cut.ts")).value(), ReadFile(GetPath("short.ts")).value());
  EXPECT_FALSE(IsCut("cut.ts"));
}

}  // namespace
}  // namespace wavelength
