#include "media/media_source.h"

#include <cstring>

#include "base/check.h"
#include "media/synthetic_cursor.h"

namespace wavelength {
namespace {

class SyntheticSource final : public MediaSource {
 public:
  SyntheticSource(const SyntheticRecipe& recipe, uint64_t title_version, int rendition)
      : recipe_(recipe), title_version_(title_version), rendition_(rendition) {}

  Bytes size() const override { return GetSyntheticRenditionSize(recipe_.parameters, rendition_); }

  Bytes Gather(Bytes offset, Bytes size, GatherList& list) const override {
    const Bytes end = offset + size;
    WL_CHECK(offset >= 0_B && end <= this->size());
    SyntheticCursor cursor(recipe_, rendition_, offset);
    SyntheticFrameHeader header = MakeHeader(cursor.frame());
    Bytes position = offset;
    while (position < end && list.iovecs.size() < GatherList::kMaxIovecCount) {
      const SyntheticCursor::Frame& frame = cursor.frame();
      if (position == frame.offset + frame.size) {
        cursor.Advance();
        header = MakeHeader(frame);
      }
      position += GatherPart(header, (position - frame.offset).count(),
                             (std::min(end, frame.offset + frame.size) - position).count(), list);
    }
    return position - offset;
  }

 private:
  SyntheticFrameHeader MakeHeader(const SyntheticCursor::Frame& frame) const {
    SyntheticFrameHeader header{static_cast<uint32_t>(frame.size.count()), frame.index, rendition_};
    if (frame.is_keyframe) header.flags = SyntheticFrameHeader::kKeyframeFlag;
    header.check_value = ComputeCheckValue(title_version_, header);
    return header;
  }

  // Appends one iovec of the frame with `header`, and returns its size.
  static Bytes GatherPart(const SyntheticFrameHeader& header, size_t frame_offset, size_t max_size,
                          GatherList& list) {
    std::span<const std::byte> part;
    if (frame_offset < sizeof(header)) {
      part = std::as_bytes(std::span(&list.headers.emplace_back(header), 1))
                 .subspan(frame_offset, std::min(max_size, sizeof(header) - frame_offset));
    } else {
      part = GetSyntheticPayload(header.check_value, frame_offset - sizeof(header), max_size);
    }
    list.iovecs.push_back({const_cast<std::byte*>(part.data()), part.size()});
    return Bytes(std::ssize(part));
  }

  SyntheticRecipe recipe_;
  uint64_t title_version_;
  uint16_t rendition_;
};

}  // namespace

Status MediaSource::Read(Bytes offset, std::span<std::byte> destination) const {
  GatherList list;
  while (!destination.empty()) {
    list.Clear();
    offset += Gather(offset, Bytes(std::ssize(destination)), list);
    for (const iovec& part : list.iovecs) {
      std::memcpy(destination.data(), part.iov_base, part.iov_len);
      destination = destination.subspan(part.iov_len);
    }
  }
  return {};
}

std::unique_ptr<MediaSource> MakeSyntheticSource(const SyntheticRecipe& recipe,
                                                 uint64_t title_version, int rendition) {
  WL_CHECK(rendition >= 0 && rendition < kMaxSyntheticRenditionCount);
  return std::make_unique<SyntheticSource>(recipe, title_version, rendition);
}

}  // namespace wavelength
