#include "replication/title_manifest.h"

#include <algorithm>
#include <cctype>

#include "base/file.h"
#include "base/number_text.h"
#include "base/quoted_text.h"
#include "catalog/catalog_file.h"
#include "replication/block_checksums.h"

namespace wavelength {
namespace {

constexpr uint32_t kManifestFormatVersion = 1;
constexpr size_t kMaxFileNameLength = 128;

}  // namespace

Result<uint64_t> ParseHash(std::string_view text) {
  const uint64_t hash = ParseHexWord(text).value_or(0);
  if (FormatHexWord(hash) == text) return hash;
  return MakeInvalidArgument("{} is not 16 hexadecimal digits", QuoteText(text));
}

bool IsMediaFileName(std::string_view name) { return name.ends_with(".ts"); }

Status ValidateTitleFileName(std::string_view name) {
  const bool has_valid_characters = std::ranges::all_of(name, [](unsigned char character) {
    return std::isalnum(character) || character == '.' || character == '_' || character == '-';
  });
  if (has_valid_characters && !name.empty() && name[0] != '.' &&
      name.size() <= kMaxFileNameLength) {
    return {};
  }
  return MakeInvalidArgument(
      "file name {} must have 1 to {} letters, digits, '.', '_' or '-', and not start with '.'",
      QuoteText(name), kMaxFileNameLength);
}

Status ValidateManifest(const pb::TitleManifest& manifest) {
  if (manifest.format_version() != kManifestFormatVersion) {
    return MakeInvalidArgument("manifest has format_version {}; this release reads {}",
                               manifest.format_version(), kManifestFormatVersion);
  }
  if (manifest.title_id().empty() || manifest.version() == 0) {
    return MakeInvalidArgument("manifest has no title_id or no version");
  }
  for (const pb::TitleFile& file : manifest.files()) {
    WL_RETURN_IF_ERROR(ValidateTitleFileName(file.name()));
  }
  return {};
}

std::string DescribeVersion(const pb::TitleManifest& manifest) {
  return fmt::format("version {} of title {}", FormatHexWord(manifest.version()),
                     QuoteText(manifest.title_id()));
}

Result<std::shared_ptr<const Title>> OpenTitleDirectory(const std::filesystem::path& directory) {
  WL_ASSIGN_OR_RETURN(const TitleList titles, OpenCatalogDirectory(directory));
  if (titles.size() == 1) return titles.front();
  return MakeInvalidArgument("{} holds {} titles instead of 1", directory.native(), titles.size());
}

Result<pb::TitleManifest> BuildTitleManifest(const std::filesystem::path& directory) {
  WL_ASSIGN_OR_RETURN(const auto title, OpenTitleDirectory(directory));
  WL_RETURN_IF_ERROR(title->VerifyChecksums());
  pb::TitleManifest manifest;
  manifest.set_format_version(kManifestFormatVersion);
  manifest.set_title_id(title->id());
  manifest.set_version(title->version());
  WL_ASSIGN_OR_RETURN(const auto paths, ListDirectory(directory));
  for (const std::filesystem::path& path : paths) {
    WL_RETURN_IF_ERROR(ValidateTitleFileName(path.filename().native()));
    WL_ASSIGN_OR_RETURN(*manifest.add_files(), DescribeTitleFile(path));
  }
  return manifest;
}

}  // namespace wavelength
