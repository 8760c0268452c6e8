#pragma once

#include <limits>
#include <optional>
#include <vector>

#include "base/units.h"
#include "protocol/plan.pb.h"

namespace wavelength {

inline constexpr Bytes kUnboundedOffset{std::numeric_limits<int64_t>::max()};

// Where one stream byte comes from.
struct SourcePosition {
  uint32_t rendition = 0;
  Bytes offset;

  bool operator==(const SourcePosition&) const = default;
};

// Maps the stream offsets of one playback to bytes of the title's renditions.
class SpliceMap {
 public:
  // Absent unless the stream offsets are non-decreasing and no offset is negative.
  static std::optional<SpliceMap> Parse(
      const google::protobuf::RepeatedPtrField<pb::Splice>& splices);

  // Absent before the first splice.
  std::optional<SourcePosition> LocateOffset(Bytes stream_offset) const;

  // The first splice after `stream_offset`, or kUnboundedOffset.
  Bytes FindNextSplice(Bytes stream_offset) const;

  // The least stream offset that both maps define differently, or kUnboundedOffset.
  Bytes FindFirstDifference(const SpliceMap& other) const;

  const std::vector<pb::Splice>& splices() const { return splices_; }

 private:
  std::vector<pb::Splice>::const_iterator FindUpperBound(Bytes stream_offset) const;

  std::vector<pb::Splice> splices_;
};

}  // namespace wavelength
