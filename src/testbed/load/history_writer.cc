#include "testbed/load/history_writer.h"

#include <fcntl.h>

#include "base/file.h"

namespace wavelength {
namespace {

constexpr size_t kBlockSize = 32 * 1024;

}  // namespace

Status ViewerHistoryWriter::Open(const std::filesystem::path& path) {
  WL_ASSIGN_OR_RETURN(file_, OpenFile(path, O_WRONLY | O_CREAT | O_TRUNC));
  unwritten_text_ = kViewerEventHeader;
  return {};
}

void ViewerHistoryWriter::AppendEvent(const ViewerEvent& event) {
  unwritten_text_ += FormatViewerEvent(event);
  if (unwritten_text_.size() >= kBlockSize) Flush();
}

Status ViewerHistoryWriter::Flush() {
  if (file_ && status_) status_ = WriteAll(file_.get(), unwritten_text_);
  unwritten_text_.clear();
  return status_;
}

}  // namespace wavelength
