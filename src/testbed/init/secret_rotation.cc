#include "testbed/init/secret_rotation.h"

#include "base/cluster_config.h"
#include "base/file.h"
#include "net/cluster_secret.h"
#include "net/secret_files.h"

namespace wavelength {
namespace {

constexpr WriteOptions kPrivateFile{.mode = 0600};

Result<RotationStep> AddNext(const std::filesystem::path& file, std::string_view contents) {
  WL_RETURN_IF_ERROR(WriteFileAtomically(GetNextSecretPath(file), contents, kPrivateFile));
  return RotationStep::kNextAdded;
}

Result<RotationStep> UseNext(const std::filesystem::path& file) {
  WL_ASSIGN_OR_RETURN(const std::vector<std::string> secrets, ReadAcceptedSecrets(file));
  WL_RETURN_IF_ERROR(
      WriteFileAtomically(GetPreviousSecretPath(file), secrets.front() + "\n", kPrivateFile));
  WL_RETURN_IF_ERROR(RenameDurably(GetNextSecretPath(file), file));
  return RotationStep::kNextInUse;
}

}  // namespace

Result<RotationStep> RotateToken(const std::filesystem::path& file) {
  if (HasSecretFile(GetNextSecretPath(file))) return UseNext(file);
  if (!HasSecretFile(GetPreviousSecretPath(file))) return AddNext(file, GenerateSecret() + "\n");
  WL_RETURN_IF_ERROR(RemoveRecursively(GetPreviousSecretPath(file)));
  return RotationStep::kPreviousRetired;
}

Result<RotationStep> RotateClusterSecret(const std::filesystem::path& file) {
  WL_ASSIGN_OR_RETURN(const std::vector<KeyTree> trees, ReadAcceptedKeyTrees(file));
  if (HasSecretFile(GetNextSecretPath(file))) return UseNext(file);
  if (trees.size() == 1 || !trees.back().FindKey(kRootKeyPath)) {
    return AddNext(file, KeyTree::Generate().Format());
  }
  const KeyTree stream_key = trees.back().Restrict(std::vector{std::string(kStreamKeyPath)});
  WL_RETURN_IF_ERROR(
      WriteFileAtomically(GetPreviousSecretPath(file), stream_key.Format(), kPrivateFile));
  return RotationStep::kPreviousRetired;
}

Status ConvertChosenClusterSecret(const std::filesystem::path& file) {
  const std::filesystem::path next_file = GetNextSecretPath(file);
  if (!HasSecretFile(next_file)) return {};
  WL_ASSIGN_OR_RETURN(const KeyTree chosen, ReadKeyTree(next_file));
  if (!chosen.is_flat()) return {};
  const KeyTree tree = chosen.Restrict(std::vector{std::string(kRootKeyPath)});
  return WriteFileAtomically(next_file, tree.Format(), kPrivateFile);
}

}  // namespace wavelength
