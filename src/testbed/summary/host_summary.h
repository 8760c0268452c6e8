#pragma once

#include <boost/json/object.hpp>
#include <span>

#include "base/toml_value.h"
#include "testbed/summary/host_sampler.h"

namespace wavelength {

struct HostHistory {
  std::string name;
  std::vector<HostSample> samples;  // Ascending in time.
};

// Reads the files in parallel. A host has the name of its file, without the extension.
Result<std::vector<HostHistory>> ReadHostHistories(std::span<const std::filesystem::path> files);

// Returns the keys `usage_by_thread`, `traffic_by_role`, `usage_by_host_roles` and `usage_by_host`
// of report.json: the mean rates between the samples that are nearest to the ends of
// `unix_interval`. A host for which those are the same sample is left out.
boost::json::object SummarizeHosts(std::span<const HostHistory> hosts,
                                   ValueInterval<Duration> unix_interval);

}  // namespace wavelength
