#include "controller/driver/audit/compact/compact_segment.h"

#include <fcntl.h>
#include <google/protobuf/arena.h>
#include <spdlog/spdlog.h>
#include <xxhash.h>

#include <numeric>

#include "base/file.h"
#include "controller/driver/audit/compact/batch_codec.h"
#include "controller/driver/audit/compact/varint.h"

namespace wavelength {
namespace {

using Header = CompactSegment::Header;

constexpr std::array<char, 8> kMagic{'W', 'L', 'A', 'U', 'D', 'I', 'T', '2'};
// A lookup decodes a whole block. Smaller ones cost more entries of the index and of the tables.
constexpr size_t kMinBlockSize = 2 << 10;
constexpr size_t kMaxBlockSize = 32 << 20;
constexpr size_t kEntriesPerBucket = 512;
constexpr size_t kCachedTableCount = 16;

// A part of the file. The checksum's seed reveals one that belongs to another offset or file.
struct Extent {
  uint32_t offset = 0;
  uint32_t size = 0;
  uint32_t checksum = 0;
};

struct Block {
  Extent code;
  uint32_t first_batch_index = 0;
  uint32_t batch_count = 0;
  uint32_t decoded_size = 0;
  uint32_t min_unix_seconds = UINT32_MAX;
  uint32_t max_unix_seconds = 0;
};

static_assert(std::has_unique_object_representations_v<Block> && sizeof(Header) == 104);

template <typename T>
std::span<char> GetBytes(T& object) {
  return {reinterpret_cast<char*>(&object), sizeof object};
}

uint64_t ComputeChecksum(std::string_view data, uint64_t seed = 0) {
  return XXH3_64bits_withSeed(data.data(), data.size(), seed);
}

uint64_t ComputeChecksum(const Header& header) {
  return XXH3_64bits(&header, offsetof(Header, checksum));
}

uint32_t ComputeChecksum(const Header& header, uint32_t offset, std::string_view data) {
  return ComputeChecksum(data, (header.summary.begin_sequence << 32) + offset);
}

Extent AppendExtent(const Header& header, std::string_view data, std::string& file) {
  const auto offset = static_cast<uint32_t>(file.size());
  file += data;
  return {offset, static_cast<uint32_t>(data.size()), ComputeChecksum(header, offset, data)};
}

Result<std::string> ReadPart(const FileDescriptor& file, const Header& header, int64_t offset,
                             int64_t size) {
  if (offset + size > header.summary.data_size.count()) {
    return MakeError(ErrorCode::kDataLoss, "{} bytes at offset {} exceed the file", size, offset);
  }
  std::string data(size, '\0');
  WL_RETURN_IF_ERROR(ReadExactly(file, Bytes(offset), data));
  return data;
}

Result<std::string> ReadExtent(const FileDescriptor& file, const Header& header, Extent extent) {
  WL_ASSIGN_OR_RETURN(std::string data, ReadPart(file, header, extent.offset, extent.size));
  if (ComputeChecksum(header, extent.offset, data) == extent.checksum) return data;
  return MakeError(ErrorCode::kDataLoss, "the {} bytes at offset {} are damaged", extent.size,
                   extent.offset);
}

// An entry of the index is key * block_count + block index. A bucket has the entries whose keys
// share their highest bits: its own index, and then the differences of the sorted entries.
uint64_t GetBucketIndex(const Header& header, AuditKey key) {
  return uint64_t{key} << header.bucket_bit_count >> 32;
}

void AppendIndex(const Header& header, std::vector<uint64_t> entries, std::string& file) {
  std::ranges::sort(entries);
  entries.erase(std::unique(entries.begin(), entries.end()), entries.end());
  auto entry = entries.begin();
  for (uint64_t index = 0; index < uint64_t{1} << header.bucket_bit_count; ++index) {
    std::string bucket;
    AppendVarint(index, bucket);
    for (uint64_t previous = 0;
         entry != entries.end() && GetBucketIndex(header, *entry / header.block_count) == index;
         previous = *entry++) {
      AppendVarint(*entry - previous, bucket);
    }
    Extent extent = AppendExtent(header, bucket, file);
    std::ranges::copy(GetBytes(extent), &file[sizeof header + index * sizeof extent]);
  }
}

Result<std::vector<uint32_t>> FindBlocks(const FileDescriptor& file, const Header& header,
                                         AuditKey key) {
  const uint64_t bucket_index = GetBucketIndex(header, key);
  Extent extent;
  WL_RETURN_IF_ERROR(
      ReadExactly(file, 1_B * (sizeof header + bucket_index * sizeof extent), GetBytes(extent)));
  WL_ASSIGN_OR_RETURN(const std::string bucket, ReadExtent(file, header, extent));
  VarintReader reader(bucket);
  if (reader.TakeVarint() != bucket_index || reader.has_failed()) {
    return MakeError(ErrorCode::kDataLoss, "bucket {} is damaged", bucket_index);
  }
  std::vector<uint32_t> block_indices;
  const uint64_t first_entry = uint64_t{key} * header.block_count;
  for (uint64_t entry = 0; !reader.remaining_input().empty();) {
    entry += reader.TakeVarint();
    if (entry >= first_entry + header.block_count) break;
    if (entry >= first_entry) block_indices.push_back(entry - first_entry);
  }
  return block_indices;
}

// Divides `batches` into blocks, and fills the summary and the index's entries.
Result<std::vector<Block>> ScanBatches(std::span<const std::string> batches, Header& header,
                                       std::vector<uint64_t>& entries) {
  std::vector<Block> blocks;
  std::vector<std::pair<AuditKey, uint32_t>> keys;
  pb::LogBatch batch;
  for (uint32_t index = 0; index < batches.size(); ++index) {
    if (!batch.ParseFromString(batches[index]) ||
        (index > 0 && batch.sequence() != header.summary.end_sequence)) {
      return MakeError(ErrorCode::kDataLoss, "batch {} of the segment is not the next", index);
    }
    if (index == 0) header.summary.begin_sequence = batch.sequence();
    header.summary.AddBatch(batch);
    if (blocks.empty() || blocks.back().decoded_size >= kMinBlockSize) {
      blocks.push_back({.first_batch_index = index});
    }
    Block& block = blocks.back();
    ++block.batch_count;
    block.decoded_size += batches[index].size();
    const auto seconds = static_cast<uint32_t>(Duration(batch.unix_time_us()) / 1s);
    block.min_unix_seconds = std::min(block.min_unix_seconds, seconds);
    block.max_unix_seconds = std::max(block.max_unix_seconds, seconds);
    for (const AuditKey key : ListAuditKeys(batch)) {
      if (key != kEveryBatchKey) keys.emplace_back(key, blocks.size() - 1);
    }
  }
  for (const auto& [key, block_index] : keys) entries.push_back(key * blocks.size() + block_index);
  return blocks;
}

bool MayMatch(const Block& block, uint64_t begin_sequence, const BatchQuery& query) {
  const uint64_t first_sequence = begin_sequence + block.first_batch_index;
  return first_sequence < query.sequences.end &&
         first_sequence + block.batch_count > query.sequences.begin &&
         block.max_unix_seconds >= query.since / 1s && block.min_unix_seconds <= query.until / 1s;
}

// Returns false once `visit` does.
Result<bool> VisitBlock(std::span<const std::string> batches, uint64_t first_sequence,
                        const BatchQuery& query, const BatchVisitor& visit) {
  google::protobuf::Arena arena;
  for (size_t step = 0; step < batches.size(); ++step) {
    const size_t index = query.is_newest_first ? batches.size() - 1 - step : step;
    if (!query.sequences.Contains(first_sequence + index)) continue;
    auto& batch = *google::protobuf::Arena::CreateMessage<pb::LogBatch>(&arena);
    if (!batch.ParseFromString(batches[index]) || batch.sequence() != first_sequence + index) {
      return MakeError(ErrorCode::kDataLoss, "batch {} is damaged", first_sequence + index);
    }
    if (query.MatchesTime(batch) && HasAuditKey(batch, query.key) && !visit(batch)) return false;
  }
  return true;
}

}  // namespace

struct CompactSegmentTables {
  static Result<CompactSegmentTables> Parse(const Header& header, std::string_view data) {
    const size_t blocks_size = header.block_count * sizeof(Block);
    if (ComputeChecksum(data) != header.tables_checksum || data.size() < blocks_size) {
      return MakeError(ErrorCode::kDataLoss, "the tables at offset {} are damaged",
                       header.tables_offset);
    }
    WL_ASSIGN_OR_RETURN(ColumnModel model, ColumnModel::Parse(data.substr(blocks_size)));
    std::vector<Block> blocks(header.block_count);
    std::memcpy(blocks.data(), data.data(), blocks_size);
    return CompactSegmentTables{std::move(blocks), std::move(model)};
  }

  Result<std::vector<std::string>> DecodeBlock(const Block& block, std::string_view code) const {
    // A batch has at least its sequence number.
    return DecodeBatches(model, code, std::min<size_t>(block.batch_count, kMinBlockSize),
                         std::min<size_t>(block.decoded_size, kMaxBlockSize));
  }

  std::vector<Block> blocks;
  ColumnModel model;
};

Result<std::string> BuildCompactSegment(std::vector<std::string> batches) {
  if (batches.empty()) return MakeError(ErrorCode::kDataLoss, "the segment has no batch");
  Header header{.magic = kMagic};
  std::vector<uint64_t> entries;
  WL_ASSIGN_OR_RETURN(std::vector<Block> blocks, ScanBatches(batches, header, entries));
  header.block_count = blocks.size();
  header.bucket_bit_count = std::bit_width(entries.size() / kEntriesPerBucket);
  std::string file(sizeof header + (sizeof(Extent) << header.bucket_bit_count), '\0');
  AppendIndex(header, std::move(entries), file);

  const auto get_batches = [&](const Block& block) {
    return std::span(batches).subspan(block.first_batch_index, block.batch_count);
  };
  ColumnEncoder encoder;
  for (int pass = 0; pass < 2; ++pass) {
    for (const Block& block : blocks)
      WL_RETURN_IF_ERROR(EncodeBatches(get_batches(block), encoder));
    encoder.FinishPass();
  }
  for (Block& block : blocks) {
    WL_RETURN_IF_ERROR(EncodeBatches(get_batches(block), encoder));
    block.code = AppendExtent(header, encoder.TakeCode(), file);
  }

  header.tables_offset = file.size();
  file.append(reinterpret_cast<const char*>(blocks.data()), std::span(blocks).size_bytes());
  file += encoder.model().Serialize();
  const std::string_view contents(file);
  header.tables_size = file.size() - header.tables_offset;
  header.tables_checksum = ComputeChecksum(contents.substr(header.tables_offset));
  header.summary.data_size = 1_B * file.size();
  header.body_checksum = ComputeChecksum(contents.substr(sizeof header));
  header.checksum = ComputeChecksum(header);
  std::ranges::copy(GetBytes(header), file.begin());

  WL_ASSIGN_OR_RETURN(const auto tables,
                      CompactSegmentTables::Parse(header, contents.substr(header.tables_offset)));
  for (const Block& block : tables.blocks) {
    const auto decoded =
        tables.DecodeBlock(block, contents.substr(block.code.offset, block.code.size));
    if (decoded && std::ranges::equal(*decoded, get_batches(block))) continue;
    return MakeError(ErrorCode::kDataLoss, "the block of batch {} does not decode to its input",
                     header.summary.begin_sequence + block.first_batch_index);
  }
  return file;
}

std::shared_ptr<const CompactSegmentTables> CompactTableCache::FindTables(uint64_t checksum) {
  const std::lock_guard lock(mutex_);
  const auto entry =
      std::ranges::find_if(entries_, [&](const auto& other) { return other.first == checksum; });
  if (entry == entries_.end()) return nullptr;
  std::rotate(entries_.begin(), entry, std::next(entry));
  return entries_.front().second;
}

void CompactTableCache::AddTables(uint64_t checksum,
                                  std::shared_ptr<const CompactSegmentTables> tables) {
  const std::lock_guard lock(mutex_);
  entries_.emplace_front(checksum, std::move(tables));
  if (entries_.size() > kCachedTableCount) entries_.pop_back();
}

Result<CompactSegment> CompactSegment::Open(std::filesystem::path path) {
  WL_ASSIGN_OR_RETURN(const FileDescriptor file, OpenFile(path, O_RDONLY));
  Header header;
  WL_RETURN_IF_ERROR(ReadExactly(file, 0_B, GetBytes(header)));
  if (header.magic != kMagic) {
    return MakeError(ErrorCode::kDataLoss, "the file does not start with {}",
                     std::string_view(kMagic.data(), kMagic.size()));
  }
  if (header.checksum != ComputeChecksum(header) || header.bucket_bit_count > 32 ||
      header.block_count == 0 || header.block_count > header.tables_size / sizeof(Block)) {
    return MakeError(ErrorCode::kDataLoss, "the header is damaged");
  }
  std::error_code error;
  const uintmax_t size = std::filesystem::file_size(path, error);
  if (std::cmp_not_equal(size, header.summary.data_size.count()) ||
      uint64_t{header.tables_offset} + header.tables_size != size) {
    return MakeError(ErrorCode::kDataLoss, "the file has {} bytes instead of {}", size,
                     header.summary.data_size.count());
  }
  return CompactSegment(std::move(path), header);
}

Status CompactSegment::VerifyChecksum() const {
  WL_ASSIGN_OR_RETURN(const std::string contents, ReadFile(path_));
  if (contents.size() >= sizeof header_ &&
      ComputeChecksum(std::string_view(contents).substr(sizeof header_)) == header_.body_checksum) {
    return {};
  }
  return MakeError(ErrorCode::kDataLoss, "the file is damaged");
}

std::vector<uint32_t> CompactSegment::ListBlocks(const FileDescriptor& file, AuditKey key) const {
  if (key != kEveryBatchKey) {
    auto block_indices = FindBlocks(file, header_, key);
    if (block_indices) return std::move(*block_indices);
    spdlog::warn("Reading all of {}, because its index is unreadable: {}", path_.string(),
                 block_indices.error().message);
  }
  std::vector<uint32_t> block_indices(header_.block_count);
  std::iota(block_indices.begin(), block_indices.end(), 0);
  return block_indices;
}

Result<std::shared_ptr<const CompactSegmentTables>> CompactSegment::LoadTables(
    const FileDescriptor& file, CompactTableCache& cache) const {
  if (auto tables = cache.FindTables(header_.checksum)) return tables;
  WL_ASSIGN_OR_RETURN(const std::string data,
                      ReadPart(file, header_, header_.tables_offset, header_.tables_size));
  WL_ASSIGN_OR_RETURN(auto parsed_tables, CompactSegmentTables::Parse(header_, data));
  auto tables = std::make_shared<const CompactSegmentTables>(std::move(parsed_tables));
  cache.AddTables(header_.checksum, tables);
  return tables;
}

Result<bool> CompactSegment::VisitBatches(const BatchQuery& query, CompactTableCache& cache,
                                          const BatchVisitor& visit) const {
  WL_ASSIGN_OR_RETURN(const FileDescriptor file, OpenFile(path_, O_RDONLY));
  std::vector<uint32_t> block_indices = ListBlocks(file, query.key);
  if (block_indices.empty()) return true;
  if (query.is_newest_first) std::ranges::reverse(block_indices);
  WL_ASSIGN_OR_RETURN(const auto tables, LoadTables(file, cache));
  const uint64_t begin_sequence = header_.summary.begin_sequence;
  for (const uint32_t index : block_indices) {
    const Block& block = tables->blocks[index];
    if (!MayMatch(block, begin_sequence, query)) continue;
    WL_ASSIGN_OR_RETURN(const std::string code, ReadExtent(file, header_, block.code));
    WL_ASSIGN_OR_RETURN(const auto batches, tables->DecodeBlock(block, code));
    WL_ASSIGN_OR_RETURN(
        const bool continues,
        VisitBlock(batches, begin_sequence + block.first_batch_index, query, visit));
    if (!continues) return false;
  }
  return true;
}

}  // namespace wavelength
