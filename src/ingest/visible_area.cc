#include "ingest/visible_area.h"

#include <fcntl.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <map>
#include <vector>

#include "base/file.h"

namespace wavelength {
namespace {

// A container may state the size of whole macroblocks, of which a field pair has 32 lines.
constexpr int64_t kMaxCodedPadding = 31;

// An area as one track of a container states it.
struct StatedArea {
  int64_t stored_width = 0;
  int64_t stored_height = 0;
  int64_t left = 0;
  int64_t top = 0;
  int64_t width = 0;
  int64_t height = 0;
  bool has_display_aspect_ratio = false;
};

// A box, an EBML element or a KLV packet. The offsets are those of its contents in the file.
struct Element {
  uint64_t type = 0;
  int64_t begin = 0;
  int64_t end = 0;
};

constexpr uint64_t ParseBigEndian(std::string_view bytes) {
  uint64_t value = 0;
  for (const char byte : bytes) value = value << 8 | static_cast<uint8_t>(byte);
  return value;
}

// Reads the headers of a container. A byte that cannot be read counts as 0, which ends each list.
class HeaderReader {
 public:
  explicit HeaderReader(FileDescriptor file)
      : file_(std::move(file)), root_{.end = ::lseek(file_.get(), 0, SEEK_END)} {}

  std::vector<StatedArea> ListQuickTimeAreas() const {
    constexpr int kTableHeaderSize = 8, kSampleEntrySize = 78, kSampleWidthOffset = 24;
    std::vector<StatedArea> areas;
    for (const Element& track : ListBoxes(FindBox(root_, {"moov"}))) {
      const Element table = FindBox(track, {"mdia", "minf", "stbl", "stsd"});
      const std::vector<Element> entries = ListBoxes(table, kTableHeaderSize);
      if (track.type != ParseBigEndian("trak") || entries.empty()) continue;
      const Element extensions{0, entries[0].begin + kSampleEntrySize, entries[0].end};
      const Element aperture = FindBox(extensions, {"clap"});
      if (aperture.type == 0) continue;
      const auto read_fraction = [&](int index) {
        const int64_t offset = aperture.begin + 8 * index;
        return static_cast<int32_t>(ReadInteger(offset, 4)) /
               std::max(1.0, static_cast<double>(ReadInteger(offset + 4, 4)));
      };
      StatedArea area{.stored_width = ReadInteger(entries[0].begin + kSampleWidthOffset, 2),
                      .stored_height = ReadInteger(entries[0].begin + kSampleWidthOffset + 2, 2),
                      .width = std::lround(read_fraction(0)),
                      .height = std::lround(read_fraction(1))};
      // The offsets are those of the aperture's center from the picture's.
      area.left = std::lround(read_fraction(2) + (area.stored_width - area.width) / 2.0);
      area.top = std::lround(read_fraction(3) + (area.stored_height - area.height) / 2.0);
      // Without "pasp", FFmpeg takes the aspect ratio from a track size that is not the stored one.
      const Element header = FindBox(track, {"tkhd"});
      area.has_display_aspect_ratio = FindBox(extensions, {"pasp"}).type == 0 &&
                                      (ReadInteger(header.end - 8, 2) != area.stored_width ||
                                       ReadInteger(header.end - 4, 2) != area.stored_height);
      areas.push_back(area);
    }
    return areas;
  }

  std::vector<StatedArea> ListMatroskaAreas() const {
    constexpr uint64_t kSegment = 0x18538067, kTracks = 0x1654AE6B, kTrackEntry = 0xAE;
    constexpr uint64_t kVideo = 0xE0, kPixelWidth = 0xB0, kPixelHeight = 0xBA;
    constexpr uint64_t kCropBottom = 0x54AA, kCropTop = 0x54BB, kCropLeft = 0x54CC;
    constexpr uint64_t kCropRight = 0x54DD, kDisplayWidth = 0x54B0, kDisplayHeight = 0x54BA;
    std::vector<StatedArea> areas;
    const Element tracks = FindEbmlElement(FindEbmlElement(root_, kSegment), kTracks);
    for (const Element& track : ListEbmlElements(tracks)) {
      if (track.type != kTrackEntry) continue;
      std::map<uint64_t, int64_t> values;
      for (const Element& element : ListEbmlElements(FindEbmlElement(track, kVideo)))
        values[element.type] = static_cast<int32_t>(ReadValue(element));
      const int64_t width = values[kPixelWidth], height = values[kPixelHeight];
      // A multiplexer's default display size is the stored size, and a later crop leaves it.
      areas.push_back({width, height, values[kCropLeft], values[kCropTop],
                       width - values[kCropLeft] - values[kCropRight],
                       height - values[kCropTop] - values[kCropBottom],
                       values[kDisplayWidth] * height != values[kDisplayHeight] * width});
    }
    return areas;
  }

  // SMPTE ST 377-1: the picture descriptors precede the essence.
  std::vector<StatedArea> ListMxfAreas() const {
    constexpr uint64_t kKeyPrefix = 0x060E2B34, kLocalSet = 0x0253, kEssenceElement = 0x0102;
    constexpr uint64_t kStoredHeight = 0x3202, kStoredWidth = 0x3203, kDisplayHeight = 0x3208;
    constexpr uint64_t kDisplayWidth = 0x3209, kDisplayLeft = 0x320A, kDisplayTop = 0x320B;
    constexpr uint64_t kAspectRatio = 0x320E;
    std::vector<StatedArea> areas;
    for (int64_t offset = 0; offset < root_.end && ReadInteger(offset, 4) == kKeyPrefix;) {
      const int64_t length_byte = ReadInteger(offset + 16, 1);
      const int64_t length_size = length_byte < 0x80 ? 0 : length_byte - 0x80;
      const int64_t length = length_size == 0 ? length_byte : ReadInteger(offset + 17, length_size);
      const Element packet =
          MakeElement(ReadInteger(offset + 4, 2), offset + 17 + length_size, length, root_);
      if (packet.type == kEssenceElement) break;
      offset = packet.end;
      std::map<uint64_t, int64_t> values;
      for (int64_t item = packet.begin; packet.type == kLocalSet && item + 4 < packet.end;
           item += 4 + ReadInteger(item + 2, 2)) {
        values[ReadInteger(item, 2)] = static_cast<int32_t>(ReadInteger(item + 4, 4));
      }
      // Some writers state the stored height of a frame with the display height of a field.
      if (2 * values[kDisplayHeight] <= values[kStoredHeight]) continue;
      areas.push_back({values[kStoredWidth], values[kStoredHeight], values[kDisplayLeft],
                       values[kDisplayTop], values[kDisplayWidth], values[kDisplayHeight],
                       values[kAspectRatio] != 0});
    }
    return areas;
  }

 private:
  // Big-endian. 0 if `size` exceeds 8 bytes.
  int64_t ReadInteger(int64_t offset, int64_t size) const {
    if (offset < 0 || size > 8) return 0;
    std::string bytes(size, '\0');
    return ReadExactly(file_, Bytes(offset), bytes) ? ParseBigEndian(bytes) : 0;
  }

  int64_t ReadValue(const Element& element) const {
    return ReadInteger(element.begin, element.end - element.begin);
  }

  // An element of an unknown or impossible size ends with its parent.
  static Element MakeElement(uint64_t type, int64_t begin, int64_t size, const Element& parent) {
    const bool fits = size >= 0 && size <= parent.end - begin;
    return {type, begin, fits ? begin + size : std::max(begin, parent.end)};
  }

  // Ends after "moov", which precedes any fragments.
  std::vector<Element> ListBoxes(const Element& parent, int header_size = 0) const {
    std::vector<Element> boxes;
    for (int64_t offset = parent.begin + header_size; offset + 8 <= parent.end;) {
      const bool is_large = ReadInteger(offset, 4) == 1;
      const int64_t size = is_large ? ReadInteger(offset + 8, 8) : ReadInteger(offset, 4);
      const int box_header_size = is_large ? 16 : 8;
      boxes.push_back(MakeElement(ReadInteger(offset + 4, 4), offset + box_header_size,
                                  std::max<int64_t>(size, 0) - box_header_size, parent));
      if (boxes.back().type == ParseBigEndian("moov")) break;
      offset = boxes.back().end;
    }
    return boxes;
  }

  // The result is empty and has type 0 if a box of `path` is missing.
  Element FindBox(Element parent, std::initializer_list<std::string_view> path) const {
    for (const std::string_view name : path) {
      const std::vector<Element> boxes = ListBoxes(parent);
      const auto box = std::ranges::find(boxes, ParseBigEndian(name), &Element::type);
      parent = box == boxes.end() ? Element() : *box;
    }
    return parent;
  }

  // Ends after the first element of `last_type`.
  std::vector<Element> ListEbmlElements(const Element& parent, uint64_t last_type = 0) const {
    const auto get_integer_size = [&](int64_t offset) {
      return 1 + std::countl_zero(static_cast<uint8_t>(ReadInteger(offset, 1)));
    };
    std::vector<Element> elements;
    for (int64_t offset = parent.begin; offset < parent.end; offset = elements.back().end) {
      const int type_size = get_integer_size(offset);
      const int length_size = get_integer_size(offset + type_size);
      if (type_size > 4 || length_size > 8) break;
      const int64_t unknown_length = (int64_t{1} << 7 * length_size) - 1;
      const int64_t length = ReadInteger(offset + type_size, length_size) & unknown_length;
      elements.push_back(MakeElement(ReadInteger(offset, type_size),
                                     offset + type_size + length_size,
                                     length == unknown_length ? -1 : length, parent));
      if (elements.back().type == last_type) break;
    }
    return elements;
  }

  Element FindEbmlElement(const Element& parent, uint64_t type) const {
    const std::vector<Element> elements = ListEbmlElements(parent, type);
    return !elements.empty() && elements.back().type == type ? elements.back() : Element();
  }

  FileDescriptor file_;
  Element root_;
};

}  // namespace

Result<std::optional<VisibleArea>> ReadVisibleArea(const std::filesystem::path& path,
                                                   std::string_view format,
                                                   PictureSize decoded_size) {
  WL_ASSIGN_OR_RETURN(FileDescriptor file, OpenFile(path, O_RDONLY));
  const HeaderReader reader(std::move(file));
  std::vector<StatedArea> areas;
  if (format.starts_with("mov")) areas = reader.ListQuickTimeAreas();
  if (format.starts_with("matroska")) areas = reader.ListMatroskaAreas();
  if (format == "mxf") areas = reader.ListMxfAreas();
  for (const StatedArea& area : areas) {
    // MXF counts the lines of one field of interlaced video.
    const int field_count = format == "mxf" && area.stored_height < decoded_size.height ? 2 : 1;
    const int64_t extra_width = area.stored_width - decoded_size.width;
    const int64_t extra_height = area.stored_height * field_count - decoded_size.height;
    const bool describes_other_track = std::min(extra_width, extra_height) < 0 ||
                                       std::max(extra_width, extra_height) > kMaxCodedPadding;
    if (describes_other_track || area.width < 2 || area.height < 2) continue;
    const PictureSize size{
        static_cast<int>(std::min<int64_t>(area.width, decoded_size.width)),
        static_cast<int>(std::min<int64_t>(area.height * field_count, decoded_size.height))};
    if (size == decoded_size) continue;
    return std::optional(VisibleArea{
        static_cast<int>(std::clamp<int64_t>(area.left, 0, decoded_size.width - size.width)),
        static_cast<int>(
            std::clamp<int64_t>(area.top * field_count, 0, decoded_size.height - size.height)),
        size, area.has_display_aspect_ratio});
  }
  return std::optional<VisibleArea>();
}

}  // namespace wavelength
