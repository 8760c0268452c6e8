#pragma once

#include <filesystem>
#include <optional>
#include <string_view>

#include "net/cluster_client.h"
#include "protocol/title.pb.h"
#include "replication/publication_client.h"

// The client side of publishing. All functions block, are thread-safe and are safe to repeat.
namespace wavelength {

using WarningListener = std::function<void(std::string_view message)>;

struct PublishOptions {
  std::optional<pb::TitleSource> source;
  // The directory lacks the media files. They are those of the client's initial version, so only
  // its origins get the new one.
  bool reuses_media = false;
};

// Publishes the files of `directory`, which has no subdirectories: exactly one catalog file of one
// title (*.catalog), its media (*.ts), and others that controllers also need, such as subtitles.
// File names consist of letters, digits, '.', '_' and '-'.
//
// Copies the files to the title's origins, which verify and sync them, and then records the version
// in the store, where it replaces any earlier version of that ID. Returns when the title is durable
// and playable. After a failure it is either unpublished or complete, and a repeated call skips
// the files that have arrived, and replaces those that are damaged. `manifest` is that of
// `directory`.
Status PublishTitle(
    PublicationClient& client, const pb::TitleManifest& manifest,
    const std::filesystem::path& directory, const LabelChange& label = {},
    const WarningListener& report_warning = [](std::string_view) {},
    const PublishOptions& options = {});

// Writes the files of the client's initial version, except its media, to `directory`.
Status DownloadTitleFiles(PublicationClient& client, const std::filesystem::path& directory);

// Removes a title from the catalog; playing streams finish. kNotFound if it is not published.
Status RemoveTitle(const ClusterAccess& cluster, std::string_view title_id);

// Writes the records of all published titles, and returns their number. Refuses an existing `path`,
// so that a backup of a lost store cannot replace the last good one.
Result<int> SaveBackupFile(const ClusterAccess& cluster, const std::filesystem::path& path);

struct RestoreSummary {
  int title_count = 0;  // In the backup.
  pb::RestoreReply reply;
};

// Recovers the records of a backup, with the later changes that the origins know.
Result<RestoreSummary> RestoreBackupFile(const ClusterAccess& cluster,
                                         const std::filesystem::path& path);

}  // namespace wavelength
