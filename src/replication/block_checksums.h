#pragma once

#include <filesystem>
#include <functional>
#include <span>
#include <stop_token>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/units.h"
#include "protocol/title.pb.h"

// A manifest has one checksum for each file. Block checksums, which verify a part of a file, are
// derived from the same bytes as that checksum; docs/replication.md has their format.
namespace wavelength {

inline constexpr Bytes kChecksumBlockSize = 32_KiB;

using BlockChecksums = std::vector<uint32_t>;

// Depends on the file's checksum and the block's index, so it also detects a misplaced block.
uint32_t ComputeBlockChecksum(std::string_view block, uint64_t file_checksum, int64_t block_index);

// Is called with the size of each read, and may sleep. An error ends the file's verification.
using ReadPacer = std::function<Status(Bytes size)>;

Status CheckNotStopping(const std::stop_token& stop);

// Reads a file to its end. kDataLoss if that fails, or its checksum is not that of `expected`.
Result<BlockChecksums> VerifyFileContents(int descriptor, const pb::TitleFile& expected,
                                          const ReadPacer& pace_read = {});

// Reads every byte of a file.
Result<pb::TitleFile> DescribeTitleFile(const std::filesystem::path& path);

std::filesystem::path GetBlockChecksumPath(const std::filesystem::path& file_path);
// Does not sync, because they can be derived again.
Status SaveBlockChecksums(const std::filesystem::path& file_path, const BlockChecksums& checksums);
// Fails unless the stored checksums have this release's format and the count for `file_size`.
Result<BlockChecksums> LoadBlockChecksums(const std::filesystem::path& file_path, Bytes file_size);

// pread(2) until `buffer` is full, the file ends or a read fails. Returns the size read.
size_t ReadFileRange(int descriptor, Bytes offset, std::span<char> buffer);

}  // namespace wavelength
