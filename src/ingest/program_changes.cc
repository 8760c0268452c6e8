#include "ingest/program_changes.h"

#include <algorithm>
#include <array>
#include <boost/crc.hpp>
#include <fstream>
#include <map>
#include <ranges>

#include "media/ts_packet.h"

namespace wavelength {
namespace {

constexpr uint8_t kPmtTableId = 2;
constexpr size_t kSectionHeaderSize = 3;
constexpr size_t kPmtHeaderSize = 12;
constexpr size_t kStreamHeaderSize = 5;
constexpr size_t kCrcSize = 4;

TsRecordLayout DetectRecordLayout(std::ifstream& file) {
  std::array<char, 4096> start{};
  file.read(start.data(), start.size());
  file.clear();
  file.seekg(0);
  return std::ranges::max(kTsRecordLayouts, {}, [&](const TsRecordLayout& layout) {
    return std::ranges::count_if(std::views::iota(0U, 16U), [&](size_t index) {
      return start[index * layout.size + layout.packet_offset] == kTsSyncByte;
    });
  });
}

int ReadField(std::span<const uint8_t> bytes, size_t offset, int bit_count) {
  return (bytes[offset] << 8 | bytes[offset + 1]) & ((1 << bit_count) - 1);
}

// Assembles the program map sections of one PID.
struct SectionAssembler {
  // Returns the intact section that `packet` completes, without its CRC; otherwise nothing.
  std::vector<uint8_t> AddPacket(const TsPacket& packet, Bytes offset) {
    std::span<const uint8_t> payload = packet.payload;
    if (packet.is_unit_start) {
      bytes.clear();
      start_offset = offset;
      if (payload.empty() || payload[0] + 1U >= payload.size()) return {};
      payload = payload.subspan(payload[0] + 1);
      if (payload[0] != kPmtTableId) return {};
    } else if (bytes.empty()) {
      return {};
    }
    bytes.insert(bytes.end(), payload.begin(), payload.end());
    if (bytes.size() < kPmtHeaderSize) return {};
    const size_t size = kSectionHeaderSize + ReadField(bytes, 1, 12);
    if (bytes.size() < size) return {};
    std::vector<uint8_t> section = std::exchange(bytes, {});
    if (size < kPmtHeaderSize + kCrcSize ||
        boost::crc<32, 0x04C11DB7, 0xFFFFFFFF, 0, false, false>(section.data(), size) != 0) {
      return {};
    }
    section.resize(size - kCrcSize);
    return section;
  }

  std::vector<uint8_t> bytes;
  Bytes start_offset;
};

class ProgramTracker {
 public:
  explicit ProgramTracker(const std::set<int>& pids) : pids_(pids) {}

  // Returns whether `section` replaces a stream. One that only ends or only begins does not count.
  bool AddSection(std::span<const uint8_t> section) {
    bool has_new_type = false;
    std::set<int> pids;
    for (size_t offset = kPmtHeaderSize + ReadField(section, kPmtHeaderSize - 2, 12);
         offset + kStreamHeaderSize <= section.size();
         offset += kStreamHeaderSize + ReadField(section, offset + 3, 12)) {
      const int pid = ReadField(section, offset + 1, 13);
      if (!pids_.contains(pid)) continue;
      pids.insert(pid);
      const uint8_t type = section[offset];
      has_new_type |= std::exchange(types_by_pid_.emplace(pid, type).first->second, type) != type;
    }
    const std::set<int> previous =
        std::exchange(pids_by_program_[ReadField(section, kSectionHeaderSize, 16)], pids);
    return has_new_type ||
           (!std::ranges::includes(pids, previous) && !std::ranges::includes(previous, pids));
  }

 private:
  const std::set<int>& pids_;
  std::map<int, uint8_t> types_by_pid_;
  std::map<int, std::set<int>> pids_by_program_;
};

}  // namespace

Result<std::vector<Bytes>> FindProgramChanges(const std::filesystem::path& path,
                                              const std::set<int>& pids) {
  std::ifstream file(path, std::ios::binary);
  if (!file) return MakeSystemError("open " + path.string());
  const TsRecordLayout layout = DetectRecordLayout(file);
  std::map<int, SectionAssembler> assemblers_by_pid;
  ProgramTracker programs(pids);
  std::vector<Bytes> offsets;
  std::vector<uint8_t> record(layout.size);
  for (Bytes offset; file.read(reinterpret_cast<char*>(record.data()), std::ssize(record));
       offset += Bytes(std::ssize(record))) {
    const auto packet =
        ParseTsPacket(std::span(record).subspan(layout.packet_offset).first<kTsPacketSize>());
    if (!packet || pids.contains(packet->pid)) continue;
    SectionAssembler& assembler = assemblers_by_pid[packet->pid];
    const std::vector<uint8_t> section = assembler.AddPacket(*packet, offset);
    if (!section.empty() && programs.AddSection(section)) offsets.push_back(assembler.start_offset);
  }
  if (file.bad()) return MakeSystemError("read " + path.string());
  std::ranges::sort(offsets);
  return offsets;
}

}  // namespace wavelength
