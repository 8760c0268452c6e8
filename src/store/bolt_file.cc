#include "store/bolt_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstring>
#include <optional>

#include "base/file.h"

namespace wavelength {
namespace {

// The structures of bbolt's format version 2, in the host's byte order.
struct PageHeader {
  uint64_t id;
  uint16_t flags;
  uint16_t element_count;
  uint32_t overflow_count;
};

struct BucketHeader {
  uint64_t root_page_id;  // 0 if the bucket's only page follows this header.
  uint64_t sequence;
};

struct Meta {
  uint32_t magic;
  uint32_t version;
  uint32_t page_size;
  uint32_t flags;
  BucketHeader root;
  uint64_t freelist_page_id;
  uint64_t page_count;
  uint64_t transaction_id;
  uint64_t checksum;
};

// `key_offset` counts from the start of the element.
struct BranchElement {
  uint32_t key_offset;
  uint32_t key_size;
  uint64_t page_id;
};

struct LeafElement {
  uint32_t flags;
  uint32_t key_offset;
  uint32_t key_size;
  uint32_t value_size;
};

constexpr uint32_t kMagic = 0xED0CDAED;
constexpr uint32_t kVersion = 2;
constexpr uint16_t kBranchFlag = 1;
constexpr uint16_t kLeafFlag = 2;
constexpr uint32_t kBucketFlag = 1;
constexpr int kMaxTreeDepth = 32;
constexpr uint64_t kMaxNodeSize = 64 << 20;

Error MakeTreeError(std::string_view detail) {
  return MakeError(ErrorCode::kDataLoss, "the database is damaged: {}", detail);
}

Result<std::string_view> GetSlice(std::string_view data, uint64_t offset, uint64_t size) {
  if (offset + size > data.size()) return MakeTreeError("an element exceeds its page");
  return data.substr(offset, size);
}

template <typename T>
Result<T> DecodeStruct(std::string_view data, uint64_t offset) {
  WL_ASSIGN_OR_RETURN(const std::string_view bytes, GetSlice(data, offset, sizeof(T)));
  T value;
  std::memcpy(&value, bytes.data(), bytes.size());
  return value;
}

Result<std::string> ReadBytes(const FileDescriptor& file, uint64_t offset, uint64_t size) {
  std::string data(size, '\0');
  WL_RETURN_IF_ERROR(ReadExactly(file, Bytes(static_cast<int64_t>(offset)), data));
  return data;
}

uint64_t ComputeFnv1a(std::string_view data) {
  uint64_t hash = 0xcbf29ce484222325;
  for (const char byte : data) hash = (hash ^ static_cast<uint8_t>(byte)) * 0x100000001b3;
  return hash;
}

std::optional<Meta> ReadMeta(const FileDescriptor& file, uint64_t page_offset) {
  const Result<std::string> data = ReadBytes(file, page_offset + sizeof(PageHeader), sizeof(Meta));
  if (!data) return std::nullopt;
  const Meta meta = *DecodeStruct<Meta>(*data, 0);
  const bool is_valid = meta.magic == kMagic && meta.version == kVersion &&
                        meta.checksum == ComputeFnv1a(data->substr(0, offsetof(Meta, checksum)));
  return is_valid ? std::optional(meta) : std::nullopt;
}

// Visits the entries of one bucket, and checks that a search would find each of them.
class BucketReader {
 public:
  using Visitor = std::function<Status(std::string_view key, std::string_view value, uint32_t)>;

  BucketReader(const FileDescriptor& file, const Meta& meta, Visitor visit)
      : file_(file), meta_(meta), visit_(std::move(visit)) {}

  Status VisitPage(uint64_t page_id, int depth = 0) {
    if (page_id >= meta_.page_count || depth > kMaxTreeDepth) {
      return MakeTreeError(fmt::format("page {} is outside the tree", page_id));
    }
    const uint64_t offset = page_id * meta_.page_size;
    WL_ASSIGN_OR_RETURN(std::string page, ReadBytes(file_, offset, meta_.page_size));
    WL_ASSIGN_OR_RETURN(const auto header, DecodeStruct<PageHeader>(page, 0));
    const uint64_t size = (uint64_t{header.overflow_count} + 1) * meta_.page_size;
    if (header.id != page_id || size > kMaxNodeSize) {
      return MakeTreeError(fmt::format("page {} has a wrong header", page_id));
    }
    if (size > page.size()) {
      WL_ASSIGN_OR_RETURN(page, ReadBytes(file_, offset, size));
    }
    return VisitElements(page, depth);
  }

  Status VisitElements(std::string_view page, int depth = 0) {
    static_assert(sizeof(BranchElement) == sizeof(LeafElement));
    WL_ASSIGN_OR_RETURN(const auto header, DecodeStruct<PageHeader>(page, 0));
    if (header.flags != kBranchFlag && header.flags != kLeafFlag) {
      return MakeTreeError(fmt::format("page {} is not a node", header.id));
    }
    for (uint64_t index = 0; index < header.element_count; ++index) {
      const uint64_t offset = sizeof header + index * sizeof(LeafElement);
      WL_RETURN_IF_ERROR(header.flags == kLeafFlag ? VisitLeafElement(page, offset)
                                                   : VisitBranchElement(page, offset, depth));
    }
    return {};
  }

 private:
  Status VisitBranchElement(std::string_view page, uint64_t offset, int depth) {
    WL_ASSIGN_OR_RETURN(const auto element, DecodeStruct<BranchElement>(page, offset));
    WL_ASSIGN_OR_RETURN(const auto key,
                        GetSlice(page, offset + element.key_offset, element.key_size));
    WL_RETURN_IF_ERROR(AdvanceToKey(key));
    return VisitPage(element.page_id, depth + 1);
  }

  Status VisitLeafElement(std::string_view page, uint64_t offset) {
    WL_ASSIGN_OR_RETURN(const auto element, DecodeStruct<LeafElement>(page, offset));
    offset += element.key_offset;
    WL_ASSIGN_OR_RETURN(const auto key, GetSlice(page, offset, element.key_size));
    WL_ASSIGN_OR_RETURN(const auto value, GetSlice(page, offset + key.size(), element.value_size));
    WL_RETURN_IF_ERROR(AdvanceToKey(key));
    min_key_ += '\0';
    return visit_(key, value, element.flags);
  }

  Status AdvanceToKey(std::string_view key) {
    if (key < min_key_) return MakeTreeError("its keys are out of order");
    min_key_ = key;
    return {};
  }

  const FileDescriptor& file_;
  const Meta& meta_;
  const Visitor visit_;
  std::string min_key_;
};

}  // namespace

Status VisitBoltFile(const std::filesystem::path& path, const BoltVisitor& visit) {
  WL_ASSIGN_OR_RETURN(const FileDescriptor file, OpenFile(path, O_RDONLY));
  // Transactions alternate between the two meta pages, and a crash can tear the newer one.
  std::optional<Meta> meta = ReadMeta(file, 0);
  const std::optional<Meta> second = ReadMeta(file, meta ? meta->page_size : getpagesize());
  if (!meta || (second && second->transaction_id > meta->transaction_id)) meta = second;
  if (!meta) return MakeTreeError("it has no valid meta page");

  const auto visit_bucket = [&](std::string_view name, std::string_view bucket,
                                uint32_t flags) -> Status {
    if (flags != kBucketFlag) return MakeTreeError("a top-level entry is not a bucket");
    WL_ASSIGN_OR_RETURN(const auto header, DecodeStruct<BucketHeader>(bucket, 0));
    BucketReader reader(
        file, *meta, [&](std::string_view key, std::string_view value, uint32_t entry_flags) {
          return entry_flags == 0 ? visit(name, key, value) : MakeTreeError("a bucket is nested");
        });
    return header.root_page_id == 0 ? reader.VisitElements(bucket.substr(sizeof header))
                                    : reader.VisitPage(header.root_page_id);
  };
  return BucketReader(file, *meta, visit_bucket).VisitPage(meta->root.root_page_id);
}

}  // namespace wavelength
