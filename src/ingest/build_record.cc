#include "ingest/build_record.h"

#include <xxhash.h>

#include <regex>

#include "base/file.h"
#include "base/number_text.h"
#include "replication/title_manifest.h"

namespace wavelength {
namespace {

uint64_t HashManifest(const pb::TitleManifest& manifest) {
  const std::string bytes = manifest.SerializeAsString();
  return XXH3_64bits(bytes.data(), bytes.size());
}

int64_t CountMatches(const std::string& text, const std::regex& pattern) {
  return std::distance(std::sregex_iterator(text.begin(), text.end(), pattern),
                       std::sregex_iterator());
}

}  // namespace

// The file has the description, and then a line with the other fields.
std::optional<BuildRecord> BuildRecord::Read(const std::filesystem::path& path) {
  const Result<std::string> text = ReadFile(path);
  if (!text) return std::nullopt;
  const size_t line_end = text->rfind('\n');
  const std::string fields = text->substr(line_end + 1);
  const size_t separator = fields.find(' ');
  const Result<uint64_t> version = ParseHash(fields.substr(0, separator));
  if (!version) return std::nullopt;
  BuildRecord record{text->substr(0, line_end), *version};
  if (const auto hash = ParseHash(fields.substr(separator + 1)); hash && separator != fields.npos)
    record.manifest_hash = *hash;
  return record;
}

Status BuildRecord::Write(const std::filesystem::path& path, const SourceAttributes& attributes,
                          const pb::TitleManifest& manifest) {
  return WriteFileAtomically(
      path, fmt::format("{}\n{} {}", attributes.ToString(), FormatHexWord(manifest.version()),
                        FormatHexWord(HashManifest(manifest))));
}

bool BuildRecord::MatchesSources(const SourceAttributes& attributes) const {
  return description.ends_with(attributes.ToString());
}

bool BuildRecord::MatchesMedia(const SourceAttributes& attributes) const {
  static const std::regex kFile(R"( \d+ \d+ \d+\.\d+\b)");
  static const std::regex kSubtitleFile(R"(\.(ass|srt|ssa|vtt|webvtt) \d+ \d+ \d+\.\d+\b)",
                                        std::regex::icase);
  const std::string media = attributes.media + ' ';
  const std::string text = description + ' ';
  const size_t start = text.find(media);
  if (start == text.npos || !attributes.playlist_files.empty()) return false;
  // Any other file after the job's media files is a rendition that its ladder no longer has.
  const std::string other_files = text.substr(start + media.size());
  return CountMatches(other_files, kFile) == CountMatches(other_files, kSubtitleFile);
}

bool BuildRecord::MatchesManifest(const pb::TitleManifest& manifest) const {
  return manifest_hash == HashManifest(manifest);
}

}  // namespace wavelength
