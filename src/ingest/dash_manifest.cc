// ISO/IEC 23009-1.

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <cmath>
#include <map>
#include <ranges>
#include <regex>

#include "base/file.h"
#include "base/number_text.h"
#include "base/quoted_text.h"
#include "ingest/playlist.h"
#include "ingest/xml_document.h"

namespace wavelength {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxSegmentCount = size_t{48} * 3600 * 2;  // 48 hours of half-second segments.
constexpr size_t kMaxAttributeLength = 1024;                // std::regex recurses for each byte.

// Of ISO 8601, such as "PT1H2M3.5S".
std::optional<Duration> ParseDuration(const std::string& text) {
  static const std::regex kPattern(
      R"(P(?:0+Y)?(?:0+M)?(?:(\d{1,2})D)?(?:T(?:(\d{1,3})H)?(?:(\d{1,5})M)?(?:(\d{1,7}(?:\.\d{0,20})?)S)?)?)");
  std::smatch match;
  if (text.size() > kMaxAttributeLength || !std::regex_match(text, match, kPattern))
    return std::nullopt;
  const auto get_number = [&](int group) { return std::stod("0" + match.str(group)); };
  return FromSeconds(((get_number(1) * 24 + get_number(2)) * 60 + get_number(3)) * 60 +
                     get_number(4));
}

// One Representation element, which inherits from its ancestors.
class Representation {
 public:
  explicit Representation(const xmlNode& element) {
    for (const xmlNode* node = &element; node != nullptr && node->type == XML_ELEMENT_NODE;
         node = node->parent)
      levels_.push_back(node);
  }

  std::string FindAttribute(std::string_view name) const {
    return FindFirstAttribute(levels_, name);
  }

  // The innermost first.
  std::vector<const xmlNode*> ListElements(std::string_view name) const {
    return ListAllChildren(levels_, name);
  }

  bool HasDescriptor(std::string_view name, std::string_view scheme_part,
                     std::string_view value) const {
    return std::ranges::any_of(ListElements(name), [&](const xmlNode* descriptor) {
      return boost::contains(GetAttribute(*descriptor, "schemeIdUri"), scheme_part) &&
             (value.empty() || GetAttribute(*descriptor, "value") == value);
    });
  }

  Result<std::vector<PlaylistSegment>> ListSegments(const fs::path& root_directory,
                                                    Duration duration) {
    root_directory_ = root_directory;
    base_ = root_directory / "";
    for (const xmlNode* level : levels_ | std::views::reverse) {
      const auto urls = ListChildren(*level, "BaseURL");
      if (urls.empty()) continue;
      WL_ASSIGN_OR_RETURN(base_,
                          ResolveReference(root_directory, base_.parent_path(), GetText(*urls[0])));
    }
    if (const auto lists = ListElements("SegmentList"); !lists.empty()) {
      for (const xmlNode* element : ListAllChildren(lists, "Initialization") | std::views::take(1))
        WL_RETURN_IF_ERROR(AddListedSegment(*element, "sourceURL", "range"));
      for (const xmlNode* element : ListChildren(*lists[0], "SegmentURL"))
        WL_RETURN_IF_ERROR(AddListedSegment(*element, "media", "mediaRange"));
    } else if (const auto templates = ListElements("SegmentTemplate"); !templates.empty()) {
      WL_RETURN_IF_ERROR(AddTemplateSegments(templates, duration));
    } else {
      segments_.push_back({base_});
    }
    return std::move(segments_);
  }

 private:
  using Elements = std::vector<const xmlNode*>;

  static std::string FindFirstAttribute(const Elements& elements, std::string_view name) {
    for (const xmlNode* element : elements) {
      if (std::string value = GetAttribute(*element, name); !value.empty()) return value;
    }
    return "";
  }

  static Elements ListAllChildren(const Elements& elements, std::string_view name) {
    Elements children;
    for (const xmlNode* element : elements)
      std::ranges::copy(ListChildren(*element, name), std::back_inserter(children));
    return children;
  }

  Status AddListedSegment(const xmlNode& element, std::string_view url_name,
                          std::string_view range_name) {
    PlaylistSegment segment{base_};
    if (const std::string url = GetAttribute(element, url_name); !url.empty()) {
      WL_ASSIGN_OR_RETURN(segment.path,
                          ResolveReference(root_directory_, base_.parent_path(), url));
    }
    if (const std::string range = GetAttribute(element, range_name); !range.empty()) {
      const int64_t first = ParseNumber<int64_t>(range.substr(0, range.find('-'))).value_or(-1);
      const int64_t last = ParseNumber<int64_t>(range.substr(range.find('-') + 1)).value_or(-1);
      if (first < 0 || last < first || last == INT64_MAX)
        return MakeAttributeError(element, range_name, "a byte range");
      segment.offset = Bytes(first);
      segment.size = Bytes(last - first + 1);
    }
    segments_.push_back(std::move(segment));
    return {};
  }

  // Replaces the identifiers between dollar signs, such as "Number%05d".
  Status AddTemplateSegment(const std::string& pattern, uint64_t number, uint64_t time) {
    if (segments_.size() == kMaxSegmentCount)
      return MakeInvalidArgument("it has over {} segments, the limit", kMaxSegmentCount);
    std::vector<std::string> parts;
    boost::split(parts, pattern, boost::is_any_of("$"));
    for (size_t index = 1; index < parts.size(); index += 2) {
      const std::map<std::string, std::string> values{{"", "$"},
                                                      {"Bandwidth", FindAttribute("bandwidth")},
                                                      {"Number", std::to_string(number)},
                                                      {"RepresentationID", FindAttribute("id")},
                                                      {"Time", std::to_string(time)}};
      const std::string part = parts[index];
      const size_t percent = std::min(part.find('%'), part.size());
      const auto value = values.find(part.substr(0, percent));
      if (value == values.end())
        return MakeInvalidArgument("the template {} has an unknown identifier", QuoteText(pattern));
      const auto width =
          ParseNumber<uint8_t>(boost::trim_copy_if(part.substr(percent), boost::is_any_of("%d")));
      parts[index] = fmt::format("{:0>{}}", value->second, static_cast<int>(width.value_or(0)));
    }
    WL_ASSIGN_OR_RETURN(const fs::path path, ResolveReference(root_directory_, base_.parent_path(),
                                                              boost::join(parts, "")));
    segments_.push_back({path});
    return {};
  }

  Status AddTemplateSegments(const Elements& templates, Duration duration) {
    const auto get_number = [](const Elements& elements, std::string_view name) {
      return ParseNumber<uint64_t>(FindFirstAttribute(elements, name));
    };
    if (const std::string pattern = FindFirstAttribute(templates, "initialization");
        !pattern.empty())
      WL_RETURN_IF_ERROR(AddTemplateSegment(pattern, 0, 0));
    const std::string pattern = FindFirstAttribute(templates, "media");
    uint64_t number = get_number(templates, "startNumber").value_or(1);
    uint64_t time = get_number(templates, "presentationTimeOffset").value_or(0);
    const double end_time =
        time + ToSeconds(duration) * get_number(templates, "timescale").value_or(1);
    const Elements timelines = ListAllChildren(templates, "SegmentTimeline");
    // Without a timeline, the template itself states the duration of each segment.
    const Elements runs =
        timelines.empty() ? Elements{templates[0]} : ListChildren(*timelines[0], "S");
    for (size_t index = 0; index < runs.size(); ++index) {
      const uint64_t step =
          (timelines.empty() ? get_number(templates, "duration") : get_number({runs[index]}, "d"))
              .value_or(0);
      if (step == 0)
        return MakeAttributeError(*runs[index], timelines.empty() ? "duration" : "d",
                                  "a positive integer");
      time = get_number({runs[index]}, "t").value_or(time);
      const auto next_time =
          index + 1 < runs.size() ? get_number({runs[index + 1]}, "t") : std::nullopt;
      const bool is_open = timelines.empty() || GetAttribute(*runs[index], "r") == "-1";
      const double count = is_open ? std::ceil(((next_time ? *next_time : end_time) - time) / step)
                                   : 1.0 + get_number({runs[index]}, "r").value_or(0);
      for (size_t repeat = 0; static_cast<double>(repeat) < count; ++repeat, time += step)
        WL_RETURN_IF_ERROR(AddTemplateSegment(pattern, number++, time));
    }
    // The manifest's duration is that of its longest track, and rounded.
    if (std::error_code ignored;
        timelines.empty() && segments_.size() > 2 && !fs::exists(segments_.back().path, ignored))
      segments_.pop_back();
    return {};
  }

  Elements levels_;  // The Representation element, and then its ancestors.
  fs::path root_directory_;
  fs::path base_;
  std::vector<PlaylistSegment> segments_;
};

// Absent for thumbnails and trick play.
std::optional<PlaylistTrack::Kind> GetKind(const Representation& representation) {
  const std::string type =
      representation.FindAttribute("contentType") + representation.FindAttribute("mimeType");
  if (type.starts_with("image") ||
      representation.HasDescriptor("EssentialProperty", "trickmode", ""))
    return std::nullopt;
  if (type.starts_with("audio")) return PlaylistTrack::Kind::kAudio;
  if (type.starts_with("text") || type.starts_with("application"))
    return PlaylistTrack::Kind::kSubtitles;
  return PlaylistTrack::Kind::kVariant;
}

AudioRole GetRole(const Representation& representation) {
  if (representation.HasDescriptor("Role", "", "description") ||
      representation.HasDescriptor("Accessibility", "", "description") ||
      representation.HasDescriptor("Accessibility", "AudioPurposeCS", "1")) {
    return kAudioDescription;
  }
  if (representation.HasDescriptor("Accessibility", "AudioPurposeCS", "2"))
    return kHearingImpairedAudio;
  return representation.HasDescriptor("Role", "", "commentary") ? kCommentaryAudio : kMainAudio;
}

// All of video, and the one with the highest rate of other media. The main role comes first.
std::vector<Representation> SelectRepresentations(const xmlNode& period) {
  std::vector<Representation> selected;
  for (const xmlNode* adaptation_set : ListChildren(period, "AdaptationSet")) {
    std::vector<Representation> candidates;
    for (const xmlNode* element : ListChildren(*adaptation_set, "Representation")) {
      if (GetKind(Representation(*element))) candidates.emplace_back(*element);
    }
    if (!candidates.empty() && GetKind(candidates[0]) != PlaylistTrack::Kind::kVariant) {
      candidates = {std::ranges::max(candidates, {}, [](const Representation& candidate) {
        return ParseNumber<int64_t>(candidate.FindAttribute("bandwidth"));
      })};
    }
    selected.insert(selected.end(), candidates.begin(), candidates.end());
  }
  std::ranges::stable_partition(selected, [](const Representation& representation) {
    return representation.HasDescriptor("Role", "", "main");
  });
  return selected;
}

}  // namespace

Result<Playlist> ReadDashManifest(const fs::path& path) {
  WL_ASSIGN_OR_RETURN(const std::string contents, ReadFile(path));
  WL_ASSIGN_OR_RETURN(const XmlDocument document, ParseXml(contents, "MPD"));
  const xmlNode& root = *xmlDocGetRootElement(document.get());
  if (GetAttribute(root, "type") == "dynamic")
    return MakeInvalidArgument("it is live (type=\"dynamic\")");
  const std::vector<const xmlNode*> periods = ListChildren(root, "Period");
  if (periods.size() != 1)
    return MakeInvalidArgument("it has {} periods; package the title as one", periods.size());
  std::optional<Duration> duration = ParseDuration(GetAttribute(*periods[0], "duration"));
  if (!duration) duration = ParseDuration(GetAttribute(root, "mediaPresentationDuration"));
  if (!duration)
    return MakeAttributeError(root, "mediaPresentationDuration", "a duration such as \"PT90M\"");

  Playlist playlist;
  for (Representation& representation : SelectRepresentations(*periods[0])) {
    const std::string name =
        "representation " + RemoveInvalidUtf8(representation.FindAttribute("id").substr(0, 64));
    if (HasOtherVideoCodec(representation.FindAttribute("codecs"))) {
      playlist.warnings.push_back(name + " is omitted: it is not H.264");
      continue;
    }
    if (!representation.ListElements("ContentProtection").empty())
      return MakeInvalidArgument("{} is encrypted; package the title without a key", name);
    auto segments = representation.ListSegments(path.parent_path(), *duration);
    if (!segments) return segments.error().WithContext(name);
    playlist.tracks.push_back({*GetKind(representation), name, representation.FindAttribute("lang"),
                               GetRole(representation), std::move(*segments), *duration});
  }
  if (std::ranges::count(playlist.tracks, PlaylistTrack::Kind::kVariant, &PlaylistTrack::kind) == 0)
    return MakeInvalidArgument(
        "it has no H.264 representation; ingest the title's source without --ladder");
  return playlist;
}

}  // namespace wavelength
