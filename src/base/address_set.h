#pragma once

#include <array>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace wavelength {

// An IPv6 address in network byte order. An IPv4 address is in its IPv4-mapped form.
using IpAddress = std::array<unsigned char, 16>;

std::optional<IpAddress> ParseIpAddress(std::string_view text);
// An IPv4-mapped address gets the form of IPv4.
std::string FormatIpAddress(const IpAddress& address);
bool IsIpv4Address(const IpAddress& address);

struct AddressRange {
  IpAddress first{};
  IpAddress last{};  // Inclusive.
};

// Accepts an address, a CIDR block, or "FIRST-LAST". An IPv6 range that contains all IPv4-mapped
// addresses, such as "::/0", therefore contains all of IPv4.
Result<AddressRange> ParseAddressRange(std::string_view text);
Result<std::vector<AddressRange>> ParseAddressRanges(std::span<const std::string> texts);
// One range on each line. '#' starts a comment. An error names the line.
Result<std::vector<AddressRange>> ParseAddressFile(std::string_view text);

// Immutable. A lookup takes logarithmic time.
class AddressSet {
 public:
  AddressSet() = default;
  explicit AddressSet(std::vector<AddressRange> ranges);

  bool Contains(const IpAddress& address) const;
  bool empty() const { return ranges_.empty(); }

 private:
  std::vector<AddressRange> ranges_;  // Disjoint and ascending.
};

}  // namespace wavelength
