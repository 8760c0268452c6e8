#include <gmock/gmock.h>

#include <cmath>

#include "media/dash_manifest.h"
#include "media/hls_playlists.h"
#include "smoothing/precompute.h"
#include "tests/media/test_segments.h"
#include "tests/smoothing/test_frames.h"

namespace wavelength {
namespace {

using testing::HasSubstr;
using testing::Not;

std::string RepackageVideo(std::string_view input, const SegmentInterval& interval,
                           size_t write_size) {
  VideoRepackager repackager(interval, /*time_offset=*/TsTicks(7));
  std::string output;
  for (size_t offset = 0; offset < input.size(); offset += write_size) {
    repackager.AppendInput(input.substr(offset, write_size));
    repackager.WriteChunk(offset + write_size >= input.size(), output);
  }
  return output;
}

// As an origin and the leader do.
std::string RepackageAudio(const TestTitle& title, uint32_t index, TsTicks time_offset) {
  const uint32_t first_index = index == 0 ? 0 : index - 1;
  TsExcerptFilter filter{.audio_index = 0};
  std::string excerpt;
  for (uint32_t source = first_index; source <= index; ++source)
    filter.AppendExcerpt(title.MakeSegment(source), excerpt);
  TsDemuxer demuxer(title.GetInterval(first_index).start_time);
  demuxer.AppendInput(excerpt);
  const ElementaryStream* source = &demuxer.audio().at(0);
  return FormatAudioSegment({&source, 1}, title.GetInterval(index), time_offset);
}

Result<CmafTracks> ParseTracks(const TestTitle& head, const TestTitle& tail) {
  return CmafTracks::Parse(
      {head.MakeSegment(0) + head.MakeSegment(1), tail.MakeSegment(2) + tail.MakeSegment(3), 2s},
      1);
}

TEST(CmafVideoTest, SamplesDoNotDependOnTheWritesAndAreSmallerThanTheirInput) {
  const TestTitle title;
  const std::string input = title.MakeSegment(2);
  const auto add_length = [](const std::string& unit) {
    return EncodeBigEndian(unit.size(), 4) + unit;
  };
  std::vector<TestSample> expected;
  for (int frame = 50; frame < 75; ++frame) {
    const std::string prefix = frame == 50 ? add_length(kTestSps) + add_length(kTestPps) : "";
    expected.push_back(
        {frame * 3600 + 7, 3600, 7200, frame == 50, prefix + add_length(title.MakeSlice(frame))});
  }
  for (const size_t write_size : {1, 187, 188, 5000, 1'000'000}) {
    const std::string output = RepackageVideo(input, title.GetInterval(2), write_size);
    EXPECT_TRUE(ParseFragments(output) == expected) << write_size;
    EXPECT_LT(output.size(), input.size());
  }
}

TEST(CmafVideoTest, TheLastFrameLastsUntilTheNextSegment) {
  const std::string output = RepackageVideo(TestTitle().MakeSegment(0), {0, 0s, 9s}, 1000);
  EXPECT_EQ(ParseFragments(output).back().duration, 9 * 90'000 - 24 * 3600);
}

TEST(CmafVideoTest, TimesContinueAcrossAWrapOfTheTimestamps) {
  const SegmentInterval interval{50'000, 30h, 30h + 1s};
  const std::string expected = RepackageVideo(TestTitle().MakeSegment(0), interval, 1000);
  EXPECT_EQ(ParseFragments(expected)[0].decode_time, TsTicks(30h).count() + 7);
  EXPECT_TRUE(RepackageVideo(TestTitle{.first_dts = -500ms}.MakeSegment(0), interval, 1000) ==
              expected);
}

TEST(CmafAudioTest, EachFrameIsInTheSegmentInWhichItStarts) {
  for (const TsTicks start_time : {TsTicks(-700ms), TsTicks(0), TsTicks(59ms)}) {
    const TestTitle title{
        .first_dts = -2500ms, .audio_start_time = start_time, .audio_frame_count = 250};
    const TsTicks offset = ParseTracks(title, title)->time_offset;
    EXPECT_EQ(offset, std::max(-start_time, TsTicks(0)));
    int frame_count = 0;
    for (uint32_t index = 0; index < title.segment_count; ++index) {
      for (const TestSample& sample : ParseFragments(RepackageAudio(title, index, offset))) {
        const TsTicks time = start_time + frame_count * kTestAudioFrameDuration;
        ASSERT_EQ(sample.data, std::to_string(frame_count++));
        EXPECT_EQ(sample.decode_time, ConvertToSamples(time + offset, 48'000));
        EXPECT_EQ(std::clamp<int64_t>(time / 1s, 0, 3), index);
      }
    }
    EXPECT_EQ(frame_count, title.audio_frame_count);
  }
}

TEST(CmafAudioTest, FramesAfterAGapKeepTheirTimes) {
  const TestTitle title;
  const std::string frames = title.MakeAdtsFrames(0, 2);
  const ElementaryStream stream{{{0s, 0s, 0}, {500ms, 500ms, frames.size()}}, frames + frames};
  const ElementaryStream* source = &stream;
  std::vector<int64_t> times;
  for (const TestSample& sample :
       ParseFragments(FormatAudioSegment({&source, 1}, title.GetInterval(0), 0s))) {
    times.push_back(sample.decode_time);
  }
  EXPECT_THAT(times, testing::ElementsAre(0, 1024, 24'000, 25'024));
}

TEST(CmafTracksTest, DescribesTheCodecs) {
  const CmafTracks tracks = ParseTracks({}, {}).value();
  EXPECT_EQ(tracks.FormatVideoCodec(), "avc3.640028");
  EXPECT_EQ(tracks.FormatAudioCodec(0), "mp4a.40.2");
  const PictureFormat& picture = tracks.picture;
  EXPECT_EQ(std::tie(picture.width, picture.height, picture.pixel_width, picture.pixel_height),
            std::make_tuple(1920, 1080, 7, 5));
  EXPECT_EQ(tracks.first_picture_time, 80ms);
  EXPECT_THAT(tracks.FormatVideoInitSegment(), HasSubstr(kTestSps));
  EXPECT_THAT(tracks.FormatAudioInitSegment(0), HasSubstr("\x05\x02\x11\x90"));
  for (size_t size = 0; size < 16; ++size) EXPECT_FALSE(ParseSps(kTestSps.substr(0, size)));
}

TEST(CmafTracksTest, RefusesAudioThatOneInitializationSegmentCannotDescribe) {
  const auto get_message = [](const TestTitle& head, const TestTitle& tail) {
    return ParseTracks(head, tail).error().message;
  };
  EXPECT_THAT(get_message({}, {.channel_configuration = 6}), HasSubstr("changes its channels"));
  EXPECT_THAT(get_message({.channel_configuration = 0}, {}), HasSubstr("program config element"));
  EXPECT_THAT(get_message({}, {.audio_frame_count = 10}), HasSubstr("no AAC frame"));
  EXPECT_FALSE(CmafTracks::Parse({}, 0));
}

TEST(CmafFileNameTest, AcceptsOnlyOneSpelling) {
  EXPECT_EQ(CmafSegmentPrefix::Parse("audio11-1920-")->track,
            (CmafTrackName{TrackKind::kAudio, 11}));
  EXPECT_EQ(CmafSegmentPrefix::Parse("video-1920-")->time_offset, TsTicks(1920));
  for (const char* text : {"", "-", "--", "video-", "video--", "video0-1-", "audio-1-",
                           "audio01-1-", "text0-1-", "video-01-", "video--1-", "video-1",
                           "video-1-2-", "video-99999999999-", "audio99999999999-1-"}) {
    EXPECT_FALSE(CmafSegmentPrefix::Parse(text)) << text;
  }
}

class CmafManifestTest : public testing::Test {
 protected:
  // The audio ends before the last segment.
  const TestTitle title_{.audio_frame_count = 180};
  const std::vector<uint64_t> words_ =
      PrecomputeLadder(std::vector{MakeConstantRateFrames(4040ms, 1_Mbps)}).value();
  const std::vector<Rendition> ladder_ = DecodeLadder(words_).value();
  const CmafTracks tracks_ = ParseTracks(title_, title_).value();
  const CmafPresentation presentation_{
      ladder_, tracks_, {{"en", "a\"\n<b>&"}}, {{"de", "Deutsch"}}};
};

TEST_F(CmafManifestTest, AudioEndsWithItsLastFrame) {
  const std::string playlist =
      ExpandMediaPlaylist(FormatCmafMediaPlaylist(presentation_, {TrackKind::kAudio, 0}, 0s, ""));
  // 91 frames start before 2 s.
  EXPECT_THAT(playlist, HasSubstr("#EXT-X-MAP:URI=\"audio0.mp4\"\n#EXTINF:1.941333,\n"
                                  "audio0-0-0.m4s\n#EXTINF:1.898667,\naudio0-0-1.m4s\n"
                                  "#EXT-X-ENDLIST\n"));
  EXPECT_THAT(ExpandMediaPlaylist(FormatCmafMediaPlaylist(presentation_, {}, 0s, "")),
              HasSubstr("#EXTINF:0.040000,\nvideo-0-2.m4s\n"));
  const std::string manifest = FormatDashManifest(presentation_, {});
  EXPECT_THAT(manifest, HasSubstr("<S t=\"7200\" r=\"1\" d=\"180000\"/>\n<S d=\"3600\"/>\n</"));
  EXPECT_THAT(manifest, HasSubstr("<S t=\"0\" d=\"96000\"/>\n<S d=\"91152\"/>\n</"));
}

TEST_F(CmafManifestTest, ALongAudioPlaylistIsCompactAndExact) {
  const auto words = PrecomputeLadder(std::vector{MakeConstantRateFrames(1000s, 1_Mbps)}).value();
  const std::vector<Rendition> ladder = DecodeLadder(words).value();
  CmafTracks tracks = tracks_;
  tracks.audio[0].last_frame_time = 59ms + 46'870 * kTestAudioFrameDuration;
  const std::string compact =
      FormatCmafMediaPlaylist({ladder, tracks}, {TrackKind::kAudio, 0}, 0s, "");
  EXPECT_LT(compact.size(), 300);
  const std::string playlist = ExpandMediaPlaylist(compact);
  int segment_count = 0;
  double time_s = 0;
  for (size_t offset = 0; (offset = playlist.find("INF:", offset + 1)) != std::string::npos;) {
    time_s += std::stod(playlist.substr(offset + 4, 10));
    const double frame_count =
        std::min(std::ceil((2 * ++segment_count - 0.059) * 46.875), 46'871.0);
    ASSERT_NEAR(time_s, frame_count / 46.875, 2e-6) << segment_count;
  }
  EXPECT_EQ(segment_count, 500);
}

TEST_F(CmafManifestTest, LabelsAndUrlsStayText) {
  const std::string manifest = FormatDashManifest(presentation_, std::vector<std::string>{"/&/"});
  EXPECT_THAT(manifest, HasSubstr("<Label>a&#34; &#60;b&#62;&#38;</Label>"));
  EXPECT_THAT(manifest, Not(HasSubstr("/&/")));
  EXPECT_THAT(FormatCmafMasterPlaylist(presentation_, std::vector<CmafVariantCopy>(1)),
              HasSubstr("NAME=\"a  <b>&\",LANGUAGE=\"en\""));
}

}  // namespace
}  // namespace wavelength
