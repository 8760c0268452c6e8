#pragma once

#include "media/frame_parser.h"
#include "media/record_assembler.h"
#include "media/synthetic_frame.h"

namespace wavelength {

// After an invalid header the frame boundaries are unknown, so each later input is reported whole
// as one corrupt frame.
class SyntheticFrameParser final : public FrameParser {
 public:
  explicit SyntheticFrameParser(const FrameParserOptions& options)
      : options_(options), frame_index_(options.first_frame_index) {}

  std::optional<ParsedFrame> ParseNext(std::span<const std::byte>& input) override;
  std::optional<ParsedFrame> Finish() override;
  std::optional<int> GetCurrentRendition() const override { return rendition_; }
  Bytes DiscardPartialHeader() override;

 private:
  void ParseHeader(std::span<const std::byte>& input);
  void VerifyPayload(std::span<const std::byte>& input);
  ParsedFrame TakeFrame();

  FrameParserOptions options_;
  RecordAssembler<sizeof(SyntheticFrameHeader)> header_assembler_;
  SyntheticFrameHeader header_;
  std::optional<int> rendition_;
  uint32_t frame_index_;
  size_t received_size_ = 0;  // Of the current frame.
  bool is_corrupt_ = false;
  bool is_synchronized_ = true;
};

}  // namespace wavelength
