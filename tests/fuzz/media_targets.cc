// Media bytes, and the reads that carry them from an origin.

#include <sys/socket.h>

#include <ranges>

#include "catalog/generated_catalog.h"
#include "ingest/h264_access_unit.h"
#include "ingest/ts_writer.h"
#include "media/frame_parser.h"
#include "origin/driver/media_library.h"
#include "origin/driver/relay_connection.h"
#include "tests/fuzz/fuzz_target.h"

namespace wavelength {
namespace {

const std::shared_ptr<const Title>& GetSyntheticTitle() {
  static const TitleList titles =
      GenerateTitles({.byte_scale = 1.0 / 256, .min_duration = 10s, .max_duration = 10s},
                     {.thread_count = 1})
          .value();
  return titles.front();
}

std::vector<ParsedFrame> ParseFrames(const FrameParserOptions& options, std::string_view input,
                                     size_t read_size) {
  const auto parser = MakeFrameParser(options);
  std::vector<ParsedFrame> frames;
  for (size_t offset = 0; offset < input.size(); offset += read_size) {
    auto block = std::as_bytes(std::span(input.substr(offset, read_size)));
    while (const auto frame = parser->ParseNext(block)) frames.push_back(*frame);
  }
  if (const auto frame = parser->Finish()) frames.push_back(*frame);
  return frames;
}

// The frames cover the input. Up to the first corrupt one, they do not depend on the read size.
bool CheckFrameParser(const FrameParserOptions& options, std::string_view input) {
  const std::vector<ParsedFrame> frames = ParseFrames(options, input, input.size());
  const std::vector<ParsedFrame> split_frames = ParseFrames(options, input, 1 + input.size() % 200);
  const auto valid_prefix = std::views::take_while(std::not_fn(&ParsedFrame::is_corrupt));
  WL_CHECK(std::ranges::equal(frames | valid_prefix, split_frames | valid_prefix));
  Bytes total_size;
  for (const ParsedFrame& frame : frames) total_size += frame.size;
  WL_CHECK(total_size == Bytes(std::ssize(input)));
  return std::ranges::none_of(frames, &ParsedFrame::is_corrupt);
}

bool FuzzSyntheticFrames(std::string_view input) {
  const Title& title = *GetSyntheticTitle();
  return CheckFrameParser({true, title.version(), title.frame_count(), title.duration()}, input);
}

SeedInputs MakeSyntheticFrameSeeds() {
  const Title& title = *GetSyntheticTitle();
  std::string frames(title.renditions()[0].keyframes()[1].offset.count(), '\0');
  MakeSyntheticSource(title.recipe(), title.version(), 0)
      ->Read(0_B, std::as_writable_bytes(std::span(frames)))
      .value();
  return {frames};
}

const FuzzRegistration kSyntheticFrames("synthetic_frames",
                                        {FuzzSyntheticFrames, MakeSyntheticFrameSeeds});

SeedInputs MakeTsSeeds() {
  // An SPS, a PPS and an IDR slice; a non-IDR slice; an IDR slice without parameter sets.
  const std::vector<std::vector<uint8_t>> access_units{
      {0, 0, 0, 1, 0x67, 1, 0, 0, 1, 0x68, 2, 0, 0, 1, 0x65, 3},
      {0, 0, 1, 0x41, 4},
      {0, 0, 1, 0x65, 5}};
  TsWriter writer(1, std::vector<std::string>{"eng"});
  for (int index = 0; index < std::ssize(access_units); ++index) {
    const TsTicks time = 1s + index * 40ms;
    std::vector<uint8_t> payload = access_units[index];
    payload.resize(200, 0xaa);
    writer.WriteVideo({time, time, payload}, index != 1, index == 1);
    writer.WriteAudio(0, {time, time, payload});
  }
  return {writer.TakeOutput()};
}

bool FuzzTsFrames(std::string_view input) { return CheckFrameParser({}, input); }

const FuzzRegistration kTsFrames("ts_frames", {FuzzTsFrames, MakeTsSeeds});

bool FuzzPesReader(std::string_view input) {
  Result<PesReader> reader = PesReader::Open(WriteScratchFile("input.ts", input), kVideoPid);
  if (!reader) return false;
  ParameterSetInserter inserter;
  while (std::optional<PesPacket>& packet = reader->packet()) {
    const bool was_idr = IsIdrAccessUnit(packet->payload);
    inserter.ProcessAccessUnit(packet->payload);
    WL_CHECK(IsIdrAccessUnit(packet->payload) == was_idr);
    if (!reader->Advance()) return false;
  }
  return true;
}

const FuzzRegistration kPesReader("pes_reader", {FuzzPesReader, MakeTsSeeds});

class SyntheticOriginTitles final : public OriginTitles {
 public:
  std::shared_ptr<const Title> FindTitle(uint64_t) const override { return GetSyntheticTitle(); }
  std::shared_ptr<ReplicaFile> FindFile(uint64_t, std::string_view) const override {
    return nullptr;
  }
  std::shared_ptr<ReplicaFile> DrawMediaFile() const override { return nullptr; }
  void SetRangeLoader(BackgroundReadGate::RangeLoader) override {}
  ReplicaStatistics GetStatistics() const override { return {}; }
  void SetUnreservedEgress(Rate) override {}
  void AddRoutes(HttpRouter&, RevocationCheck) override {}
};

// `input` is what a relay sends to an origin after the preamble.
bool FuzzOriginReads(std::string_view input) {
  constexpr size_t kWriteSize = 100;  // Not a multiple of the frame size.
  std::array<int, 2> descriptors{};
  WL_CHECK(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors.data()) == 0);
  const FileDescriptor relay_socket(descriptors[0]);
  TrafficMeter meter(LinkDirection::kEgress);
  RelayConnection connection(StreamSocket(FileDescriptor{descriptors[1]}), meter, 256_KiB);
  const SyntheticOriginTitles titles;
  MediaLibrary library(titles);

  std::vector<RangeRead> reads;
  for (size_t offset = 0; offset < input.size(); offset += kWriteSize) {
    WriteAll(relay_socket.get(), input.substr(offset, kWriteSize)).value();
    if (!connection.ReceiveReads(reads)) return false;
  }
  WL_CHECK(reads.size() == input.size() / sizeof(ReadRequestFrame));
  bool has_every_range = true;
  for (const RangeRead& read : reads) {
    auto source = read.size > 0_B ? library.FindSource(read, Instant()) : nullptr;
    has_every_range &= source != nullptr;
    connection.QueueReply(read, std::move(source));
  }
  WL_CHECK(connection.SendReplies());
  return has_every_range;
}

SeedInputs MakeOriginReadSeeds() {
  const std::array frames{ReadRequestFrame::Encode({1, 1, 0, 0_B, 1000_B, 1s}),
                          ReadRequestFrame::Encode({2, 1, 3, 500_B, 20_B, -1s})};
  return {std::string(reinterpret_cast<const char*>(frames.data()), sizeof frames)};
}

const FuzzRegistration kOriginReads("origin_reads", {FuzzOriginReads, MakeOriginReadSeeds});

}  // namespace
}  // namespace wavelength
