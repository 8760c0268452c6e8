#include "protocol/cmcd.h"

#include <algorithm>
#include <utility>

#include "base/number_text.h"

namespace wavelength {
namespace {

constexpr size_t kMaxTextSize = 2048;
constexpr Duration kMaxValue = 1h;

// Removes the first member of a dictionary (RFC 8941) from `text`, and returns it.
std::string_view TakeMember(std::string_view& text) {
  text.remove_prefix(std::min(text.find_first_not_of(' '), text.size()));
  bool is_quoted = false;
  size_t size = 0;
  for (; size < text.size() && (is_quoted || text[size] != ','); ++size) {
    if (text[size] == '"') is_quoted = !is_quoted;
    if (is_quoted && text[size] == '\\') ++size;
  }
  const std::string_view member = text.substr(0, size);
  text.remove_prefix(std::min(size + 1, text.size()));
  return member;
}

// Version 2 can have a list with one value for each track, such as "(2000;v 2400;a)".
std::optional<Duration> ParseMilliseconds(std::string_view value) {
  if (value.starts_with('(')) value.remove_prefix(1);
  const auto count = ParseNumber<uint32_t>(value.substr(0, value.find_first_of("; )")));
  if (!count || *count * 1ms > kMaxValue) return std::nullopt;
  return *count * 1ms;
}

std::string CollectText(const HttpRequest& request) {
  if (auto text = FindQueryParameter(request.target, "CMCD")) return *std::move(text);
  std::string text;
  for (const char* name : {"CMCD-Object", "CMCD-Request", "CMCD-Status", "CMCD-Session"}) {
    const std::string_view value = request.headers.Get(name);
    if (!value.empty()) text.append(value).push_back(',');
  }
  return text;
}

}  // namespace

std::optional<ClientMediaData> FindClientMediaData(const HttpRequest& request) {
  const std::string text = CollectText(request);
  if (text.empty() || text.size() > kMaxTextSize) return std::nullopt;
  ClientMediaData data;
  for (std::string_view rest = text; !rest.empty();) {
    const std::string_view member = TakeMember(rest);
    const std::string_view key = member.substr(0, member.find('='));
    const std::string_view value = key == member ? "?1" : member.substr(key.size() + 1);
    if (key == "bl") data.buffer_length = ParseMilliseconds(value);
    if (key == "d") data.object_duration = ParseMilliseconds(value);
    if (key == "msd") data.start_delay = ParseMilliseconds(value);
    if (key == "su") data.is_waiting = value == "?1";
    if (key == "bs") data.has_starved = value == "?1";
  }
  return data;
}

}  // namespace wavelength
