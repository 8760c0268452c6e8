#include "simulation/model/pool_model.h"

#include <algorithm>

namespace wavelength {

void PoolModel::Store(const BufferRange& destination, const RangeRead& read) {
  for (Bytes done; done < destination.size;) {
    const PoolExtent extent = destination.buffer->LocateOffset(destination.offset + done);
    const Bytes end_offset = extent.offset + std::min(extent.size, destination.size - done);
    const auto next = contents_.upper_bound(end_offset);
    const auto end = contents_.try_emplace(next, end_offset, std::prev(next)->second);
    contents_.erase(contents_.lower_bound(extent.offset), end);
    contents_.try_emplace(
        end, extent.offset,
        Content{read.title_version, read.rendition, read.offset + done - extent.offset});
    done += end_offset - extent.offset;
  }
}

std::vector<MediaDataMessage> PoolModel::Load(const BufferRange& range) const {
  std::vector<MediaDataMessage> parts;
  for (Bytes done; done < range.size;) {
    const PoolExtent extent = range.buffer->LocateOffset(range.offset + done);
    const auto next = contents_.upper_bound(extent.offset);
    const Content& content = std::prev(next)->second;
    Bytes size = std::min(extent.size, range.size - done);
    if (next != contents_.end()) size = std::min(size, next->first - extent.offset);
    const SourcePosition source{content.rendition, extent.offset + content.source_shift};
    if (parts.empty() || parts.back().title_version != content.title_version ||
        parts.back().source !=
            SourcePosition{source.rendition, source.offset - parts.back().size}) {
      parts.push_back({content.title_version, source});
    }
    parts.back().size += size;
    done += size;
  }
  return parts;
}

}  // namespace wavelength
