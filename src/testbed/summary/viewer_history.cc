#include "testbed/summary/viewer_history.h"

#include <algorithm>

#include "base/file.h"
#include "base/parallel_for.h"

namespace wavelength {

Result<std::vector<ViewerHistory>> ReadViewerHistories(
    std::span<const std::filesystem::path> files) {
  std::vector<ViewerHistory> histories(files.size());
  WL_RETURN_IF_ERROR(TryRunInParallel(files.size(), 0, [&](size_t index) -> Status {
    WL_ASSIGN_OR_RETURN(const std::string text, ReadFile(files[index], 16_GiB));
    Result<std::vector<ViewerEvent>> events = ParseViewerEvents(text);
    if (!events) return events.error().WithContext(files[index].string());
    std::ranges::stable_sort(*events, {}, &ViewerEvent::viewer);
    histories[index] = {files[index].stem(), *std::move(events)};
    return {};
  }));
  return histories;
}

}  // namespace wavelength
