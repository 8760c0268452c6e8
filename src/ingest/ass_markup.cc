#include "ingest/ass_markup.h"

#include <boost/algorithm/string.hpp>
#include <vector>

#include "base/number_text.h"

namespace wavelength {
namespace {

constexpr int kFieldCountBeforeText = 9;

// `block` is the text between braces. Its part before the first backslash is a comment.
std::string FilterOverrideBlock(std::string_view block, bool& is_drawing) {
  std::vector<std::string> tags;
  boost::split(tags, block, [](char character) { return character == '\\'; });
  std::string kept;
  for (size_t index = 1; index < tags.size(); ++index) {
    const std::string tag = boost::trim_copy(tags[index]);
    const std::optional<int> value = tag.empty() ? std::nullopt : ParseNumber<int>(tag.substr(1));
    if (tag.starts_with('p') && value) is_drawing = *value > 0;
    if (tag.starts_with('r')) kept += "{\\r}";
    if (value && (tag[0] == 'b' || tag[0] == 'i' || tag[0] == 'u'))
      kept += std::string("{\\") + tag[0] + (*value != 0 ? "1}" : "0}");
  }
  return kept;
}

// Empty if nothing is visible.
std::string FilterEventText(std::string_view text) {
  std::string result;
  bool is_drawing = false;
  bool is_visible = false;
  while (!text.empty()) {
    size_t length = 1;
    if (const size_t end = text[0] == '{' ? text.find('}') : text.npos; end != text.npos) {
      result += FilterOverrideBlock(text.substr(1, end - 1), is_drawing);
      length = end + 1;
    } else if (is_drawing) {
      // The text is a path.
    } else if (text.starts_with("\\N") || text.starts_with("\\n")) {
      result += text.substr(0, length = 2);
    } else if (text.starts_with("\\h")) {
      result += "\u00A0";
      length = 2;
    } else {
      length = text.starts_with("\\{") || text.starts_with("\\}") ? 2 : 1;
      result += text[length - 1];
      is_visible |= static_cast<unsigned char>(result.back()) > ' ';
    }
    text.remove_prefix(length);
  }
  return is_visible ? result : "";
}

}  // namespace

std::string RemoveAssMarkup(std::string_view script) {
  std::vector<std::string> lines;
  boost::split(lines, script, [](char character) { return character == '\n'; });
  std::string result;
  for (const std::string& line : lines) {
    if (!line.starts_with("Dialogue:")) {
      result += line + '\n';
      continue;
    }
    const auto text_begin = boost::find_nth(line, ",", kFieldCountBeforeText - 1).end();
    const std::string text = FilterEventText({text_begin, line.end()});
    if (!text.empty()) result.append(line.begin(), text_begin).append(text + '\n');
  }
  return result;
}

}  // namespace wavelength
