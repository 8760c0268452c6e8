#pragma once

#include <filesystem>
#include <memory>
#include <vector>

#include "catalog/title.h"
#include "replication/replica_file.h"

namespace wavelength {

// Ordered from the worst.
enum class ReplicaState {
  kAbsent,
  kMediaDamaged,      // Some reads of its media fail.
  kOtherFileDamaged,  // Such as subtitles.
  kIntact,
};

// One installed version of a title. Thread-safe. A repair creates another object.
struct Replica {
  // Null if the manifest lists no such file.
  std::shared_ptr<ReplicaFile> FindFile(std::string_view name) const;
  bool HasIntactFile(const pb::TitleFile& expected) const;
  bool HasDamagedFile() const;
  // `manifest` is that of the title's record; the replica's own may be damaged.
  ReplicaState GetState(const pb::TitleManifest& manifest) const;

  std::string title_id;
  uint64_t version = 0;
  std::vector<std::shared_ptr<ReplicaFile>> files;  // Those of the manifest, then the manifest.
  std::shared_ptr<const Title> title;               // Null if its catalog file does not open.
};

// Writes the manifest, which makes `directory` a replica. Its files must have been verified.
Status WriteReplicaManifest(const std::filesystem::path& directory,
                            const pb::TitleManifest& manifest, bool is_durable);

using DamageListener = std::function<void(const std::string& title_id, const Error& damage)>;

// Reads the manifest and the index of the catalog file, and checks the size of each file. Fails
// only without a valid manifest of the version that `directory` is named after. `former` may be
// null. Its intact files and its title are kept, because readers and streams refer to them.
Result<std::shared_ptr<const Replica>> OpenReplica(const std::filesystem::path& directory,
                                                   const Replica* former,
                                                   const DamageListener& on_damage);

}  // namespace wavelength
