#include "base/file.h"

#include <fcntl.h>
#include <pwd.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdlib>

#include "base/unit_text.h"

namespace wavelength {
namespace {

Result<FileDescriptor> OpenAndLockDirectory(const std::filesystem::path& directory, int operation) {
  WL_ASSIGN_OR_RETURN(FileDescriptor descriptor, OpenFile(directory, O_RDONLY | O_DIRECTORY));
  if (::flock(descriptor.get(), operation) == 0) return descriptor;
  if (errno != EWOULDBLOCK) return MakeSystemError("flock " + directory.string());
  return MakeError(ErrorCode::kConflict, "{} is in use by another process", directory.string());
}

}  // namespace

Result<Pipe> OpenPipe() {
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) return MakeSystemError("pipe2");
  return Pipe{FileDescriptor(ends[0]), FileDescriptor(ends[1])};
}

Result<FileDescriptor> OpenFile(const std::filesystem::path& path, int flags, mode_t mode) {
  FileDescriptor file(::open(path.c_str(), flags | O_CLOEXEC, mode));
  if (file) return file;
  if (errno == ENOENT) {
    return MakeError(ErrorCode::kNotFound, "{}: no such file or directory", path.native());
  }
  return MakeSystemError(path.native());
}

Result<std::string> ReadFile(const std::filesystem::path& path, Bytes max_size) {
  WL_ASSIGN_OR_RETURN(const FileDescriptor file, OpenFile(path, O_RDONLY));
  std::string contents;
  std::array<char, 1 << 16> buffer;
  while (const ssize_t count = ::read(file.get(), buffer.data(), buffer.size())) {
    if (count < 0 && errno == EINTR) continue;
    if (count < 0) return MakeSystemError(path.native());
    contents.append(buffer.data(), count);
    if (std::ssize(contents) > max_size.count()) {
      return MakeInvalidArgument("{}: file exceeds the limit of {}", path.native(),
                                 FormatBytes(max_size));
    }
  }
  return contents;
}

Status ReadExactly(const FileDescriptor& file, Bytes offset, std::span<char> buffer) {
  const ssize_t size = ::pread(file.get(), buffer.data(), buffer.size(), offset.count());
  if (size < 0) return MakeSystemError("pread");
  if (size == std::ssize(buffer)) return {};
  return MakeError(ErrorCode::kDataLoss, "the file is truncated after offset {}", offset.count());
}

Status WriteAll(int descriptor, std::string_view data) {
  while (!data.empty()) {
    const ssize_t count = ::write(descriptor, data.data(), data.size());
    if (count < 0 && errno == EINTR) continue;
    if (count < 0) return MakeSystemError("write");
    data.remove_prefix(count);
  }
  return {};
}

Status SyncPath(const std::filesystem::path& path) {
  WL_ASSIGN_OR_RETURN(const FileDescriptor file, OpenFile(path, O_RDONLY));
  if (::fsync(file.get()) != 0) return MakeSystemError("fsync").WithContext(path.native());
  return {};
}

Status CreateDirectories(const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::create_directories(path, error);
  if (error) return MakeError(ErrorCode::kIo, "mkdir {}: {}", path.native(), error.message());
  return {};
}

Result<std::vector<std::filesystem::path>> ListDirectory(const std::filesystem::path& path) {
  std::vector<std::filesystem::path> paths;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(path, error), end; !error && entry != end;
       entry.increment(error)) {
    paths.push_back(entry->path());
  }
  if (error) return MakeError(ErrorCode::kIo, "{}: {}", path.native(), error.message());
  std::ranges::sort(paths);
  return paths;
}

Status RemoveRecursively(const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::remove_all(path, error);
  if (error) return MakeError(ErrorCode::kIo, "remove {}: {}", path.native(), error.message());
  return {};
}

Status RenameDurably(const std::filesystem::path& source, const std::filesystem::path& target) {
  if (::rename(source.c_str(), target.c_str()) != 0) {
    return MakeSystemError("rename").WithContext(source.native());
  }
  return SyncPath(std::filesystem::absolute(target).parent_path());
}

Status WriteFileAtomically(const std::filesystem::path& path, std::string_view contents,
                           const WriteOptions& options) {
  std::string temporary_path = path.native() + ".tmp-XXXXXX";
  const FileDescriptor file(::mkostemp(temporary_path.data(), O_CLOEXEC));
  if (!file) return MakeSystemError(path.native());
  const Status status = [&]() -> Status {
    if (::fchmod(file.get(), options.mode) != 0) return MakeSystemError("chmod");
    WL_RETURN_IF_ERROR(WriteAll(file.get(), contents));
    if (options.sync && ::fsync(file.get()) != 0) return MakeSystemError("fsync");
    if (::rename(temporary_path.c_str(), path.c_str()) != 0) return MakeSystemError("rename");
    return {};
  }();
  if (!status) {
    ::unlink(temporary_path.c_str());
    return status.error().WithContext(path.native());
  }
  return options.sync ? SyncPath(path.has_parent_path() ? path.parent_path() : ".") : Status();
}

Result<std::filesystem::path> GetCacheDirectory() {
  if (const char* cache = std::getenv("XDG_CACHE_HOME"); cache != nullptr && *cache == '/') {
    return std::filesystem::path(cache) / "wavelength";
  }
  const char* home = std::getenv("HOME");
  if (home == nullptr || *home != '/') {
    const passwd* user = ::getpwuid(::getuid());
    if (!user) return MakeInvalidArgument("the cache needs an absolute XDG_CACHE_HOME or HOME");
    home = user->pw_dir;
  }
  return std::filesystem::path(home) / ".cache" / "wavelength";
}

Result<FileDescriptor> LockDirectory(const std::filesystem::path& directory) {
  return OpenAndLockDirectory(directory, LOCK_EX);
}

Result<FileDescriptor> TryLockDirectory(const std::filesystem::path& directory) {
  return OpenAndLockDirectory(directory, LOCK_EX | LOCK_NB);
}

Result<TemporaryDirectory> TemporaryDirectory::Create(const std::filesystem::path& parent) {
  std::string path = parent / "wavelength-XXXXXX";
  if (::mkdtemp(path.data()) == nullptr) return MakeSystemError(parent.native());
  return TemporaryDirectory(path);
}

TemporaryDirectory::~TemporaryDirectory() {
  std::error_code ignored;
  if (!path_.empty()) std::filesystem::remove_all(path_, ignored);
}

}  // namespace wavelength
