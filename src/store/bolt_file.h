#pragma once

#include <filesystem>
#include <functional>
#include <string_view>

#include "base/result.h"

namespace wavelength {

using BoltVisitor =
    std::function<Status(std::string_view bucket, std::string_view key, std::string_view value)>;

// Reads a file of bbolt, etcd's storage engine, which no process may write meanwhile. Calls `visit`
// for each entry of each top-level bucket in key order, and stops at its first error. An
// inconsistent tree is kDataLoss.
Status VisitBoltFile(const std::filesystem::path& path, const BoltVisitor& visit);

}  // namespace wavelength
