#include "media/synthetic_frame_parser.h"

#include <cstring>
#include <utility>

namespace wavelength {

std::optional<ParsedFrame> SyntheticFrameParser::ParseNext(std::span<const std::byte>& input) {
  if (input.empty()) return std::nullopt;
  if (is_synchronized_ && received_size_ < sizeof(header_)) {
    ParseHeader(input);
    if (received_size_ < sizeof(header_)) return std::nullopt;
  }
  if (!is_synchronized_) {
    received_size_ += std::exchange(input, {}).size();
    return Finish();
  }
  VerifyPayload(input);
  if (received_size_ < header_.size) return std::nullopt;
  return TakeFrame();
}

std::optional<ParsedFrame> SyntheticFrameParser::Finish() {
  if (received_size_ == 0) return std::nullopt;
  is_corrupt_ = true;
  return TakeFrame();
}

Bytes SyntheticFrameParser::DiscardPartialHeader() {
  if (received_size_ >= sizeof(header_)) return 0_B;
  header_assembler_ = {};
  return Bytes(std::exchange(received_size_, 0));
}

void SyntheticFrameParser::ParseHeader(std::span<const std::byte>& input) {
  const std::byte* record = header_assembler_.TakeRecord(input);
  received_size_ = record ? sizeof(header_) : header_assembler_.pending_size();
  if (!record) return;
  std::memcpy(&header_, record, sizeof(header_));
  is_synchronized_ = header_.check_value == ComputeCheckValue(options_.title_version, header_) &&
                     header_.size >= sizeof(header_) && header_.frame_index < options_.frame_count;
  if (!is_synchronized_) return;
  frame_index_ = header_.frame_index;
  rendition_ = header_.rendition;
}

void SyntheticFrameParser::VerifyPayload(std::span<const std::byte>& input) {
  while (!input.empty() && received_size_ < header_.size) {
    const std::span<const std::byte> expected =
        GetSyntheticPayload(header_.check_value, received_size_ - sizeof(header_),
                            std::min(input.size(), header_.size - received_size_));
    is_corrupt_ |= std::memcmp(input.data(), expected.data(), expected.size()) != 0;
    input = input.subspan(expected.size());
    received_size_ += expected.size();
  }
}

ParsedFrame SyntheticFrameParser::TakeFrame() {
  const uint32_t index = frame_index_++;
  return {.index = index,
          .rendition = rendition_.value_or(0),
          .size = Bytes(std::exchange(received_size_, 0)),
          .decode_time = GetSyntheticDecodeTime(index, std::max(options_.frame_count, 1U),
                                                options_.title_duration),
          .is_keyframe = (header_.flags & SyntheticFrameHeader::kKeyframeFlag) != 0,
          .is_corrupt = std::exchange(is_corrupt_, false)};
}

}  // namespace wavelength
