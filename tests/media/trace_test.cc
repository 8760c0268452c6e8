#include "media/trace.h"

#include <gmock/gmock.h>

#include "tests/media/mutation.h"

namespace wavelength {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

TEST(TraceTest, ReadsEveryLayoutIdenticallyAndSurvivesMutations) {
  const FrameIndex expected{{0ms, 40ms, 80ms}, {900, 300, 100}, {0}, 120ms};
  for (
      const char* text : {
          "time_s,size_bytes,keyframe\n0.0,900,1\n0.04,300,0\n0.08,100,0\n",
          "My "
          "trace\r\nKeyframe;Time_s;Size_bytes\r\nTRUE;10;900\r\nFALSE;10,04;300\r\nno;10,08;100",
          "Frame No.\tFrametype\tTime[ms]\tLength [byte]\t}\n-----\n"
          "1\t\tI\t\t0\t\t900\n2\t\tP\t\t80\t\t300\n3\t\tB\t\t40\t\t100\n",
          "# Frame   Time [ms]  Type   Size [Bit]   PSNR-Y [dB]  VQM (if exists)\r\n"
          "0\t0.0\tIDR\t7200\t53.1\r\n2\t80.0\tP\t2400\t51.8\r\n1\t40.0\tB\t800\t50.5\r\n",
          "packet,0.000000,N/A,900,K_\npacket,0.080000,0.000000,300,__,side_data,\n\n"
          "packet,0.040000,0.040000,100,__\n",
          "-0.040000,900,K_\n0.000000,300,__\n0.040000,100,__\n",
          "frame,1,0.000000,900,I\nframe,0,0.040000,300,P\nframe,0,0.080000,100,P\n",
          "packet,video,0,0,0.0,0,0.0,40,0.04,900,1,K_\npacket,audio,1,0,0.0,0,0.0,21,0.02,7,2,K_\n"
          "packet,video,0,4,0.04,4,0.04,4,0.04,300,3,__\npacket,video,0,8,0.08,8,0.08,4,0.04,100,4,"
          "__",
          "packet|pts_time=0|size=900|flags=K_\npacket|pts_time=0.08|size=300|flags=__\n"
          "packet|pts_time=0.04|size=100|flags=__\nformat|size=5000\n",
          "[PACKET]\ndts_time=0\nsize=900\nflags=K_\n[/PACKET]\n[PACKET]\ndts_time=0.04\nsize=300\n"
          "flags=__\n[/PACKET]\n[PACKET]\ndts_time=0.08\nsize=100\nflags=__\n[/PACKET]\n",
          R"({"packets": [{"size": "900", "flags": "K_"},
               {"dts_time": "0.00", "size": "300", "flags": "__"},
               {"dts_time": "0.04", "size": "100", "flags": "__"}]})",
      }) {
    const Result<ImportedTrace> trace = ParseTrace(text);
    ASSERT_TRUE(trace) << text << trace.error().message;
    EXPECT_EQ(trace->frames, expected) << text;
    EXPECT_THAT(trace->warnings, testing::IsEmpty()) << text;
    for (uint64_t seed = 0; seed < 300; ++seed) {
      const Result<ImportedTrace> mutant = ParseTrace(MutateBytes(text, seed));
      EXPECT_TRUE(mutant ? ValidateFrameIndex(mutant->frames).has_value()
                         : !mutant.error().message.empty());
    }
  }
}

TEST(TraceTest, StatesAssumptionsAboutBareSizes) {
  EXPECT_THAT(ParseTrace("5\n6\n7\n")->warnings,
              ElementsAre(HasSubstr("25 frames"), HasSubstr("keyframe")));
  const FrameIndex expected{{0s, 1s, 2s}, {5, 6, 7}, {0, 2}, 3s};
  EXPECT_EQ(ParseTrace("5\n6\n7\n", {.frame_rate = 1})->frames, expected);
}

TEST(TraceTest, NamesCauseOfError) {
  const auto get_error = [](const std::string& rows) {
    return ParseTrace("time_s,size_bytes,keyframe\n" + rows).error().message;
  };
  EXPECT_THAT(get_error(""), HasSubstr("no video frames"));
  EXPECT_THAT(get_error("0,-5,1\n"), HasSubstr(R"(line 2, column "size_bytes": "-5")"));
  EXPECT_THAT(get_error("1,5,1\n0.5,5,0\n"), HasSubstr(R"(line 3, column "time_s": "0.5")"));
  EXPECT_THAT(get_error("0,5,maybe\n"), HasSubstr(R"(column "keyframe": "maybe")"));
  EXPECT_THAT(ParseTrace("5\n6\nseven\n").error().message, HasSubstr("line 3: \"seven\""));
  EXPECT_THAT(ParseTrace("0.0,900,1\n").error().message, HasSubstr("add a header"));
}

}  // namespace
}  // namespace wavelength
