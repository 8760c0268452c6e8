#pragma once

#include <filesystem>

#include "base/result.h"

namespace wavelength {

// Every node must have loaded the result of one step before any node loads that of the next.
enum class RotationStep {
  kNextAdded,        // A new value is accepted.
  kNextInUse,        // It is used, and the old one is still accepted.
  kPreviousRetired,  // The old one is refused.
};

// Each takes the next step, which the secret's files determine. A crash leaves that step to repeat.
Result<RotationStep> RotateToken(const std::filesystem::path& file);
// The retired secret still verifies stream IDs, until the next rotation, so that no stream ends.
Result<RotationStep> RotateClusterSecret(const std::filesystem::path& file);

// If the next value of the cluster secret in `file` is flat, rewrites it as the root of a key tree.
Status ConvertChosenClusterSecret(const std::filesystem::path& file);

}  // namespace wavelength
