#include "controller/core/splice_resolution.h"

namespace wavelength {
namespace {

// The splices that supplied the bytes before `offset`.
std::span<const pb::Splice> GetReceivedSplices(std::span<const pb::Splice> splices, Bytes offset) {
  size_t count = splices.size();
  while (count > 0 && splices[count - 1].stream_offset() >= offset.count()) --count;
  return splices.first(count);
}

}  // namespace

bool HaveSameLastSplice(std::span<const pb::Splice> left, std::span<const pb::Splice> right) {
  if (left.empty() || right.empty()) return left.empty() == right.empty();
  return left.back().stream_offset() == right.back().stream_offset() &&
         left.back().rendition() == right.back().rendition() &&
         left.back().source_offset() == right.back().source_offset();
}

std::optional<SpliceList> ResolveSplices(const SpliceList& current, const SpliceList& previous,
                                         const ClientPosition& position) {
  if (previous.empty()) return current;
  const auto if_applied = GetReceivedSplices(current, position.offset);
  const auto if_missed = GetReceivedSplices(previous, position.offset);
  if (HaveSameLastSplice(if_applied, if_missed)) return current;

  const auto matches_client = [&](std::span<const pb::Splice> splices) {
    return !splices.empty() && position.rendition == static_cast<int>(splices.back().rendition());
  };
  if (matches_client(if_applied) == matches_client(if_missed)) return std::nullopt;
  return matches_client(if_applied) ? current : previous;
}

}  // namespace wavelength
