#include "replication/block_checksums.h"

#include <fcntl.h>
#include <sys/stat.h>

#define XXH_STATIC_LINKING_ONLY
#include <xxhash.h>
#ifdef __x86_64__
#include <xxh_x86dispatch.h>  // Selects AVX2 or AVX-512 at run time.
#endif

#include "base/file.h"
#include "base/number_text.h"
#include "base/random.h"
#include "replication/file_type.h"

namespace wavelength {
namespace {

constexpr std::string_view kSignature = "wavelength-checksums 1\n";
constexpr Bytes kReadSize = kChecksumBlockSize * 8;

// Passes each part of a file to `visit`, and returns the size and the checksum of all parts.
Result<pb::TitleFile> ScanFile(int descriptor,
                               const std::function<Status(std::string_view)>& visit) {
  struct stat attributes{};
  if (::fstat(descriptor, &attributes) != 0) return MakeSystemError("fstat");
  XXH3_state_t state{};
  XXH3_64bits_reset(&state);
  std::vector<char> buffer(std::min(kReadSize.count(), attributes.st_size));
  for (int64_t offset = 0; offset < attributes.st_size; offset += std::ssize(buffer)) {
    buffer.resize(std::min(kReadSize.count(), attributes.st_size - offset));
    if (ReadFileRange(descriptor, Bytes(offset), buffer) != buffer.size()) {
      return MakeError(ErrorCode::kDataLoss, "the file is unreadable after offset {}", offset);
    }
    XXH3_64bits_update(&state, buffer.data(), buffer.size());
    WL_RETURN_IF_ERROR(visit({buffer.data(), buffer.size()}));
  }
  pb::TitleFile file;
  file.set_size_bytes(attributes.st_size);
  file.set_checksum(XXH3_64bits_digest(&state));
  return file;
}

}  // namespace

uint32_t ComputeBlockChecksum(std::string_view block, uint64_t file_checksum, int64_t block_index) {
  return XXH3_64bits(block.data(), block.size()) ^ DeriveSeed(file_checksum, block_index);
}

Status CheckNotStopping(const std::stop_token& stop) {
  if (stop.stop_requested()) return MakeError(ErrorCode::kUnavailable, "the node is stopping");
  return {};
}

Result<BlockChecksums> VerifyFileContents(int descriptor, const pb::TitleFile& expected,
                                          const ReadPacer& pace_read) {
  BlockChecksums checksums;
  const auto add_blocks = [&](std::string_view part) -> Status {
    for (size_t offset = 0; offset < part.size(); offset += kChecksumBlockSize.count()) {
      checksums.push_back(ComputeBlockChecksum(part.substr(offset, kChecksumBlockSize.count()),
                                               expected.checksum(), std::ssize(checksums)));
    }
    return pace_read ? pace_read(Bytes(std::ssize(part))) : Status();
  };
  WL_ASSIGN_OR_RETURN(const pb::TitleFile actual, ScanFile(descriptor, add_blocks));
  if (actual.checksum() == expected.checksum()) return checksums;
  return MakeError(ErrorCode::kDataLoss, "its checksum is {} instead of {}",
                   FormatHexWord(actual.checksum()), FormatHexWord(expected.checksum()));
}

Result<pb::TitleFile> DescribeTitleFile(const std::filesystem::path& path) {
  WL_ASSIGN_OR_RETURN(const FileDescriptor input, OpenFile(path, O_RDONLY));
  Result<pb::TitleFile> file = ScanFile(input.get(), [](std::string_view) { return Status(); });
  if (!file) return file.error().WithContext(path.native());
  file->set_name(path.filename());
  return file;
}

std::filesystem::path GetBlockChecksumPath(const std::filesystem::path& file_path) {
  // No file of a title has a leading dot.
  return file_path.parent_path() / fmt::format(".{}.checksums", file_path.filename().native());
}

Status SaveBlockChecksums(const std::filesystem::path& file_path, const BlockChecksums& checksums) {
  std::string contents(kSignature);
  contents.append(reinterpret_cast<const char*>(checksums.data()),
                  std::span(checksums).size_bytes());
  return WriteFileAtomically(GetBlockChecksumPath(file_path), contents, {.sync = false});
}

Result<BlockChecksums> LoadBlockChecksums(const std::filesystem::path& file_path, Bytes file_size) {
  const std::filesystem::path path = GetBlockChecksumPath(file_path);
  WL_RETURN_IF_ERROR(RemoveIfOtherType(path, std::filesystem::file_type::regular));
  WL_ASSIGN_OR_RETURN(const std::string contents, ReadFile(path));
  const size_t count =
      (file_size.count() + kChecksumBlockSize.count() - 1) / kChecksumBlockSize.count();
  if (!contents.starts_with(kSignature) ||
      contents.size() != kSignature.size() + count * sizeof(uint32_t)) {
    return MakeError(ErrorCode::kDataLoss, "the block checksums are malformed");
  }
  BlockChecksums checksums(count);
  contents.copy(reinterpret_cast<char*>(checksums.data()), std::string::npos, kSignature.size());
  return checksums;
}

size_t ReadFileRange(int descriptor, Bytes offset, std::span<char> buffer) {
  std::span<char> unread = buffer;
  while (!unread.empty()) {
    const ssize_t count = ::pread(descriptor, unread.data(), unread.size(), offset.count());
    if (count < 0 && errno == EINTR) continue;
    if (count <= 0) break;
    unread = unread.subspan(count);
    offset += Bytes(count);
  }
  return buffer.size() - unread.size();
}

}  // namespace wavelength
