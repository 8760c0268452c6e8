#pragma once

#include "base/file.h"
#include "net/cluster_secret.h"
#include "net/secret_files.h"

namespace wavelength {

// One host's cluster secret, in a directory of its own.
struct SecretFiles {
  explicit SecretFiles(const KeyTree& tree) {
    WriteFileAtomically(path, tree.Format(), {.sync = false}).value();
    secret = ClusterSecret::Load(path, {}).value();
  }

  TemporaryDirectory directory = TemporaryDirectory::Create().value();
  std::filesystem::path path = directory.path() / "secret";
  ClusterSecret secret;
};

}  // namespace wavelength
