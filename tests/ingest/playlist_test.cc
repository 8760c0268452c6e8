#include "ingest/playlist.h"

#include "ingest/segment_check.h"
#include "tests/ingest/audio_fixture.h"

namespace wavelength {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class PlaylistTest : public AudioFixture {
 protected:
  // Packages two renditions of 2 s, English at 400 Hz and French at 800 Hz.
  void GeneratePackage(std::string_view options) const {
    RunScript(
        fmt::format(R"(generate $V -f lavfi -i sine=400:r=48000 -f lavfi -i sine=800:r=48000 -t 2 \
        -map 0 -map 0 -map 1 -map 2 -c:v libx264 -c:a aac -g 25 -s:v:1 64x36 {})",
                    options));
  }

  void ExpectCompleteTitle(std::string_view name, const char* first_language,
                           const char* second_language) {
    SCOPED_TRACE(name);
    const auto title = BuildTitle({name}).value();
    EXPECT_EQ(title->rendition_count(), 2);
    EXPECT_EQ(title->frame_count(), 50);
    EXPECT_THAT(title->metadata().audio_languages, ElementsAre(first_language, second_language));
    EXPECT_NEAR(std::stod(ProbeValues("a:0", "packet=pts_time")[0]),
                std::stod(ProbeValues("v", "packet=pts_time")[0]), 0.025);
    EXPECT_THAT(warnings_, IsEmpty());
  }

  // The names and ranges of each track's segments; or the error.
  std::string DescribePlaylist(const std::string& name, std::string_view contents) const {
    WriteFileAtomically(GetPath(name), contents, {.sync = false}).value();
    const Result<Playlist> playlist = ReadPlaylist(GetPath(name));
    if (!playlist) return playlist.error().message;
    std::string text;
    for (const PlaylistTrack& track : playlist->tracks) {
      text += fmt::format("[{}]", AudioTrackTag{track.language, track.role}.Format());
      for (const auto& [path, offset, size, follows_discontinuity] : track.segments) {
        text += ' ' + path.lexically_relative(GetPath("")).string();
        if (size) text += fmt::format("({}@{})", size->count(), offset.count());
      }
    }
    return text;
  }
};

TEST_F(PlaylistTest, ImportsHlsWithItsAudioAndSubtitles) {
  GeneratePackage(
      R"(-f hls -hls_time 1 -hls_playlist_type vod -master_pl_name master.m3u8 -var_stream_map \
      'v:0,agroup:a v:1,agroup:a a:0,agroup:a,language:eng a:1,agroup:a,language:fr,default:yes' track%v.m3u8
      echo '#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID="s",LANGUAGE="de",URI="de.m3u8"' >> master.m3u8
      printf '#EXTM3U\n#EXTINF:1,\n1.vtt\n#EXTINF:1,\n2.vtt\n#EXT-X-ENDLIST\n' > de.m3u8
      printf 'WEBVTT\nX-TIMESTAMP-MAP=MPEGTS:133200,LOCAL:00:00:10.000\n\n00:10.500 --> 00:11.500\nA\n' | tee 1.vtt > 2.vtt)");
  ExpectCompleteTitle("master.m3u8", "fra", "eng");
  EXPECT_THAT(MeasureFrequencies(0), ElementsAre(8));
  EXPECT_EQ(ReadFile(GetPath("title/de.vtt")).value(), "WEBVTT\n\n00:00.500 --> 00:01.500\nA\n");
  RunScript("sed -i s/EXTINF:1/EXTINF:9/ track0.m3u8");
  EXPECT_THAT(BuildTitle({"master.m3u8"}).error().message, HasSubstr("the playlist states 18.0 s"));
  RunScript("rm track21.ts track31.ts");
  EXPECT_THAT(BuildTitle({"master.m3u8"}).error().message, HasSubstr("track31.ts: No such file"));
}

TEST_F(PlaylistTest, RefusesATruncatedSegmentBeforeTheLast) {
  GeneratePackage(R"(-f hls -hls_time 1 -hls_playlist_type vod -var_stream_map \
      'v:0,a:0 v:1,a:1' track%v.m3u8
      truncate -s 1000 track00.ts)");
  const auto title = BuildTitle({"track0.m3u8"});
  ASSERT_FALSE(title);
  EXPECT_THAT(title.error().message, HasSubstr("track00.ts: the file is truncated"));
}

TEST_F(PlaylistTest, RefusesASegmentThatIsCutBetweenTwoPackets) {
  // The first packager continues the continuity counters, and the second restarts them.
  for (const char* packager : {"-f hls -hls_time 1 -hls_playlist_type vod index.m3u8",
                               "-f segment -segment_time 1 -segment_list index.m3u8 index%d.ts"}) {
    RunScript(fmt::format("generate $V $A -c:v libx264 -g 25 -c:a aac {}", packager));
    EXPECT_EQ(BuildTitle({"index.m3u8"}).value()->frame_count(), 100) << packager;
    const PlaylistTrack track = ReadPlaylist(GetPath("index.m3u8"))->tracks.at(0);
    const std::string segment = ReadFile(GetPath("index1.ts")).value();
    for (const size_t lost_count : {1, 2, 16, 32, 50}) {
      WriteFileAtomically(GetPath("index1.ts"),
                          segment.substr(0, segment.size() - lost_count * kTsPacketSize),
                          {.sync = false})
          .value();
      const Status status = CheckTsSegments(track);
      ASSERT_FALSE(status) << packager << ' ' << lost_count;
      EXPECT_THAT(status.error().message, HasSubstr("index1.ts is truncated"));
    }
    EXPECT_THAT(BuildTitle({"index.m3u8"}).error().message, HasSubstr("index1.ts is truncated"));
  }
}

TEST_F(PlaylistTest, APackageInADirectoryIsOneTitle) {
  RunScript(R"(mkdir -p dawn/{avc,hevc} locked cmaf
      touch film.ts dawn/{trailer.mp4,avc/1.ts,hevc/1.ts} locked/1.ts
      printf '#EXTM3U\n#EXTINF:1,\nfilm.ts\n' > favorites.m3u8
      printf '#EXTM3U\n#EXTINF:1,\n1.ts\n#EXT-X-ENDLIST\n' | tee dawn/{avc,hevc}/index.m3u8
      printf '#EXTM3U\n#EXT-X-KEY:METHOD=AES-128\n1.ts\n' > locked/index.m3u8
      printf '#EXTM3U\n#EXT-X-STREAM-INF:CODECS="%s"\n%s/index.m3u8\n' avc1 avc hvc1 hevc | sed '4d' > dawn/master.m3u8
      generate $V $A -t 1 -f dash -single_file 1 -hls_playlist 1 cmaf/film.mpd)");
  const IngestJobList list = ListIngestJobs({.paths = {GetPath("")}}).value();
  std::vector<std::string> files;
  files.reserve(list.jobs.size());
  for (const IngestJob& job : list.jobs)
    files.push_back(job.files.at(0).lexically_relative(GetPath("")));
  EXPECT_THAT(files,
              ElementsAre("dawn/trailer.mp4", "film.ts", "dawn/master.m3u8", "locked/index.m3u8"));
  EXPECT_THAT(list.warnings, ElementsAre(HasSubstr("film.mpd, whose title ID is also that of")));
  EXPECT_THAT(ListIngestJobs({.paths = {GetPath("cmaf")}})->jobs, testing::SizeIs(1));
}

TEST_F(PlaylistTest, ImportsCmafThroughEitherPlaylist) {
  GeneratePackage(
      R"(-metadata:s:a:0 language=eng -metadata:s:a:1 language=fra -f dash -seg_duration 1 \
      -adaptation_sets 'id=0,streams=v id=1,streams=2 id=2,streams=3' -hls_playlist 1 manifest.mpd)");
  ExpectCompleteTitle("manifest.mpd", "eng", "fra");
  ExpectCompleteTitle("master.m3u8", "und", "und");  // FFmpeg writes no languages there.
}

TEST_F(PlaylistTest, ListsTheSegmentsOfHls) {
  const auto describe = [&](const std::string& lines) {
    return DescribePlaylist("media.m3u8", "\xEF\xBB\xBF#EXTM3U\r\n" + lines + "\r\n#EXT-X-ENDLIST");
  };
  EXPECT_EQ(
      describe("#EXT-X-MAP:URI=\"a,b\",BYTERANGE=\"5@0\"\n#EXT-X-BYTERANGE:7\na,b\nc/d%20e?key=1"),
      "[] a,b(5@0) a,b(7@5) c/d e");
  for (const char* reference :
       {"../a.ts", "/etc/a.ts", "https://example.com/a.ts", "c/%2E%2E/%2E%2E/a.ts"})
    EXPECT_THAT(describe(reference), HasSubstr("is not a relative path within")) << reference;
  EXPECT_THAT(describe("#EXT-X-KEY:METHOD=AES-128"),
              HasSubstr("line 2: the segments are encrypted"));
  EXPECT_THAT(DescribePlaylist("live.m3u8", "#EXTM3U\na.ts\n"), HasSubstr("live or truncated"));

  RunScript(
      R"(for name in avc low high ad; do printf "#EXTM3U\n$name.ts\n#EXT-X-ENDLIST\n" > $name.m3u8; done)");
  EXPECT_EQ(DescribePlaylist("master.m3u8", R"(#EXTM3U
      #EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="low",LANGUAGE="en",URI="low.m3u8"
      #EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="high",LANGUAGE="en",CHARACTERISTICS="public.accessibility.describes-video",URI="ad.m3u8"
      #EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="high",LANGUAGE="en",DEFAULT=YES,URI="high.m3u8"
      #EXT-X-STREAM-INF:BANDWIDTH=900,CODECS="avc1.64001f,mp4a.40.2",AUDIO="low"
      avc.m3u8
      #EXT-X-STREAM-INF:BANDWIDTH=1000,CODECS="avc1.64001f,mp4a.40.2",AUDIO="high"
      avc.m3u8
      #EXT-X-STREAM-INF:BANDWIDTH=2000,CODECS="hvc1.1.6,mp4a.40.2",AUDIO="low"
      hevc.m3u8)"),
            "[en] high.ts[en-x-ad] ad.ts[] avc.ts");
}

TEST_F(PlaylistTest, ListsTheSegmentsOfDash) {
  const auto describe = [&](std::string_view content) {
    return DescribePlaylist(
        "manifest.mpd",
        fmt::format(R"(<MPD mediaPresentationDuration="PT0H0M4.0S"><BaseURL>b/</BaseURL>
        <Period><AdaptationSet mimeType="video/mp4">{}</AdaptationSet></Period></MPD>)",
                    content));
  };
  EXPECT_EQ(
      describe(
          R"(<SegmentTemplate timescale="10" initialization="$RepresentationID$/i" media="$Time$">
      <SegmentTimeline><S t="5" d="10" r="1"/><S d="8" r="-1"/></SegmentTimeline></SegmentTemplate><Representation id="v"/>)"),
      "[] b/v/i b/5 b/15 b/25 b/33");
  EXPECT_EQ(
      describe(
          R"(<SegmentTemplate duration="3" startNumber="0" media="$Number%03d$"/><Representation/>)"),
      "[] b/000 b/001");
  EXPECT_EQ(
      describe(R"(<Representation><BaseURL>v</BaseURL><SegmentList><Initialization range="0-4"/>
      <SegmentURL mediaRange="5-6"/><SegmentURL media="w"/></SegmentList></Representation></AdaptationSet>
      <AdaptationSet contentType="audio" lang="de"><Representation bandwidth="9"><BaseURL>low</BaseURL></Representation>
      <Representation bandwidth="10"><BaseURL>high</BaseURL></Representation>)"),
      "[] b/v(5@0) b/v(2@5) b/w[de] b/high");
  EXPECT_THAT(describe("<ContentProtection/><Representation/>"), HasSubstr("encrypted"));
  EXPECT_THAT(describe("<Representation><BaseURL>../../v</BaseURL></Representation>"),
              HasSubstr("not a relative path"));
  EXPECT_THAT(
      describe(R"(<SegmentTemplate duration="1" timescale="1000000" media="a"/><Representation/>)"),
      HasSubstr("the limit"));
}

TEST_F(PlaylistTest, ATitleIsNamedAfterTheDirectoryOfAGenericPlaylist) {
  RunScript("mkdir -p dawn/hls; touch dawn/hls/master.m3u8 dusk.mpd high.mp4 text.fr.vtt");
  const auto jobs =
      ListIngestJobs({.paths = {GetPath("dawn/hls/master.m3u8"), GetPath("dusk.mpd")}})->jobs;
  EXPECT_EQ(jobs.at(0).title_id, "dawn");
  EXPECT_EQ(jobs.at(0).GetName(), "dawn");
  EXPECT_EQ(jobs.at(1).title_id, "dusk");
  const IngestJob job =
      ListIngestJobs({{GetPath("high.mp4"), GetPath("text.fr.vtt")}, true})->jobs.at(0);
  EXPECT_THAT(job.files, ElementsAre(GetPath("high.mp4")));
  EXPECT_EQ(job.subtitle_files.at(0).language, "fr");
}

}  // namespace
}  // namespace wavelength
