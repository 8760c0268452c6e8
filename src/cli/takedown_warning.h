#pragma once

#include <set>
#include <string>

#include "net/cluster_client.h"

namespace wavelength {

// Warns of each of `title_ids`, which are in the form NFC, that a takedown keeps from playing.
void WarnOfTakedowns(const ClusterAccess& cluster, const std::set<std::string>& title_ids);

}  // namespace wavelength
