#pragma once

#include "scenario/request_source.h"

namespace wavelength {

// Generates the requests of scenario.load, which must be set. Viewers are numbered from 0 in order
// of arrival. Memory is proportional to the viewers that have a request left.
std::unique_ptr<RequestSource> MakeRequestGenerator(const Scenario& scenario);

}  // namespace wavelength
