#pragma once

#include <filesystem>
#include <fstream>
#include <optional>
#include <vector>

#include "base/result.h"
#include "media/ts_packet.h"

namespace wavelength {

// One video access unit, or a few audio frames. The timestamps do not wrap.
struct PesPacket {
  TsTicks pts{};
  TsTicks dts{};
  std::vector<uint8_t> payload;
};

// Reads the PES packets of one PID from an MPEG-TS file, holding two at a time.
class PesReader {
 public:
  // Positions the reader on the first packet.
  static Result<PesReader> Open(const std::filesystem::path& path, uint16_t pid);

  // Absent after the last packet. The caller may modify it.
  std::optional<PesPacket>& packet() { return packet_; }
  Status Advance();

 private:
  PesReader(const std::filesystem::path& path, uint16_t pid);

  std::vector<char> file_buffer_;
  std::ifstream file_;
  uint16_t pid_;
  std::optional<PesPacket> packet_;
  std::optional<PesPacket> partial_packet_;
};

}  // namespace wavelength
