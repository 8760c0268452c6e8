#pragma once

#include <sys/types.h>

#include <filesystem>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/file_descriptor.h"
#include "base/result.h"
#include "base/units.h"

namespace wavelength {

// open(2) with O_CLOEXEC. A missing file is kNotFound.
Result<FileDescriptor> OpenFile(const std::filesystem::path& path, int flags, mode_t mode = 0644);

struct Pipe {
  FileDescriptor reader;
  FileDescriptor writer;
};
// pipe2(2) with O_CLOEXEC.
Result<Pipe> OpenPipe();

// Reads a file or pipe to its end; refuses one that exceeds `max_size`.
Result<std::string> ReadFile(const std::filesystem::path& path, Bytes max_size = 256_MiB);

// Fills `buffer` from `offset` of a file. A file that ends earlier is kDataLoss.
Status ReadExactly(const FileDescriptor& file, Bytes offset, std::span<char> buffer);

// Writes all of `data` to a blocking descriptor.
Status WriteAll(int descriptor, std::string_view data);

// fsync(2) of a file or directory.
Status SyncPath(const std::filesystem::path& path);

// Creates a directory and its missing parents.
Status CreateDirectories(const std::filesystem::path& path);

// The paths of a directory's entries, sorted.
Result<std::vector<std::filesystem::path>> ListDirectory(const std::filesystem::path& path);

// Removes a file, or a directory with its contents. Succeeds if `path` does not exist.
Status RemoveRecursively(const std::filesystem::path& path);

// Renames a file or directory, and returns once the new name is durable.
Status RenameDurably(const std::filesystem::path& source, const std::filesystem::path& target);

struct WriteOptions {
  bool sync = true;  // Return only once the contents and the directory entry are durable.
  mode_t mode = 0644;
};

// Replaces `path` by renaming a temporary file, so that a reader never sees partial contents.
Status WriteFileAtomically(const std::filesystem::path& path, std::string_view contents,
                           const WriteOptions& options = {});

// $XDG_CACHE_HOME/wavelength, or else ~/.cache/wavelength. Does not create it.
Result<std::filesystem::path> GetCacheDirectory();

// Waits for an exclusive flock(2), which lasts as long as the returned descriptor.
Result<FileDescriptor> LockDirectory(const std::filesystem::path& directory);

// The same, but fails with kConflict instead of waiting.
Result<FileDescriptor> TryLockDirectory(const std::filesystem::path& directory);

// A new private directory that is removed, with its contents, on destruction.
class TemporaryDirectory {
 public:
  static Result<TemporaryDirectory> Create(
      const std::filesystem::path& parent = std::filesystem::temp_directory_path());

  TemporaryDirectory(TemporaryDirectory&& other) noexcept : path_(std::exchange(other.path_, {})) {}
  TemporaryDirectory& operator=(TemporaryDirectory&&) = delete;
  ~TemporaryDirectory();

  const std::filesystem::path& path() const { return path_; }

 private:
  explicit TemporaryDirectory(std::filesystem::path path) : path_(std::move(path)) {}

  std::filesystem::path path_;
};

}  // namespace wavelength
