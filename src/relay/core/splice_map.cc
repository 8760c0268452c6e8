#include "relay/core/splice_map.h"

#include <algorithm>

namespace wavelength {

std::optional<SpliceMap> SpliceMap::Parse(
    const google::protobuf::RepeatedPtrField<pb::Splice>& splices) {
  int64_t previous_offset = 0;
  for (const pb::Splice& splice : splices) {
    if (splice.stream_offset() < previous_offset || splice.source_offset() < 0) return std::nullopt;
    previous_offset = splice.stream_offset();
  }
  SpliceMap map;
  map.splices_.assign(splices.begin(), splices.end());
  return map;
}

std::optional<SourcePosition> SpliceMap::LocateOffset(Bytes stream_offset) const {
  const auto next = FindUpperBound(stream_offset);
  if (next == splices_.begin()) return std::nullopt;
  const pb::Splice& splice = *std::prev(next);
  return SourcePosition{splice.rendition(),
                        stream_offset + Bytes(splice.source_offset() - splice.stream_offset())};
}

Bytes SpliceMap::FindNextSplice(Bytes stream_offset) const {
  const auto next = FindUpperBound(stream_offset);
  return next == splices_.end() ? kUnboundedOffset : Bytes(next->stream_offset());
}

Bytes SpliceMap::FindFirstDifference(const SpliceMap& other) const {
  Bytes offset;
  while (offset != kUnboundedOffset) {
    const auto position = LocateOffset(offset);
    const auto other_position = other.LocateOffset(offset);
    if (position && other_position && position != other_position) break;
    offset = std::min(FindNextSplice(offset), other.FindNextSplice(offset));
  }
  return offset;
}

std::vector<pb::Splice>::const_iterator SpliceMap::FindUpperBound(Bytes stream_offset) const {
  return std::ranges::upper_bound(splices_, stream_offset.count(), {}, &pb::Splice::stream_offset);
}

}  // namespace wavelength
