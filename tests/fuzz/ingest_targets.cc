// Subtitles, playlists and container headers that ingest parses itself.

#include <algorithm>

#include "ingest/captions.h"
#include "ingest/ebu_stl.h"
#include "ingest/playlist.h"
#include "ingest/ttml.h"
#include "ingest/visible_area.h"
#include "tests/fuzz/fuzz_target.h"

namespace wavelength {
namespace {

using namespace std::string_literals;

// Cue text must not end its block, or begin another.
void CheckCues(const SubtitleTrack& track) {
  for (const SubtitleCue& cue : track.cues) {
    WL_CHECK(cue.start < cue.end && cue.text.ends_with('\n') && !cue.text.starts_with('\n'));
    WL_CHECK(cue.text.find("\n\n") == std::string::npos &&
             cue.text.find("-->") == std::string::npos);
  }
}

bool CheckTracks(const Result<std::vector<SubtitleTrack>>& tracks) {
  if (tracks) std::ranges::for_each(*tracks, CheckCues);
  return tracks.has_value();
}

bool FuzzScc(std::string_view input) { return CheckTracks(ParseScc(input)); }

SeedInputs MakeSccSeeds() {
  return {
      "Scenarist_SCC V1.0\n\n00:00:01;00\t9420 9470 91ae c8e5 92a2 9137 97a1 942f\n"
      "00:00:02:00\t9425 94ad c1c1 94a1 94a4 1c29 1070 5858 942c\n"};
}

const FuzzRegistration kScc("scc", {FuzzScc, MakeSccSeeds});

bool FuzzTtml(std::string_view input) { return CheckTracks(ParseTtml(input)); }

SeedInputs MakeTtmlSeeds() {
  return {
      R"(<tt frameRate="25" frameRateMultiplier="1000 1001" tickRate="10"><head><style id="a" style="a" fontStyle="italic"/></head>)"
      R"(<body><div timeContainer="seq"><p begin="5f" dur="00:00:01:05">a<br/><span style="a" begin="2t">--&gt;</span></p></div></body></tt>)"};
}

const FuzzRegistration kTtml("ttml", {FuzzTtml, MakeTtmlSeeds});

bool FuzzEbuStl(std::string_view input) {
  const Result<SubtitleTrack> track = ParseEbuStl(input);
  if (track) CheckCues(*track);
  return track.has_value();
}

SeedInputs MakeEbuStlSeeds() {
  std::string contents = "850STL25.0110008";
  contents.resize(1024, '0');
  contents += "\0\1\0\xFF\0\0\0\1\0\0\0\2\0\x14\2\0\x0B\x80Gr\xC8un\x8A-->"s;
  contents.resize(1024 + 128, '\x8F');
  return {contents};
}

const FuzzRegistration kEbuStl("ebu_stl", {FuzzEbuStl, MakeEbuStlSeeds});

bool FuzzPlaylist(std::string_view input) {
  const auto playlist =
      ReadPlaylist(WriteScratchFile(input.starts_with('<') ? "a.mpd" : "a.m3u8", input));
  if (!playlist) return false;
  for (const PlaylistTrack& track : playlist->tracks) {
    for (const PlaylistSegment& segment : track.segments)
      WL_CHECK(segment.path.native().starts_with(GetScratchDirectory().native()) &&
               segment.offset >= 0_B);
  }
  return true;
}

SeedInputs MakePlaylistSeeds() {
  return {
      "#EXTM3U\n#EXT-X-MAP:URI=\"a\",BYTERANGE=\"5@0\"\n#EXTINF:1.5,\n#EXT-X-BYTERANGE:7\nb/../"
      "%41\n#EXT-X-ENDLIST\n",
      R"(<MPD mediaPresentationDuration="PT4S"><Period><AdaptationSet><SegmentTemplate media="$Number%03d$">)"
      R"(<SegmentTimeline><S t="1" d="1" r="-1"/></SegmentTimeline></SegmentTemplate><Representation/></AdaptationSet></Period></MPD>)"};
}

const FuzzRegistration kPlaylist("playlist", {FuzzPlaylist, MakePlaylistSeeds});

bool FuzzVisibleArea(std::string_view input) {
  bool has_area = false;
  for (const char* format : {"mov", "matroska", "mxf"}) {
    const auto area = ReadVisibleArea(WriteScratchFile("video", input), format, {64, 48}).value();
    WL_CHECK(!area || (std::min(area->left, area->top) >= 0 &&
                       area->left + area->size.width <= 64 && area->top + area->size.height <= 48));
    has_area |= area.has_value();
  }
  return has_area;
}

SeedInputs MakeVisibleAreaSeeds() {
  const auto make_box = [](const std::string& type, const std::string& contents) {
    return "\0\0\0"s + static_cast<char>(8 + contents.size()) + type + contents;
  };
  const std::string entry =
      std::string(24, 0) + "\0\x40\0\x30"s + std::string(50, 0) +
      make_box("clap", "\0\0\0\x20\0\0\0\1\0\0\0\x20\0\0\0\1"s + std::string(16, 0));
  std::string box = make_box("stsd", std::string(8, 0) + make_box("avc1", entry));
  for (const char* type : {"stbl", "minf", "mdia", "trak", "moov"}) box = make_box(type, box);
  return {
      box,
      "\x18\x53\x80\x67\xFF\x16\x54\xAE\x6B\x8E\xAE\x8C\xE0\x8A\xB0\x81\x40\xBA\x81\x30\x54\xBB\x81"
      "\x04",
      "\x06\x0E\x2B\x34\x02\x53"s + std::string(10, 0) +
          "\x20\x32\x02\0\4\0\0\0\x18\x32\x03\0\4\0\0\0\x40\x32\x08\0\4\0\0\0\x14\x32\x09\0\4\0\0\0\x40"s};
}

const FuzzRegistration kVisibleArea("visible_area", {FuzzVisibleArea, MakeVisibleAreaSeeds});

}  // namespace
}  // namespace wavelength
