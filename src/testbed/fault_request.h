#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "protocol/http_message.h"
#include "scenario/fault.h"

// How `wavelength fault` reaches `wavelength up`: a POST whose body is a [[fault]] table's keys.
namespace wavelength {

inline constexpr std::string_view kFaultPath = "/v1/faults";

// A fault as typed on the command line; the launcher validates it. Empty fields are not sent.
struct FaultArguments {
  std::string action;
  std::string target;
  std::string capacity;
  std::string disk;
  std::vector<std::string> peers;
  std::string direction;
  std::optional<double> offset_seconds;
};

// Applies a fault to the cluster that runs in `state_directory`, and returns the affected nodes.
Result<std::vector<std::string>> SendFaultRequest(const std::filesystem::path& state_directory,
                                                  FaultArguments arguments);

Result<Fault> ParseFaultRequest(const HttpRequest& request);

}  // namespace wavelength
