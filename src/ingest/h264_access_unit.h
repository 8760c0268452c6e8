#pragma once

#include <cstdint>
#include <span>
#include <vector>

// Inspects H.264 access units in the byte stream format of Annex B.
namespace wavelength {

// Unlike a container's keyframe flag, this is false for the recovery point of an open GOP.
bool IsIdrAccessUnit(std::span<const uint8_t> access_unit);

// Gives each IDR access unit of one video stream an SPS and a PPS, so that decoding can start
// there.
class ParameterSetInserter {
 public:
  // Call with every access unit, in decode order.
  void ProcessAccessUnit(std::vector<uint8_t>& access_unit);

 private:
  // The latest NAL units of each type, with start codes.
  std::vector<uint8_t> sps_;
  std::vector<uint8_t> pps_;
};

}  // namespace wavelength
