#include "replication/replica_file.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "replication/title_manifest.h"

namespace wavelength {

namespace fs = std::filesystem;

namespace {

fs::file_time_type ReadChangeTime(const std::string& path) {
  struct stat status{};
  if (::stat(path.c_str(), &status) != 0) return fs::file_time_type::min();
  return std::chrono::file_clock::from_sys(
      std::chrono::sys_seconds(std::chrono::seconds(status.st_ctim.tv_sec)) +
      std::chrono::nanoseconds(status.st_ctim.tv_nsec));
}

}  // namespace

VerifyingReader::VerifyingReader(std::shared_ptr<ReplicaFile> file, FileDescriptor descriptor,
                                 BlockChecksums checksums)
    : file_(std::move(file)),
      descriptor_(std::move(descriptor)),
      checksums_(std::move(checksums)) {}

Bytes VerifyingReader::size() const { return Bytes(file_->expected().size_bytes()); }

std::pair<Bytes, Bytes> VerifyingReader::AlignToBlocks(Bytes offset, Bytes size) const {
  const auto round_down = [](Bytes value) {
    return value - Bytes(value.count() % kChecksumBlockSize.count());
  };
  return {round_down(offset),
          std::min(round_down(offset + size + kChecksumBlockSize - 1_B), this->size())};
}

VerifiedRange VerifyingReader::ReadIntactPrefix(Bytes offset, Bytes size) const {
  const auto [start, end] = AlignToBlocks(offset, size);
  const size_t buffer_size = (end - start).count();
  // NOLINTNEXTLINE(modernize-avoid-c-arrays)
  VerifiedRange range{std::make_unique_for_overwrite<char[]>(buffer_size)};
  const std::string_view blocks(
      range.blocks.get(), ReadFileRange(descriptor(), start, {range.blocks.get(), buffer_size}));
  Bytes intact_end = start;
  while (intact_end < end) {
    const int64_t index = intact_end.count() / kChecksumBlockSize.count();
    const Bytes block_size = std::min(kChecksumBlockSize, end - intact_end);
    const std::string_view block = blocks.substr((intact_end - start).count(), block_size.count());
    if (std::ssize(block) != block_size.count() ||
        ComputeBlockChecksum(block, file_->expected().checksum(), index) != checksums_[index]) {
      file_->MarkDamaged(MakeError(ErrorCode::kDataLoss,
                                   "the block at offset {} is unreadable or has a wrong checksum",
                                   intact_end.count()));
      break;
    }
    intact_end += block_size;
  }
  if (intact_end > offset) {
    range.bytes =
        blocks.substr((offset - start).count(), std::min(size, intact_end - offset).count());
  }
  return range;
}

ReplicaFile::ReplicaFile(const fs::path& path, pb::TitleFile expected,
                         fs::file_time_type verification_time,
                         std::function<void(const Error&)> on_damage)
    : path_(path),
      expected_(std::move(expected)),
      on_damage_(std::move(on_damage)),
      verification_time_(verification_time),
      verified_change_time_(verification_time) {}

bool ReplicaFile::LacksBlockChecksums() const {
  std::error_code ignored;
  return IsMediaFileName(expected_.name()) && !fs::exists(GetBlockChecksumPath(path_), ignored);
}

Result<VerifyingReader> ReplicaFile::Open() {
  WL_ASSIGN_OR_RETURN(FileDescriptor descriptor, OpenDescriptor());
  const bool is_media = IsMediaFileName(expected_.name());
  Result<BlockChecksums> checksums = is_media
                                         ? LoadBlockChecksums(path_, Bytes(expected_.size_bytes()))
                                         : DeriveBlockChecksums(descriptor.get(), {});
  if (!checksums && is_media) {
    // Reading all of the media takes seconds, so it must occupy neither every thread nor the disk.
    if (is_damaged_) return MakeError(ErrorCode::kDataLoss, "{} is damaged", expected_.name());
    if (is_deriving_checksums_.exchange(true)) {
      return MakeError(ErrorCode::kUnavailable, "{} is being verified", expected_.name());
    }
    checksums = DeriveBlockChecksums(descriptor.get(), {});
    is_deriving_checksums_ = false;
  }
  if (!checksums) return checksums.error();
  return VerifyingReader(shared_from_this(), std::move(descriptor), std::move(*checksums));
}

Result<std::string> ReplicaFile::ReadContents() {
  WL_ASSIGN_OR_RETURN(const VerifyingReader reader, Open());
  const VerifiedRange range = reader.ReadIntactPrefix(0_B, reader.size());
  if (std::ssize(range.bytes) == expected_.size_bytes()) return std::string(range.bytes);
  return MakeError(ErrorCode::kDataLoss, "{} is damaged", expected_.name());
}

Status ReplicaFile::VerifyContents(const ReadPacer& pace_read) {
  WL_RETURN_IF_ERROR(CheckAttributes());  // Opening a FIFO would block.
  WL_ASSIGN_OR_RETURN(const FileDescriptor descriptor, OpenDescriptor());
  WL_RETURN_IF_ERROR(DeriveBlockChecksums(descriptor.get(), pace_read));
  return {};
}

Result<bool> ReplicaFile::CheckAttributes() {
  std::error_code error;
  const uintmax_t size = fs::file_size(path_, error);
  if (error) return MarkDamaged({ErrorCode::kDataLoss, error.message()});
  if (std::cmp_not_equal(size, expected_.size_bytes())) {
    return MarkDamaged(MakeError(ErrorCode::kDataLoss, "it has {} bytes instead of {}", size,
                                 expected_.size_bytes()));
  }
  return fs::last_write_time(path_, error) > verification_time_.load();
}

bool ReplicaFile::HasChangedInode() const {
  return ReadChangeTime(path_) > verified_change_time_.load();
}

Error ReplicaFile::MarkDamaged(const Error& cause) {
  Error error =
      MakeError(ErrorCode::kDataLoss, "{} is damaged: {}", expected_.name(), cause.message);
  if (!is_damaged_.exchange(true)) on_damage_(error);
  return error;
}

Result<FileDescriptor> ReplicaFile::OpenDescriptor() {
  FileDescriptor descriptor(::open(path_.c_str(), O_RDONLY | O_CLOEXEC));
  if (descriptor) return descriptor;
  const bool lacks_resources = errno == EMFILE || errno == ENFILE || errno == ENOMEM;
  const Error error = MakeSystemError("open");
  return lacks_resources ? error.WithContext(expected_.name()) : MarkDamaged(error);
}

Result<BlockChecksums> ReplicaFile::DeriveBlockChecksums(int descriptor,
                                                         const ReadPacer& pace_read) {
  std::error_code ignored;
  const fs::file_time_type modification_time = fs::last_write_time(path_, ignored);
  const fs::file_time_type change_time = ReadChangeTime(path_);
  // The pacer loads each range, so the kernel must not read ahead of it.
  if (pace_read) posix_fadvise(descriptor, 0, 0, POSIX_FADV_RANDOM);
  Result<BlockChecksums> checksums = VerifyFileContents(descriptor, expected_, pace_read);
  if (!checksums) {
    const Error& error = checksums.error();
    return error.code == ErrorCode::kDataLoss ? MarkDamaged(error) : error;
  }
  // The size of an intact file differs only from a damaged manifest.
  WL_RETURN_IF_ERROR(CheckAttributes());
  verification_time_ = modification_time;
  verified_change_time_ = change_time;
  if (!IsMediaFileName(expected_.name())) return checksums;
  const Result<BlockChecksums> stored = LoadBlockChecksums(path_, Bytes(expected_.size_bytes()));
  if (stored && *stored == *checksums) return checksums;
  if (const Status status = SaveBlockChecksums(path_, *checksums); !status) {
    spdlog::warn("Cannot store block checksums: {}", status.error().message);
  }
  return checksums;
}

}  // namespace wavelength
