#pragma once

#include <filesystem>
#include <string_view>

#include "net/cluster_client.h"

// The client side of publishing. Both functions block, are thread-safe and are safe to repeat.
namespace wavelength {

// Publishes the files of `directory`, which has no subdirectories: exactly one catalog file of one
// title (*.catalog), its media (*.ts), and others that controllers also need, such as subtitles.
// File names consist of letters, digits, '.', '_' and '-'.
//
// Copies the files to the title's origins, which verify and sync them, and then records the version
// in the store, where it replaces any earlier version of that ID. Returns when the title is durable
// and playable. After a failure it is either unpublished or complete, and a repeated call skips
// the files that have arrived.
Status PublishTitle(const ClusterAccess& cluster, const std::filesystem::path& directory);

// Removes a title from the catalog; playing streams finish. kNotFound if it is not published.
Status RemoveTitle(const ClusterAccess& cluster, std::string_view title_id);

}  // namespace wavelength
