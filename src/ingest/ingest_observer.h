#pragma once

#include <functional>
#include <string_view>

namespace wavelength {

// Receives the state of the work on one title.
struct IngestObserver {
  std::function<void(double fraction)> report_progress = [](double) {};
  std::function<void(std::string_view message)> report_warning = [](std::string_view) {};
};

}  // namespace wavelength
