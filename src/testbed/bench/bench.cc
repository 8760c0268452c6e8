#include "testbed/bench/bench.h"

#include <boost/json/value_from.hpp>

#include "base/file.h"
#include "catalog/catalog_file.h"
#include "checker/checker.h"
#include "protocol/json_text.h"
#include "testbed/bench/html_report.h"
#include "testbed/bench/scenario_run.h"

namespace wavelength {
namespace {

// One key on each line, so that reports can be searched and compared as text.
std::string FormatReportJson(const boost::json::object& json) {
  std::vector<std::string> lines;
  for (const auto& [key, value] : json)
    lines.push_back(fmt::format("  {}: {}", FormatJson(key), FormatJson(value)));
  return fmt::format("{{\n{}\n}}\n", fmt::join(lines, ",\n"));
}

}  // namespace

Result<boost::json::object> RunBench(const std::filesystem::path& scenario_file,
                                     const std::filesystem::path& output_directory) {
  WL_ASSIGN_OR_RETURN(const Scenario scenario, LoadScenario(scenario_file));
  if (!scenario.load && scenario.requests_file.empty()) {
    return MakeInvalidArgument("{}: the key requests or a [load] table is required",
                               scenario_file.string());
  }
  WL_ASSIGN_OR_RETURN(ScenarioRecord record,
                      RunScenario(scenario, std::filesystem::absolute(scenario_file),
                                  std::filesystem::current_path() / output_directory));
  if (const std::filesystem::path& directory = record.history.cluster.catalog.directory;
      !directory.empty()) {
    WL_ASSIGN_OR_RETURN(record.history.titles, OpenCatalogDirectory(directory));
  }
  const HistoryReport report = CheckHistory(std::move(record.history));

  boost::json::object json = ConvertReportToJson(report);
  json["crash_count"] = record.crashes.size();
  json["crashes"] = boost::json::value_from(record.crashes);
  json["usage_by_role"] = record.role_usage;
  json["faults"] = record.faults;
  json["seed"] = scenario.seed;
  json["duration_s"] = ToSeconds(scenario.duration);
  json["byte_scale"] = scenario.byte_scale;
  WL_RETURN_IF_ERROR(
      WriteFileAtomically(output_directory / "report.html",
                          FormatHtmlReport(scenario_file.filename().string(), report, json)));
  WL_RETURN_IF_ERROR(WriteFileAtomically(output_directory / "report.json", FormatReportJson(json)));
  return json;
}

}  // namespace wavelength
