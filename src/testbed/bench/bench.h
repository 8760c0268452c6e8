#pragma once

#include <boost/json/object.hpp>
#include <filesystem>

#include "base/result.h"

namespace wavelength {

// Runs a scenario (see RunScenario), checks its history, and writes report.json and report.html to
// `output_directory`. Returns the contents of report.json; a broken promise is not an error here.
Result<boost::json::object> RunBench(const std::filesystem::path& scenario_file,
                                     const std::filesystem::path& output_directory);

}  // namespace wavelength
