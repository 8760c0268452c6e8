#pragma once

#include <filesystem>

#include "ingest/title_builder.h"
#include "replication/publication_client.h"

namespace wavelength {

struct IngestOptions {
  TitleBuildOptions build;
  // Holds each title's files until they are published, and afterwards a record of their version.
  std::filesystem::path work_directory;
  // Whether a file that states no duration may replace a longer title.
  bool allows_shorter = false;
  // Whether a title is built although the cluster has a version of its sources.
  bool forces_build = false;
};

enum class IngestOutcome {
  kPublished,
  kUnchanged,  // The cluster already had the version of these sources, with this name.
};

// Builds and publishes one title, and returns once it is durable and playable. It encodes
// nothing if the cluster has enough intact replicas of the same media sources and options, or if
// an earlier call has left their build. Threads and processes may share a work directory.
// `baseline` is the title's state when the command began.
Result<IngestOutcome> IngestTitle(const ClusterAccess& cluster, const IngestJob& job,
                                  const Publication& baseline, const IngestOptions& options,
                                  const IngestObserver& observer);

}  // namespace wavelength
