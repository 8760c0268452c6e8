#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "catalog/title.h"
#include "protocol/title.pb.h"

namespace wavelength {

// Parses a title version or a checksum in a path or URL. Only FormatHexWord's spelling is valid.
Result<uint64_t> ParseHash(std::string_view text);

// Only origins store media; controllers cache the other files.
bool IsMediaFileName(std::string_view name);

// Guarantees that the name is one harmless path component.
Status ValidateTitleFileName(std::string_view name);
Status ValidateManifest(const pb::TitleManifest& manifest);

// For messages.
std::string DescribeVersion(const pb::TitleManifest& manifest);

// Opens the only title of the catalog files in `directory`.
Result<std::shared_ptr<const Title>> OpenTitleDirectory(const std::filesystem::path& directory);

// Reads every file of `directory`.
Result<pb::TitleManifest> BuildTitleManifest(const std::filesystem::path& directory);

}  // namespace wavelength
