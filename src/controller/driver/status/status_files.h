#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "base/units.h"
#include "protocol/monitor.pb.h"

namespace wavelength {

// A controller's copy on disk of the resources' history and the refusal counts; docs/runbook.md has
// the format. They are only figures, so no write is synced, and a failed write or a damaged file is
// ignored. Every method blocks. Thread-safe.
class StatusFiles {
 public:
  explicit StatusFiles(const std::filesystem::path& data_directory)
      : directory_(data_directory / "status") {}

  // Replaces a page that ends a multiple of kHistoryDuration earlier.
  void SavePage(const pb::HistoryPage& page) const;
  // The pages that end within kHistoryDuration before `unix_time`.
  std::vector<pb::HistoryPage> LoadPages(Duration unix_time) const;

  void SaveSummary(const pb::LogSummary& summary) const;
  std::optional<pb::LogSummary> LoadSummary() const;

 private:
  const std::filesystem::path directory_;
};

}  // namespace wavelength
