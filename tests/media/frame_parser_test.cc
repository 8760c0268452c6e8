#include "media/frame_parser.h"

#include <gtest/gtest.h>

#include <array>

#include "media/synthetic_frame.h"
#include "media/ts_packet.h"

namespace wavelength {
namespace {

// Parses the first `size` bytes of `record`.
template <typename Record>
std::optional<ParsedFrame> ParsePrefix(FrameParser& parser, const Record& record,
                                       size_t size = sizeof(Record)) {
  std::span<const std::byte> input = std::as_bytes(std::span(&record, 1)).first(size);
  return parser.ParseNext(input);
}

SyntheticFrameHeader MakeHeader(uint16_t rendition, uint32_t frame_size) {
  SyntheticFrameHeader header{.size = frame_size, .rendition = rendition};
  header.check_value = ComputeCheckValue(/*title_version=*/0, header);
  return header;
}

std::array<uint8_t, kTsPacketSize> MakePat(uint8_t transport_stream_id) {
  return {kTsSyncByte, 0x40, 0x00, 0x10, 0, 0, 0, 0, 0, transport_stream_id};
}

TEST(FrameParserTest, PartialSyntheticHeaderIsReplacedByThatOfAnotherRendition) {
  constexpr size_t kHeaderSize = sizeof(SyntheticFrameHeader);
  for (size_t size = 0; size < kHeaderSize; ++size) {
    const auto parser = MakeFrameParser({.is_synthetic = true, .frame_count = 1});
    ParsePrefix(*parser, MakeHeader(0, 1000), size);
    EXPECT_EQ(parser->DiscardPartialHeader(), Bytes(size));
    const ParsedFrame expected{.rendition = 1, .size = kSyntheticHeaderSize};
    EXPECT_EQ(ParsePrefix(*parser, MakeHeader(1, kHeaderSize)), expected);
  }
}

TEST(FrameParserTest, CompleteSyntheticHeaderIsKept) {
  const auto parser = MakeFrameParser({.is_synthetic = true, .frame_count = 1});
  ParsePrefix(*parser, MakeHeader(1, 1000));
  EXPECT_EQ(parser->DiscardPartialHeader(), 0_B);
  EXPECT_EQ(parser->GetCurrentRendition(), 1);
}

TEST(FrameParserTest, PartialPatIsReplacedByThatOfAnotherRendition) {
  for (size_t size = 0; size < kTsPacketSize; ++size) {
    const auto parser = MakeFrameParser({});
    ParsePrefix(*parser, MakePat(1), size);
    EXPECT_EQ(parser->DiscardPartialHeader(), Bytes(size));
    ParsePrefix(*parser, MakePat(2));
    EXPECT_EQ(parser->GetCurrentRendition(), 1);
  }
}

TEST(FrameParserTest, PartialVideoPacketIsKept) {
  const auto parser = MakeFrameParser({});
  ParsePrefix(*parser, std::array<uint8_t, 3>{kTsSyncByte, kVideoPid >> 8, kVideoPid & 0xFF});
  EXPECT_EQ(parser->DiscardPartialHeader(), 0_B);
}

}  // namespace
}  // namespace wavelength
