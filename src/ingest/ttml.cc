#include "ingest/ttml.h"

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <map>
#include <regex>
#include <set>

#include "base/number_text.h"
#include "base/quoted_text.h"
#include "ingest/xml_document.h"

namespace wavelength {
namespace {

// Each change of a paragraph repeats its text, so this bounds the size of the result.
constexpr size_t kMaxParagraphChangeCount = 256;
constexpr int kMaxStyleDepth = 4;  // Styles refer to styles, possibly in a cycle.
constexpr size_t kMaxTimeLength = 32;

std::vector<std::string> SplitWords(const std::string& text) {
  std::vector<std::string> words;
  return boost::split(words, text, boost::is_space(), boost::token_compress_on);
}

// What an element passes to its children.
struct Context {
  Duration begin{};
  Duration end = kOpenEnd;
  TextStyle style;
  std::string language;
  bool preserves_space = false;
  bool is_in_paragraph = false;
};

struct TextRun {
  Context context;
  std::string text;  // A line feed ends a line.
};

class TtmlParser {
 public:
  Result<std::vector<SubtitleTrack>> ParseDocument(const xmlNode& root) {
    WL_RETURN_IF_ERROR(ReadParameters(root));
    const Context context{.language = GetAttribute(root, "lang"),
                          .preserves_space = GetAttribute(root, "space") == "preserve"};
    for (const xmlNode* head : ListChildren(root, "head")) ReadHead(*head);
    for (const xmlNode* body : ListChildren(root, "body"))
      WL_RETURN_IF_ERROR(ReadElement(*body, context));
    for (SubtitleTrack& track : tracks_) {
      std::ranges::stable_sort(track.cues, {}, &SubtitleCue::start);
      if (uses_timecodes_) track.timecode_rate = rate_;
      track.program_start = program_start_;
    }
    std::erase_if(tracks_, [](const SubtitleTrack& track) { return track.cues.empty(); });
    return std::move(tracks_);
  }

 private:
  Status ReadParameters(const xmlNode& root) {
    std::map<std::string, std::vector<double>> numbers;
    for (const auto& [name, count] :
         {std::pair("frameRate", 1U), {"frameRateMultiplier", 2U}, {"tickRate", 1U}}) {
      if (GetAttribute(root, name).empty()) continue;
      for (const std::string& word : SplitWords(GetAttribute(root, name)))
        numbers[name].push_back(ParseNumber<int>(word).value_or(0));
      if (numbers[name].size() != count || std::ranges::min(numbers[name]) <= 0)
        return MakeAttributeError(root, name,
                                  count == 1 ? "a positive integer" : "two positive integers");
    }
    if (const auto& values = numbers["frameRateMultiplier"]; !values.empty())
      rate_.speed = values[0] / values[1];
    if (const auto& values = numbers["frameRate"]; !values.empty()) {
      rate_.frames_per_second = static_cast<int>(values[0]);
      tick_rate_ = values[0] * rate_.speed;
    }
    if (const auto& values = numbers["tickRate"]; !values.empty()) tick_rate_ = values[0];
    rate_.drops_frames = GetAttribute(root, "dropMode").starts_with("drop");
    uses_timecodes_ = GetAttribute(root, "timeBase") == "smpte";
    return {};
  }

  void ReadHead(const xmlNode& element) {
    const std::string_view name = ToView(element.name);
    if (name == "style" || name == "region")
      styles_by_id_.emplace(GetAttribute(element, "id"), &element);
    if (name == "documentStartOfProgramme") program_start_ = ParseTime(GetText(element));
    for (const xmlNode* child = element.children; child; child = child->next) {
      if (child->type == XML_ELEMENT_NODE) ReadHead(*child);
    }
  }

  std::optional<Duration> ParseTime(const std::string& text) const {
    static const std::regex kClockTime(
        R"((\d{1,3}):([0-5]\d):([0-5]\d)(?:[.,](\d+)|[:;](\d{1,3})(?:\.\d+)?)?)");
    static const std::regex kOffsetTime(R"((\d+(?:\.\d+)?)(h|m|s|ms|f|t))");
    if (text.size() > kMaxTimeLength) return std::nullopt;
    const double frame_rate = rate_.frames_per_second * rate_.speed;
    const auto to_number = [](const std::string& digits) {
      return *ParseNumber<double>("0" + digits);
    };
    double seconds = 0;
    if (std::smatch match; std::regex_match(text, match, kClockTime)) {
      const Timecode timecode{
          (std::stoi(match[1]) * 60 + std::stoi(match[2])) * 60 + std::stoi(match[3]),
          to_number(match[5])};
      seconds = to_number("." + match.str(4) + "0") +
                (uses_timecodes_ ? ToSeconds(timecode.ToDuration(rate_))
                                 : timecode.second_count + timecode.frame_index / frame_rate);
    } else if (std::regex_match(text, match, kOffsetTime)) {
      const std::map<std::string, double> units{
          {"h", 3600},          {"m", 60}, {"s", 1}, {"ms", 0.001}, {"f", 1 / frame_rate},
          {"t", 1 / tick_rate_}};
      seconds = to_number(match[1]) * units.at(match[2]);
    } else {
      return std::nullopt;
    }
    if (seconds >= ToSeconds(kOpenEnd)) return std::nullopt;
    return std::chrono::round<std::chrono::milliseconds>(std::chrono::duration<double>(seconds));
  }

  // Returns `context` with the interval of `element`. `context.begin` is what its times count from.
  Result<Context> ApplyTiming(const xmlNode& element, Context context) const {
    std::map<std::string_view, Duration> times;
    for (const char* name : {"begin", "end", "dur"}) {
      if (GetAttribute(element, name).empty()) continue;
      const std::optional<Duration> time = ParseTime(GetAttribute(element, name));
      if (!time)
        return MakeAttributeError(element, name, "a time such as \"00:01:02.500\" or \"62.5s\"");
      times[name] = *time;
    }
    if (times.contains("end") && times.contains("begin") && times["end"] < times["begin"])
      return MakeAttributeError(element, "end", "after its begin");
    const Duration origin = uses_timecodes_ ? 0s : context.begin;  // A timecode is a label.
    context.begin = std::max(context.begin, origin + times["begin"]);
    if (times.contains("end")) context.end = std::min(context.end, origin + times["end"]);
    if (times.contains("dur")) context.end = std::min(context.end, context.begin + times["dur"]);
    return context;
  }

  // The value that `element` or a style that it refers to gives a property; empty if none does.
  std::string FindStyleValue(const xmlNode& element, std::string_view name, int depth = 0) const {
    std::string value = GetAttribute(element, name);
    if (depth == kMaxStyleDepth) return value;
    std::vector<std::string> ids =
        SplitWords(GetAttribute(element, "region") + ' ' + GetAttribute(element, "style"));
    ids.resize(std::min<size_t>(ids.size(), 2 * kMaxStyleDepth));
    for (auto id = ids.rbegin(); id != ids.rend() && value.empty(); ++id) {
      if (const auto style = styles_by_id_.find(*id); !id->empty() && style != styles_by_id_.end())
        value = FindStyleValue(*style->second, name, depth + 1);
    }
    return value;
  }

  void ApplyStyle(const xmlNode& element, Context& context) const {
    if (const auto value = FindStyleValue(element, "fontStyle"); !value.empty())
      context.style.is_italic = value != "normal";
    if (const auto value = FindStyleValue(element, "fontWeight"); !value.empty())
      context.style.is_bold = value == "bold";
    if (const auto value = FindStyleValue(element, "textDecoration"); !value.empty())
      context.style.is_underlined = boost::contains(value, "underline");
    if (const auto value = GetAttribute(element, "space"); !value.empty())
      context.preserves_space = value == "preserve";
  }

  // Returns the end of `element`, where the next child of a sequential container begins.
  Result<Duration> ReadElement(const xmlNode& element, const Context& parent) {
    static const std::set<std::string_view> kContentNames{"body", "div", "p", "span"};
    const std::string_view name = ToView(element.name);
    if (name == "br" && parent.is_in_paragraph) runs_.push_back({parent, "\n"});
    // A ruby annotation would read as part of the line.
    const std::string ruby = FindStyleValue(element, "ruby");
    if (!kContentNames.contains(name) || ruby == "text" || ruby == "delimiter") return parent.begin;
    WL_ASSIGN_OR_RETURN(Context context, ApplyTiming(element, parent));
    ApplyStyle(element, context);
    const bool is_paragraph = name == "p" && !parent.is_in_paragraph;
    context.is_in_paragraph |= is_paragraph;
    if (const auto language = GetAttribute(element, "lang");
        !language.empty() && !context.is_in_paragraph)
      context.language = language;

    const bool is_sequential = GetAttribute(element, "timeContainer") == "seq";
    Duration children_end = context.begin;
    for (const xmlNode* child = element.children; child; child = child->next) {
      if (child->type == XML_ELEMENT_NODE) {
        WL_ASSIGN_OR_RETURN(const Duration end, ReadElement(*child, context));
        children_end = std::max(children_end, end);
        if (is_sequential) context.begin = children_end;
      } else if (child->type == XML_ENTITY_REF_NODE) {
        return MakeInvalidArgument("line {}: write the text of the entity {} in its place",
                                   xmlGetLineNo(&element), QuoteText(ToView(child->name)));
      } else if (context.is_in_paragraph &&
                 (child->type == XML_TEXT_NODE || child->type == XML_CDATA_SECTION_NODE)) {
        std::string text(ToView(child->content));
        if (!boost::all(text, boost::is_space())) children_end = context.end;
        if (!context.preserves_space) std::ranges::replace(text, '\n', ' ');
        runs_.push_back({context, std::move(text)});
      }
    }
    if (is_paragraph) WL_RETURN_IF_ERROR(AddParagraph(element, context.language));
    const bool states_end =
        !GetAttribute(element, "end").empty() || !GetAttribute(element, "dur").empty();
    return states_end ? context.end : children_end;
  }

  // Adds a cue for each interval in which the same part of `runs_` is shown.
  Status AddParagraph(const xmlNode& element, const std::string& language) {
    const std::vector<TextRun> runs = std::exchange(runs_, {});
    std::set<Duration> times;
    for (const TextRun& run : runs) times.insert({run.context.begin, run.context.end});
    if (times.size() > kMaxParagraphChangeCount) {
      return MakeInvalidArgument("line {}: the paragraph changes {} times; the limit is {}",
                                 xmlGetLineNo(&element), times.size(), kMaxParagraphChangeCount);
    }
    auto track = std::ranges::find(tracks_, language, &SubtitleTrack::language);
    if (track == tracks_.end()) track = tracks_.insert(track, {.language = language});
    for (auto time = times.begin(); time != times.end() && std::next(time) != times.end(); ++time) {
      CueTextBuilder builder;
      for (const auto& [context, text] : runs) {
        if (context.begin <= *time && *time < context.end) builder.AppendText(text, context.style);
      }
      AppendCue(track->cues, {*time, *std::next(time), "", builder.TakeText()});
    }
    return {};
  }

  TimecodeRate rate_;
  double tick_rate_ = 1;
  bool uses_timecodes_ = false;
  std::optional<Duration> program_start_;
  std::map<std::string, const xmlNode*> styles_by_id_;
  std::vector<TextRun> runs_;  // Of the current paragraph.
  std::vector<SubtitleTrack> tracks_;
};

}  // namespace

bool IsTtml(std::string_view contents) {
  static const std::regex kRoot(R"(<(\w{1,16}:)?tt\s)");
  constexpr size_t kMaxPrologSize = 1 << 14;
  const std::string text = NormalizeSubtitleText(contents.substr(0, kMaxPrologSize));
  return boost::trim_left_copy(text).starts_with('<') && std::regex_search(text, kRoot);
}

Result<std::vector<SubtitleTrack>> ParseTtml(std::string_view contents) {
  if (boost::all(contents, boost::is_space())) return std::vector<SubtitleTrack>();
  WL_ASSIGN_OR_RETURN(const XmlDocument document, ParseXml(contents, "tt"));
  return TtmlParser().ParseDocument(*xmlDocGetRootElement(document.get()));
}

}  // namespace wavelength
