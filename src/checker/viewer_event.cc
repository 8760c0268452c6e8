#include "checker/viewer_event.h"

#include <algorithm>
#include <array>

#include "base/number_text.h"
#include "base/table_reader.h"

namespace wavelength {
namespace {

constexpr auto kKindNames = std::to_array<std::string_view>(
    {"admitted",       "queued",        "refused",     "started",
     "seek_completed", "resumed",       "stall_ended", "rendition_changed",
     "seek_started",   "paused",        "stalled",     "suspended",
     "lost",           "ended",         "connected",   "disconnected",
     "played_bytes",   "load_lateness", "requested",   "call_connected",
     "first_byte",     "gap",           "duplicate",   "corrupt",
     "overflow"});
static_assert(kKindNames.size() == static_cast<size_t>(ViewerEventKind::kOverflow) + 1);

Result<ViewerEvent> ParseViewerEvent(const TableRow& row) {
  WL_ASSIGN_OR_RETURN(const int64_t time_us, row.GetInteger("time_us"));
  WL_ASSIGN_OR_RETURN(const int64_t viewer, row.GetInteger("viewer"));
  WL_ASSIGN_OR_RETURN(const int64_t latency_us, row.GetInteger("latency_us"));
  WL_ASSIGN_OR_RETURN(const int64_t value, row.GetInteger("value"));
  const auto* kind_name = std::ranges::find(kKindNames, row.GetText("event"));
  if (kind_name == kKindNames.end()) return row.MakeCellError("event", "is unknown");
  const auto stream_id = ParseNumber<StreamId>(row.GetText("stream_id"), 16);
  if (!stream_id) return row.MakeCellError("stream_id", "is not hexadecimal");
  return ViewerEvent{.time = Duration(time_us),
                     .viewer = viewer,
                     .stream_id = *stream_id,
                     .kind = static_cast<ViewerEventKind>(kind_name - kKindNames.begin()),
                     .latency = Duration(latency_us),
                     .value = value,
                     .detail = std::string(row.GetText("detail"))};
}

}  // namespace

std::string FormatViewerEvent(const ViewerEvent& event) {
  std::string detail = event.detail;
  std::ranges::replace_if(
      detail,
      [](unsigned char character) { return std::isalnum(character) == 0 && character != '-'; },
      '_');
  return fmt::format("{},{},{:016x},{},{},{},{}\n", event.time.count(), event.viewer,
                     event.stream_id, kKindNames.at(static_cast<size_t>(event.kind)),
                     event.latency.count(), event.value, detail);
}

Result<std::vector<ViewerEvent>> ParseViewerEvents(std::string_view text) {
  const std::vector<TableColumn> columns = {{"time_us"},    {"viewer"}, {"stream_id"}, {"event"},
                                            {"latency_us"}, {"value"},  {"detail"}};
  std::vector<ViewerEvent> events;
  WL_RETURN_IF_ERROR(ReadTable(text, columns, [&](const TableRow& row) -> Status {
    WL_ASSIGN_OR_RETURN(events.emplace_back(), ParseViewerEvent(row));
    return {};
  }));
  return events;
}

}  // namespace wavelength
