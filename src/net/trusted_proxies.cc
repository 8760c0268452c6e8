#include "net/trusted_proxies.h"

#include <boost/algorithm/string.hpp>
#include <ranges>

#include "base/quoted_text.h"

namespace wavelength {
namespace {

// Some proxies add the port: "192.0.2.1:4711" or "[2001:db8::1]:4711".
std::string_view RemovePort(std::string_view entry) {
  if (entry.starts_with('[')) return entry.substr(1, entry.find(']') - 1);
  return std::ranges::count(entry, ':') == 1 ? entry.substr(0, entry.find(':')) : entry;
}

}  // namespace

Result<std::string> ResolveClientIp(const std::string& connection_ip, const HttpHeaders& headers,
                                    const AddressSet& proxies) {
  if (proxies.empty()) return connection_ip;
  std::optional<IpAddress> address = ParseIpAddress(connection_ip);
  if (!address || !proxies.Contains(*address)) return connection_ip;
  std::vector<std::string> entries;
  for (const auto& [name, value] : headers) {
    if (!boost::iequals(name, "X-Forwarded-For")) continue;
    std::vector<std::string> parts;
    boost::split(parts, value, [](char character) { return character == ','; });
    entries.insert(entries.end(), parts.begin(), parts.end());
  }
  for (const std::string& entry : std::views::reverse(entries)) {
    address = ParseIpAddress(RemovePort(boost::trim_copy(entry)));
    if (!address) {
      return MakeInvalidArgument("the entry {} of X-Forwarded-For is not an IP address",
                                 QuoteText(entry));
    }
    if (!proxies.Contains(*address)) break;
  }
  return FormatIpAddress(*address);
}

}  // namespace wavelength
