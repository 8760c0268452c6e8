#include "controller/core/splice_resolution.h"

#include <algorithm>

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

void RecordSwitch(SpliceList former, const SpliceList& current, std::vector<SpliceList>& previous) {
  std::erase_if(previous, [&](const SpliceList& history) {
    return HaveSameLastSplice(history, former) || HaveSameLastSplice(history, current);
  });
  if (!HaveSameLastSplice(former, current)) previous.push_back(std::move(former));
}

std::optional<SpliceList> ResolveSplices(const SpliceList& current,
                                         std::span<const SpliceList> previous,
                                         const ClientPosition& position) {
  // One history for each sequence of bytes that the client may have received.
  std::vector<const SpliceList*> candidates{&current};
  for (const SpliceList& history : previous) {
    const auto has_same_bytes = [&](const SpliceList* candidate) {
      return HaveSameLastSplice(GetReceivedSplices(*candidate, position.offset),
                                GetReceivedSplices(history, position.offset));
    };
    if (std::ranges::none_of(candidates, has_same_bytes)) candidates.push_back(&history);
  }
  if (candidates.size() > 1) {
    std::erase_if(candidates, [&](const SpliceList* candidate) {
      const auto received = GetReceivedSplices(*candidate, position.offset);
      return received.empty() ||
             position.rendition != static_cast<int>(received.back().rendition());
    });
  }
  return candidates.size() == 1 ? std::optional(*candidates.front()) : std::nullopt;
}

}  // namespace wavelength
