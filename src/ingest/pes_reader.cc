#include "ingest/pes_reader.h"

#include <array>

namespace wavelength {

PesReader::PesReader(const std::filesystem::path& path, uint16_t pid)
    : file_buffer_((256_KiB).count()), pid_(pid) {
  file_.rdbuf()->pubsetbuf(file_buffer_.data(), std::ssize(file_buffer_));
  file_.open(path, std::ios::binary);
}

Result<PesReader> PesReader::Open(const std::filesystem::path& path, uint16_t pid) {
  PesReader reader(path, pid);
  if (!reader.file_) return MakeSystemError("open " + path.string());
  WL_RETURN_IF_ERROR(reader.Advance());
  return reader;
}

Status PesReader::Advance() {
  packet_.reset();
  std::array<uint8_t, kTsPacketSize> bytes{};
  while (!packet_ && file_.read(reinterpret_cast<char*>(bytes.data()), bytes.size())) {
    std::optional<TsPacket> ts_packet = ParseTsPacket(bytes);
    if (!ts_packet) return MakeError(ErrorCode::kDataLoss, "invalid MPEG-TS packet");
    if (ts_packet->pid != pid_) continue;
    if (ts_packet->is_unit_start) {
      const std::optional<PesHeader> header = ParsePesHeader(ts_packet->payload);
      if (!header)
        return MakeError(ErrorCode::kDataLoss, "a frame of PID {} has no timestamp", pid_);
      const TsTicks dts =
          UnwrapTimestamp(header->dts, partial_packet_ ? partial_packet_->dts : TsTicks());
      packet_ = std::exchange(partial_packet_, PesPacket{UnwrapTimestamp(header->pts, dts), dts});
      ts_packet->payload = ts_packet->payload.subspan(header->size);
    }
    if (!partial_packet_) continue;
    std::vector<uint8_t>& payload = partial_packet_->payload;
    payload.insert(payload.end(), ts_packet->payload.begin(), ts_packet->payload.end());
  }
  if (file_.bad()) return MakeSystemError("read MPEG-TS file");
  if (!packet_) packet_ = std::exchange(partial_packet_, std::nullopt);
  return {};
}

}  // namespace wavelength
