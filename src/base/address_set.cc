#include "base/address_set.h"

#include <arpa/inet.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>

#include "base/number_text.h"
#include "base/quoted_text.h"
#include "base/table_reader.h"

namespace wavelength {
namespace {

constexpr int kAddressBitCount = 128;
constexpr size_t kMappedPrefixSize = 12;
constexpr IpAddress kMappedPrefix{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};

Error MakeSyntaxError(std::string_view text) {
  return MakeInvalidArgument(
      "{} is not an IP address, a CIDR block like 10.1.0.0/16 or a range like 10.1.0.0-10.1.0.9",
      QuoteText(text));
}

Result<AddressRange> ParseCidrBlock(std::string_view text, size_t slash) {
  const std::optional<IpAddress> address = ParseIpAddress(text.substr(0, slash));
  const std::optional<int> length = ParseNumber<int>(text.substr(slash + 1));
  const int skipped_bit_count = text.find(':') == text.npos ? kMappedPrefixSize * 8 : 0;
  if (!address || !length || *length < 0 || *length > kAddressBitCount - skipped_bit_count) {
    return MakeSyntaxError(text);
  }
  AddressRange range{*address, *address};
  for (int bit = skipped_bit_count + *length; bit < kAddressBitCount; ++bit) {
    range.first[bit / 8] &= ~(0x80 >> bit % 8);
    range.last[bit / 8] |= 0x80 >> bit % 8;
  }
  // A mistyped prefix length, as in 192.0.2.0/2, would admit far more than the intended addresses.
  if (range.first == *address) return range;
  return MakeInvalidArgument("{} has bits set past its prefix length; that block starts at {}",
                             QuoteText(text), FormatIpAddress(range.first));
}

}  // namespace

std::optional<IpAddress> ParseIpAddress(std::string_view text) {
  if (text.find('\0') != text.npos) return std::nullopt;
  const std::string terminated(text);
  IpAddress address = kMappedPrefix;
  if (::inet_pton(AF_INET, terminated.c_str(), &address[kMappedPrefixSize]) == 1 ||
      ::inet_pton(AF_INET6, terminated.c_str(), address.data()) == 1) {
    return address;
  }
  return std::nullopt;
}

std::string FormatIpAddress(const IpAddress& address) {
  std::array<char, INET6_ADDRSTRLEN> text{};
  return IsIpv4Address(address)
             ? ::inet_ntop(AF_INET, &address[kMappedPrefixSize], text.data(), text.size())
             : ::inet_ntop(AF_INET6, address.data(), text.data(), text.size());
}

bool IsIpv4Address(const IpAddress& address) {
  return std::equal(address.begin(), address.begin() + kMappedPrefixSize, kMappedPrefix.begin());
}

Result<AddressRange> ParseAddressRange(std::string_view text) {
  if (const size_t slash = text.find('/'); slash != text.npos) return ParseCidrBlock(text, slash);
  const size_t dash = text.find('-');
  const auto first = ParseIpAddress(boost::trim_copy(text.substr(0, dash)));
  const auto last =
      dash == text.npos ? first : ParseIpAddress(boost::trim_copy(text.substr(dash + 1)));
  if (!first || !last) return MakeSyntaxError(text);
  if (*first <= *last && IsIpv4Address(*first) == IsIpv4Address(*last)) {
    return AddressRange{*first, *last};
  }
  return MakeInvalidArgument("the range {} descends, or mixes IPv4 and IPv6", QuoteText(text));
}

Result<std::vector<AddressRange>> ParseAddressRanges(std::span<const std::string> texts) {
  std::vector<AddressRange> ranges;
  for (const std::string& text : texts) {
    WL_ASSIGN_OR_RETURN(ranges.emplace_back(), ParseAddressRange(text));
  }
  return ranges;
}

Result<std::vector<AddressRange>> ParseAddressFile(std::string_view text) {
  std::vector<AddressRange> ranges;
  text = RemoveByteOrderMark(text);
  for (size_t line_number = 1; !text.empty(); ++line_number) {
    const std::string_view line = text.substr(0, text.find_first_of("\r\n"));
    text.remove_prefix(line.size());
    if (!text.empty()) text.remove_prefix(text.starts_with("\r\n") ? 2 : 1);
    // Spreadsheets add the quotation marks, and the commas of empty columns.
    const std::string_view entry =
        boost::trim_copy_if(line.substr(0, line.find('#')), boost::is_any_of(" \t\",;"));
    if (entry.empty()) continue;
    const Result<AddressRange> range = ParseAddressRange(entry);
    if (!range) return range.error().WithContext(fmt::format("line {}", line_number));
    ranges.push_back(*range);
  }
  return ranges;
}

AddressSet::AddressSet(std::vector<AddressRange> ranges) {
  std::ranges::sort(ranges, {}, &AddressRange::first);
  for (const AddressRange& range : ranges) {
    if (ranges_.empty() || ranges_.back().last < range.first) {
      ranges_.push_back(range);
    } else {
      ranges_.back().last = std::max(ranges_.back().last, range.last);
    }
  }
}

bool AddressSet::Contains(const IpAddress& address) const {
  const auto range = std::ranges::lower_bound(ranges_, address, {}, &AddressRange::last);
  return range != ranges_.end() && range->first <= address;
}

}  // namespace wavelength
