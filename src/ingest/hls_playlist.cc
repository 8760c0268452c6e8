// RFC 8216.

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <map>

#include "base/file.h"
#include "base/number_text.h"
#include "base/quoted_text.h"
#include "ingest/playlist.h"
#include "ingest/subtitle_cues.h"

namespace wavelength {
namespace {

namespace fs = std::filesystem;

using Attributes = std::map<std::string, std::string>;

// Of a tag such as `#EXT-X-MAP:URI="a,b",BYTERANGE="5@0"`, without the quotes.
Attributes ParseAttributes(std::string_view line) {
  Attributes attributes;
  line.remove_prefix(line.find(':') + 1);
  for (size_t equals = 0; (equals = line.find('=')) != line.npos;) {
    const std::string name =
        boost::trim_copy_if(std::string(line.substr(0, equals)), boost::is_any_of(", "));
    const bool is_quoted = line.substr(equals + 1).starts_with('"');
    line.remove_prefix(equals + (is_quoted ? 2 : 1));
    const size_t end = std::min(line.find(is_quoted ? '"' : ','), line.size());
    attributes[name] = line.substr(0, end);
    line.remove_prefix(std::min(end + 1, line.size()));
  }
  return attributes;
}

Result<std::vector<std::string>> ReadLines(const fs::path& path) {
  WL_ASSIGN_OR_RETURN(const std::string contents, ReadFile(path));
  WL_ASSIGN_OR_RETURN(std::vector<std::string> lines, SplitSubtitleLines(contents));
  const auto first_line = std::ranges::find_if_not(lines, &std::string::empty);
  if (first_line == lines.end() || *first_line != "#EXTM3U")
    return MakeInvalidArgument("it does not start with #EXTM3U");
  return lines;
}

class MediaPlaylistParser {
 public:
  MediaPlaylistParser(fs::path root_directory, fs::path path)
      : root_directory_(std::move(root_directory)), path_(std::move(path)) {}

  Result<PlaylistTrack> ParseFile() {
    WL_ASSIGN_OR_RETURN(const std::vector<std::string> lines, ReadLines(path_));
    for (size_t index = 0; index < lines.size(); ++index) {
      if (const Status status = ParseLine(lines[index]); !status)
        return status.error().WithContext(fmt::format("line {}", index + 1));
    }
    if (std::ranges::count(lines, "#EXT-X-ENDLIST") == 0)
      return MakeInvalidArgument("it has no #EXT-X-ENDLIST, so it is live or truncated");
    if (track_.segments.empty()) return MakeInvalidArgument("it lists no segment");
    return std::move(track_);
  }

 private:
  Status ParseLine(const std::string& line) {
    const std::string value = line.substr(line.find(':') + 1);
    if (line.starts_with("#EXTINF:")) {
      const auto seconds = ParseNumber<double>(boost::trim_copy(value.substr(0, value.find(','))));
      if (!seconds || !(*seconds >= 0 && *seconds < ToSeconds(kOpenEnd)))
        return MakeInvalidArgument("{} is not a duration", QuoteText(value));
      track_.duration = std::min(track_.duration + FromSeconds(*seconds), kOpenEnd);
    } else if (line.starts_with("#EXT-X-BYTERANGE:")) {
      byte_range_ = value;
    } else if (line == "#EXT-X-DISCONTINUITY") {
      has_discontinuity_ = true;
    } else if (line.starts_with("#EXT-X-KEY:") && ParseAttributes(line)["METHOD"] != "NONE") {
      return MakeInvalidArgument("the segments are encrypted; package the title without a key");
    } else if (line.starts_with("#EXT-X-MAP:") && line != map_line_) {
      if (!track_.segments.empty())
        return MakeInvalidArgument(
            "the initialization segment changes; export one continuous file");
      map_line_ = line;
      Attributes attributes = ParseAttributes(line);
      return AddSegment(attributes["URI"], attributes["BYTERANGE"]);
    } else if (!line.empty() && !line.starts_with('#')) {
      return AddSegment(line, std::exchange(byte_range_, ""));
    }
    return {};
  }

  // `byte_range` is "SIZE@OFFSET", "SIZE" to continue after the last segment, or empty.
  Status AddSegment(std::string_view reference, std::string_view byte_range) {
    PlaylistSegment segment{.follows_discontinuity = std::exchange(has_discontinuity_, false)};
    WL_ASSIGN_OR_RETURN(segment.path,
                        ResolveReference(root_directory_, path_.parent_path(), reference));
    if (!byte_range.empty()) {
      constexpr int64_t kMaxOffset = int64_t{1} << 50;
      const size_t separator = byte_range.find('@');
      const int64_t size = ParseNumber<int64_t>(byte_range.substr(0, separator)).value_or(-1);
      const int64_t offset =
          separator == std::string_view::npos
              ? range_end_.count()
              : ParseNumber<int64_t>(byte_range.substr(separator + 1)).value_or(-1);
      if (std::min(size, offset) < 0 || std::max(size, offset) > kMaxOffset)
        return MakeInvalidArgument("{} is not a byte range", QuoteText(byte_range));
      segment.offset = Bytes(offset);
      segment.size = Bytes(size);
      range_end_ = Bytes(offset + size);
    }
    track_.segments.push_back(std::move(segment));
    return {};
  }

  fs::path root_directory_;
  fs::path path_;
  PlaylistTrack track_;
  std::string map_line_;
  std::string byte_range_;
  Bytes range_end_;
  bool has_discontinuity_ = false;  // Before the next segment.
};

// The variants and renditions of a multivariant playlist. Each has its URI as an attribute.
struct MasterEntries {
  std::vector<Attributes> variants;
  std::vector<Attributes> renditions;
};

MasterEntries ListMasterEntries(const std::vector<std::string>& lines) {
  MasterEntries entries;
  for (const std::string& line : lines) {
    if (line.starts_with("#EXT-X-MEDIA:")) entries.renditions.push_back(ParseAttributes(line));
    if (line.starts_with("#EXT-X-STREAM-INF:")) entries.variants.push_back(ParseAttributes(line));
    if (!line.empty() && !line.starts_with('#') && !entries.variants.empty())
      entries.variants.back().try_emplace("URI", line);
  }
  return entries;
}

// Groups differ in their rate and codec. AAC can be copied, so its group with the best variant
// wins.
std::string SelectAudioGroup(std::vector<Attributes>& variants) {
  return (*std::ranges::max_element(variants, {}, [](Attributes& variant) {
    return std::tuple(!variant["AUDIO"].empty(), boost::contains(variant["CODECS"], "mp4a.40"),
                      ParseNumber<int64_t>(variant["BANDWIDTH"]));
  }))["AUDIO"];
}

}  // namespace

std::optional<std::set<std::string>> ListHlsFiles(const fs::path& path) {
  const auto master_lines = ReadLines(path);
  if (!master_lines || std::ranges::none_of(*master_lines, [](const std::string& line) {
        return line.starts_with("#EXT-X-");
      })) {
    return std::nullopt;
  }
  const auto list_references = [&](const std::vector<std::string>& lines,
                                   const fs::path& playlist) {
    std::set<std::string> files;
    for (const std::string& line : lines) {
      const std::string reference = line.starts_with('#') ? ParseAttributes(line)["URI"] : line;
      const auto file = ResolveReference(path.parent_path(), playlist.parent_path(), reference);
      if (!reference.empty() && file && *file != path) files.insert(*file);
    }
    return files;
  };
  const std::set<std::string> direct_files = list_references(*master_lines, path);
  std::set<std::string> files = direct_files;
  for (const std::string& file : direct_files) {
    if (std::error_code ignored; !IsPlaylist(file) || !fs::is_regular_file(file, ignored)) continue;
    if (const auto lines = ReadLines(file)) files.merge(list_references(*lines, file));
  }
  return files;
}

Result<Playlist> ReadHlsPlaylist(const fs::path& path) {
  WL_ASSIGN_OR_RETURN(const std::vector<std::string> lines, ReadLines(path));
  const fs::path directory = path.parent_path();
  Playlist playlist;
  auto [variants, renditions] = ListMasterEntries(lines);
  if (variants.empty()) {
    WL_ASSIGN_OR_RETURN(playlist.tracks.emplace_back(),
                        MediaPlaylistParser(directory, path).ParseFile());
    playlist.tracks.back().name = path.filename();
    return playlist;
  }
  const auto add_track = [&](PlaylistTrack::Kind kind, Attributes& attributes) -> Status {
    WL_ASSIGN_OR_RETURN(const fs::path file,
                        ResolveReference(directory, directory, attributes["URI"]));
    if (std::ranges::count(playlist.media_playlists, file) > 0) return {};
    playlist.media_playlists.push_back(file);
    Result<PlaylistTrack> track = MediaPlaylistParser(directory, file).ParseFile();
    if (!track) return track.error().WithContext(file.lexically_relative(directory).string());
    track->kind = kind;
    track->name = file.lexically_relative(directory);
    track->language = attributes["LANGUAGE"];
    if (boost::contains(attributes["CHARACTERISTICS"], "describes-video"))
      track->role = kAudioDescription;
    playlist.tracks.push_back(std::move(*track));
    return {};
  };
  const auto is_other_codec = [](Attributes& variant) {
    return HasOtherVideoCodec(variant["CODECS"]);
  };
  if (const size_t count = std::erase_if(variants, is_other_codec); count > 0) {
    if (variants.empty())
      return MakeInvalidArgument(
          "it has no H.264 variant; ingest the title's source without --ladder");
    playlist.warnings.push_back(fmt::format("{} variants are omitted: they are not H.264", count));
  }
  const std::string audio_group = SelectAudioGroup(variants);
  std::ranges::stable_partition(
      renditions, [](Attributes& rendition) { return rendition["DEFAULT"] == "YES"; });
  std::string muxed_language;  // A rendition without a URI describes the variants' own audio.
  for (Attributes& rendition : renditions) {
    const bool is_audio = rendition["TYPE"] == "AUDIO" && rendition["GROUP-ID"] == audio_group;
    if (is_audio && rendition["URI"].empty()) {
      muxed_language = rendition["LANGUAGE"];
    } else if (is_audio || rendition["TYPE"] == "SUBTITLES") {
      WL_RETURN_IF_ERROR(add_track(
          is_audio ? PlaylistTrack::Kind::kAudio : PlaylistTrack::Kind::kSubtitles, rendition));
    }
  }
  for (Attributes& variant : variants) {
    variant["LANGUAGE"] = muxed_language;
    WL_RETURN_IF_ERROR(add_track(PlaylistTrack::Kind::kVariant, variant));
  }
  return playlist;
}

}  // namespace wavelength
