#pragma once

#include <filesystem>
#include <string>

#include "base/file_descriptor.h"
#include "checker/viewer_event.h"

namespace wavelength {

// Writes a viewer history file in large blocks. Not thread-safe.
class ViewerHistoryWriter {
 public:
  // Without this call, events are discarded.
  Status Open(const std::filesystem::path& path);
  void AppendEvent(const ViewerEvent& event);
  // Also returns the failure of any earlier write.
  Status Flush();

 private:
  FileDescriptor file_;
  std::string unwritten_text_;
  Status status_;
};

}  // namespace wavelength
