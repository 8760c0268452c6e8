#include "ingest/file_range.h"

#include <fcntl.h>
#include <sys/sendfile.h>

#include "base/file.h"

namespace wavelength {

Status AppendFileRange(const std::filesystem::path& input_file, Bytes begin, Bytes end,
                       int output_descriptor) {
  WL_ASSIGN_OR_RETURN(const FileDescriptor input, OpenFile(input_file, O_RDONLY));
  for (off_t offset = begin.count(); offset < end.count();) {
    const ssize_t size = ::sendfile(output_descriptor, input.get(), &offset, end.count() - offset);
    if (size == 0) break;
    if (size < 0 && errno != EINTR) return MakeSystemError("copy " + input_file.string());
  }
  return {};
}

}  // namespace wavelength
