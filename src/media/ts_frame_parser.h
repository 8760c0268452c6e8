#pragma once

#include <array>

#include "media/frame_parser.h"
#include "media/record_assembler.h"
#include "media/ts_packet.h"

namespace wavelength {

// Parses MPEG-TS as ingest writes it: a keyframe starts at a PAT, and any other frame at the first
// packet of a video PES packet.
class TsFrameParser final : public FrameParser {
 public:
  explicit TsFrameParser(const FrameParserOptions& options = {})
      : first_frame_time_(options.first_frame_time),
        frame_{.index = options.first_frame_index, .decode_time = options.first_frame_time} {}

  std::optional<ParsedFrame> ParseNext(std::span<const std::byte>& input) override;
  std::optional<ParsedFrame> Finish() override;
  std::optional<int> GetCurrentRendition() const override { return rendition_; }
  std::optional<Duration> GetPendingDecodeTime() const override {
    return has_video_ ? std::optional(frame_.decode_time) : std::nullopt;
  }
  Bytes DiscardPartialHeader() override;

 private:
  void AddPacket(const TsPacket& packet);
  bool CheckContinuity(const TsPacket& packet);
  bool ParseRendition(const TsPacket& pat);
  bool ParseDecodeTime(const TsPacket& packet);
  ParsedFrame TakeFrame();

  Duration first_frame_time_;
  RecordAssembler<kTsPacketSize> packet_assembler_;
  std::array<std::optional<uint8_t>, kFirstAudioPid + kMaxAudioTrackCount> counters_;  // By PID.
  std::optional<TsTicks> first_dts_;
  TsTicks last_dts_{};
  std::optional<int> rendition_;
  ParsedFrame frame_;
  bool has_video_ = false;  // The video PES packet of frame_ has started.
};

}  // namespace wavelength
