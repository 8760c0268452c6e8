// MPEG-TS at a relay and at the leader, which repackage it as CMAF.

#include "media/cmaf/tracks.h"
#include "protocol/segments.h"
#include "tests/fuzz/fuzz_target.h"
#include "tests/media/test_segments.h"

namespace wavelength {
namespace {

std::vector<std::string> RepackageSamples(std::string_view input, size_t write_size) {
  const SegmentInterval interval{0, 0s, 1s, true};
  VideoRepackager repackager(interval, 0s);
  std::string output;
  for (size_t offset = 0; offset < input.size(); offset += write_size) {
    repackager.AppendInput(input.substr(offset, write_size));
    repackager.WriteChunk(offset + write_size >= input.size(), output);
  }
  for (const ElementaryStream& track : repackager.TakeAudio()) {
    const ElementaryStream* source = &track;
    output += FormatAudioSegment({&source, 1}, interval, 0s);
  }
  std::vector<std::string> samples;
  for (TestSample& sample : ParseFragments(output)) samples.push_back(std::move(sample.data));
  return samples;
}

bool FuzzCmaf(std::string_view input) {
  WL_CHECK(RepackageSamples(input, input.size()) ==
           RepackageSamples(input, 1 + input.size() / 7 % 1000));
  std::string excerpt;
  TsExcerptFilter{.video_packet_count = CmafTracks::kHeadVideoPacketCount}.AppendExcerpt(input,
                                                                                         excerpt);
  const Result<CmafTracks> tracks = CmafTracks::Parse({excerpt, excerpt}, 1);
  return tracks && !tracks->FormatVideoCodec().empty() &&
         !tracks->FormatVideoInitSegment().empty() && !tracks->FormatAudioInitSegment(0).empty();
}

SeedInputs MakeCmafSeeds() {
  const std::string start_code("\0\0\1", 3);
  const std::string keyframe = start_code + kTestSps + start_code + kTestPps + start_code + "e1";
  return {MakeTsPackets(kVideoPid, 0s, 80ms, keyframe) +
          MakeTsPackets(kFirstAudioPid, 0s, 0s, TestTitle().MakeAdtsFrames(0, 3)) +
          MakeTsPackets(kVideoPid, 40ms, 40ms, start_code + TestTitle::MakeSlice(1))};
}

const FuzzRegistration kCmaf("cmaf", {FuzzCmaf, MakeCmafSeeds});

bool FuzzSegmentName(std::string_view input) {
  const std::optional<SegmentName> name = SegmentName::Parse(input);
  WL_CHECK(!name || SegmentName::Parse(name->Format()).value().Format() == name->Format());
  return name.has_value();
}

SeedInputs MakeSegmentNameSeeds() { return {"17.ts", "video-0-3.m4s", "audio1-1920-17.m4s"}; }

const FuzzRegistration kSegmentName("segment_name", {FuzzSegmentName, MakeSegmentNameSeeds});

}  // namespace
}  // namespace wavelength
