#include "replication/replica.h"

#include <xxhash.h>

#include <algorithm>

#include "base/file.h"
#include "base/number_text.h"
#include "catalog/catalog_file.h"
#include "replication/file_type.h"
#include "replication/title_manifest.h"

namespace wavelength {
namespace {

namespace fs = std::filesystem;

constexpr char kManifestName[] = ".manifest";  // Not a valid name for a title's own file.

pb::TitleFile DescribeManifestFile(std::string_view contents) {
  pb::TitleFile file;
  file.set_name(kManifestName);
  file.set_size_bytes(std::ssize(contents));
  file.set_checksum(XXH3_64bits(contents.data(), contents.size()));
  return file;
}

// The title keeps no descriptor, and a failure to read it marks `file` as damaged.
Result<std::shared_ptr<const Title>> OpenTitle(const fs::path& directory,
                                               const std::shared_ptr<ReplicaFile>& file) {
  WL_ASSIGN_OR_RETURN(const auto title, OpenTitleDirectory(directory));
  if (FormatHexWord(title->version()) != directory.filename()) {
    return MakeError(ErrorCode::kDataLoss, "it has version {}", FormatHexWord(title->version()));
  }
  return title->CopyToMemory([file] { return file->ReadContents(); });
}

}  // namespace

std::shared_ptr<ReplicaFile> Replica::FindFile(std::string_view name) const {
  const auto file = std::ranges::find_if(
      files, [&](const auto& candidate) { return candidate->expected().name() == name; });
  return file != files.end() ? *file : nullptr;
}

bool Replica::HasIntactFile(const pb::TitleFile& expected) const {
  const auto file = FindFile(expected.name());
  return file && !file->is_damaged() && file->expected().checksum() == expected.checksum() &&
         file->expected().size_bytes() == expected.size_bytes();
}

bool Replica::HasDamagedFile() const {
  return std::ranges::any_of(files, &ReplicaFile::is_damaged);
}

ReplicaState Replica::GetState(const pb::TitleManifest& manifest) const {
  if (!title) return ReplicaState::kMediaDamaged;
  ReplicaState state = HasDamagedFile() ? ReplicaState::kOtherFileDamaged : ReplicaState::kIntact;
  for (const pb::TitleFile& file : manifest.files()) {
    if (HasIntactFile(file)) continue;
    if (IsMediaFileName(file.name())) return ReplicaState::kMediaDamaged;
    state = ReplicaState::kOtherFileDamaged;
  }
  return state;
}

Status WriteReplicaManifest(const fs::path& directory, const pb::TitleManifest& manifest,
                            bool is_durable) {
  WL_RETURN_IF_ERROR(RemoveIfOtherType(directory / kManifestName, fs::file_type::regular));
  // The manifest must not become durable before the names of the files.
  if (is_durable) WL_RETURN_IF_ERROR(SyncPath(directory));
  return WriteFileAtomically(directory / kManifestName, manifest.SerializeAsString(),
                             {.sync = is_durable});
}

Result<std::shared_ptr<const Replica>> OpenReplica(const fs::path& directory, const Replica* former,
                                                   const DamageListener& on_damage) {
  WL_RETURN_IF_ERROR(RemoveIfOtherType(directory / kManifestName, fs::file_type::regular));
  WL_ASSIGN_OR_RETURN(const std::string bytes, ReadFile(directory / kManifestName));
  pb::TitleManifest manifest;
  if (!manifest.ParseFromString(bytes) ||
      FormatHexWord(manifest.version()) != directory.filename()) {
    return MakeError(ErrorCode::kDataLoss, "malformed manifest");
  }
  WL_RETURN_IF_ERROR(ValidateManifest(manifest));
  *manifest.add_files() = DescribeManifestFile(bytes);

  auto replica = std::make_shared<Replica>(Replica{manifest.title_id(), manifest.version()});
  if (former && former->title && former->title->VerifyChecksums()) replica->title = former->title;
  std::error_code ignored;
  const auto verification_time = fs::last_write_time(directory / kManifestName, ignored);
  for (const pb::TitleFile& expected : manifest.files()) {
    const auto& file = replica->files.emplace_back(
        former && former->HasIntactFile(expected)
            ? former->FindFile(expected.name())
            : std::make_shared<ReplicaFile>(directory / expected.name(), expected,
                                            verification_time,
                                            std::bind_front(on_damage, manifest.title_id())));
    if (!file->CheckAttributes() || replica->title ||
        !expected.name().ends_with(kCatalogFileExtension)) {
      continue;
    }
    if (auto title = OpenTitle(directory, file)) {
      // The manifest has no checksum. The title's record exposes damage in its other fields.
      if ((*title)->id() != manifest.title_id())
        return MakeError(ErrorCode::kDataLoss, "the manifest names another title");
      replica->title = std::move(*title);
    } else {
      file->MarkDamaged(title.error());
    }
  }
  return replica;
}

}  // namespace wavelength
