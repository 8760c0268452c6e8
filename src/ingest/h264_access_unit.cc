#include "ingest/h264_access_unit.h"

#include <algorithm>
#include <array>

namespace wavelength {
namespace {

constexpr std::array<uint8_t, 3> kStartCode{0, 0, 1};
constexpr uint8_t kIdrSlice = 5, kSps = 7, kPps = 8, kAccessUnitDelimiter = 9;

struct NalUnit {
  uint8_t type;
  std::span<const uint8_t> bytes;  // From its start code.
};

// The NAL units up to the first slice, which extends to the end of the access unit.
std::vector<NalUnit> SplitLeadingNalUnits(std::span<const uint8_t> bytes) {
  std::vector<NalUnit> units;
  auto begin = std::ranges::search(bytes, kStartCode).begin();
  while (bytes.end() - begin > std::ssize(kStartCode)) {
    const uint8_t type = begin[kStartCode.size()] & 0x1F;
    const auto end = type <= kIdrSlice ? bytes.end()
                                       : std::search(begin + 1, bytes.end(), kStartCode.begin(),
                                                     kStartCode.end());
    units.push_back({type, {begin, end}});
    begin = end;
  }
  return units;
}

// Replaces `saved` with the units of `type`, and returns false if there are none.
bool SaveUnits(std::span<const NalUnit> units, uint8_t type, std::vector<uint8_t>& saved) {
  if (std::ranges::count(units, type, &NalUnit::type) == 0) return false;
  saved.clear();
  for (const NalUnit& unit : units) {
    if (unit.type != type) continue;
    saved.push_back(0);  // A parameter set has a four-byte start code.
    saved.insert(saved.end(), unit.bytes.begin(), unit.bytes.end());
  }
  return true;
}

}  // namespace

bool IsIdrAccessUnit(std::span<const uint8_t> access_unit) {
  const std::vector<NalUnit> units = SplitLeadingNalUnits(access_unit);
  return !units.empty() && units.back().type == kIdrSlice;
}

void ParameterSetInserter::ProcessAccessUnit(std::vector<uint8_t>& access_unit) {
  const std::vector<NalUnit> units = SplitLeadingNalUnits(access_unit);
  const bool has_sps = SaveUnits(units, kSps, sps_);
  const bool has_pps = SaveUnits(units, kPps, pps_);
  if ((has_sps && has_pps) || !IsIdrAccessUnit(access_unit)) return;
  const NalUnit& successor = units[units[0].type == kAccessUnitDelimiter ? 1 : 0];
  const auto position = access_unit.begin() + (successor.bytes.data() - access_unit.data());
  access_unit.insert(access_unit.insert(position, pps_.begin(), pps_.end()), sps_.begin(),
                     sps_.end());
}

}  // namespace wavelength
