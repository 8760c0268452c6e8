#include "scenario/request_source.h"

#include <boost/algorithm/string/predicate.hpp>
#include <cmath>

#include "base/file.h"
#include "base/number_text.h"
#include "base/table_reader.h"
#include "scenario/request_generator.h"

namespace wavelength {
namespace {

constexpr Bytes kMaxRequestsFileSize = 2_GiB;
constexpr Bytes kMaxClientBuffer = 1024_GiB;

// A play with ViewerRequest::replaces_stream.
constexpr std::string_view kReplaceActionName = "replace";

// By ViewerAction, and then kReplaceActionName.
const std::vector<std::string_view>& GetActionNames() {
  static const std::vector<std::string_view> names = {"play", "pause",  "resume",          "seek",
                                                      "stop", "vanish", kReplaceActionName};
  return names;
}

class RequestList final : public RequestSource {
 public:
  explicit RequestList(std::vector<ViewerRequest> requests) : requests_(std::move(requests)) {}

  std::optional<ViewerRequest> ReadNext() override {
    if (next_index_ == requests_.size()) return std::nullopt;
    return requests_[next_index_++];
  }

 private:
  std::vector<ViewerRequest> requests_;
  size_t next_index_ = 0;
};

// Parses the cell "COLUMN-N" for an N below `count`.
Result<uint32_t> ParseIndexedName(const TableRow& row, std::string_view column, uint32_t count) {
  const std::string_view text = row.GetText(column);
  const std::string prefix = fmt::format("{}-", column);
  if (boost::istarts_with(text, prefix)) {
    const auto index = ParseNumber<uint32_t>(text.substr(prefix.size()));
    if (index && *index < count) return *index;
  }
  return row.MakeCellError(
      column,
      fmt::format("is not {0}-N with N below the scenario's {0}_count = {1}", column, count));
}

Status ParsePlayCells(const TableRow& row, const Scenario& scenario, ViewerRequest& request) {
  WL_ASSIGN_OR_RETURN(request.title_index,
                      ParseIndexedName(row, "title", scenario.catalog.title_count));
  WL_ASSIGN_OR_RETURN(request.region_index,
                      ParseIndexedName(row, "region", scenario.topology.region_count));
  WL_ASSIGN_OR_RETURN(const int64_t buffer_size, row.GetInteger("client_buffer_bytes"));
  if (buffer_size <= 0 || Bytes(buffer_size) > kMaxClientBuffer) {
    return row.MakeCellError("client_buffer_bytes", "is not between 1 byte and 1 TiB");
  }
  request.buffer_size = Bytes(buffer_size).ScaleBy(scenario.byte_scale);
  return {};
}

Result<ViewerRequest> ParseRequest(const TableRow& row, const Scenario& scenario) {
  ViewerRequest request;
  WL_ASSIGN_OR_RETURN(const double seconds, row.GetNumber("time_s"));
  if (seconds < 0 || seconds > 1e9) return row.MakeCellError("time_s", "is not between 0 and 1e9");
  request.time = FromSeconds(seconds);
  WL_ASSIGN_OR_RETURN(request.viewer, row.GetInteger("viewer"));
  if (request.viewer < 0) return row.MakeCellError("viewer", "is negative");
  const Result<size_t> action = FindNameIndex(row.GetText("action"), GetActionNames());
  if (!action) return row.MakeCellError("action", "is unknown; " + action.error().message);
  request.replaces_stream = GetActionNames()[*action] == kReplaceActionName;
  if (!request.replaces_stream) request.action = static_cast<ViewerAction>(*action);

  const bool is_play = request.action == ViewerAction::kPlay;
  if (is_play) WL_RETURN_IF_ERROR(ParsePlayCells(row, scenario, request));
  if (request.action == ViewerAction::kSeek || (is_play && !row.GetText("position").empty())) {
    WL_ASSIGN_OR_RETURN(request.position, row.GetNumber("position"));
    if (request.position < 0 || request.position > 1) {
      return row.MakeCellError("position", "is not a fraction between 0 and 1");
    }
  }
  return request;
}

Result<std::vector<ViewerRequest>> ReadRequestsFile(const Scenario& scenario) {
  const std::vector<TableColumn> columns = {{"time_s"},  {"viewer"}, {"action"},
                                            {"title"},   {"region"}, {"client_buffer_bytes"},
                                            {"position"}};
  const Result<std::string> text = ReadFile(scenario.requests_file, kMaxRequestsFileSize);
  if (!text) return text.error().WithContext("requests");
  std::vector<ViewerRequest> requests;
  const Status status = ReadTable(*text, columns, [&](const TableRow& row) -> Status {
    WL_ASSIGN_OR_RETURN(const ViewerRequest request, ParseRequest(row, scenario));
    if (!requests.empty() && request.time < requests.back().time) {
      return row.MakeCellError("time_s", "is before the previous row; sort the rows by time");
    }
    requests.push_back(request);
    return {};
  });
  if (!status) return status.error().WithContext(scenario.requests_file.string());
  std::erase_if(requests, [&](const auto& request) { return request.time > scenario.duration; });
  return requests;
}

}  // namespace

Result<std::unique_ptr<RequestSource>> OpenRequestSource(const Scenario& scenario) {
  if (scenario.load) return MakeRequestGenerator(scenario);
  std::vector<ViewerRequest> requests;
  if (!scenario.requests_file.empty()) {
    WL_ASSIGN_OR_RETURN(requests, ReadRequestsFile(scenario));
  }
  return std::make_unique<RequestList>(std::move(requests));
}

std::string FormatRequestsFile(RequestSource& source, double byte_scale) {
  std::string text = "time_s,viewer,action,title,region,client_buffer_bytes,position\n";
  while (const std::optional<ViewerRequest> request = source.ReadNext()) {
    const std::string play_cells =
        request->action == ViewerAction::kPlay
            ? fmt::format("title-{},region-{},{}", request->title_index, request->region_index,
                          std::llround(request->buffer_size.count() / byte_scale))
            : ",,";
    text += fmt::format("{:.6f},{},{},{},{}\n", ToSeconds(request->time), request->viewer,
                        request->replaces_stream
                            ? kReplaceActionName
                            : GetActionNames().at(static_cast<size_t>(request->action)),
                        play_cells, request->position);
  }
  return text;
}

}  // namespace wavelength
