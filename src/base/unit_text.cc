#include "base/unit_text.h"

#include <array>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <charconv>
#include <initializer_list>
#include <optional>
#include <ostream>

namespace wavelength {
namespace {

constexpr double kMaxCount = 1e18;
constexpr std::array<std::pair<std::string_view, double>, 9> kPrefixes = {{
    {"", 1},
    {"k", 1e3},
    {"m", 1e6},
    {"g", 1e9},
    {"t", 1e12},
    {"ki", 0x1p10},
    {"mi", 0x1p20},
    {"gi", 0x1p30},
    {"ti", 0x1p40},
}};

// Parses a non-negative number, an optional prefix and optionally one of `units`.
std::optional<int64_t> ParseCount(std::string_view text,
                                  std::initializer_list<std::string_view> units) {
  const std::string normalized = boost::to_lower_copy(boost::trim_copy(std::string(text)));
  double number = 0;
  const auto [end, error] =
      std::from_chars(normalized.data(), normalized.data() + normalized.size(), number);
  if (error != std::errc() || !(number >= 0)) return std::nullopt;
  std::string suffix = boost::trim_copy(normalized.substr(end - normalized.data()));
  for (const std::string_view unit : units) {
    if (suffix.ends_with(unit)) {
      suffix.resize(suffix.size() - unit.size());
      break;
    }
  }
  for (const auto& [prefix, factor] : kPrefixes) {
    if (suffix == prefix && number * factor <= kMaxCount) return std::llround(number * factor);
  }
  return std::nullopt;
}

std::string FormatCount(int64_t count, double base, const std::array<const char*, 5>& units) {
  auto number = static_cast<double>(count);
  size_t index = 0;
  for (; std::abs(number) >= base && index + 1 < units.size(); ++index) number /= base;
  return fmt::format("{:.4g} {}", number, units[index]);
}

}  // namespace

Result<Bytes> ParseBytes(std::string_view text) {
  const auto count = ParseCount(text, {"bytes", "b"});
  if (!count) return MakeInvalidArgument(R"("{}" is not a size such as "4 MiB")", text);
  return Bytes(*count);
}

Result<Rate> ParseRate(std::string_view text) {
  if (text.find("B/s") != std::string_view::npos || text.find("Bps") != std::string_view::npos) {
    return MakeInvalidArgument(
        R"("{}" may mean bytes or bits; write bits per second, such as "2.5 Gb/s")", text);
  }
  const auto count = ParseCount(text, {"bit/s", "b/s", "bps", "bit"});
  if (!count) return MakeInvalidArgument(R"("{}" is not a rate such as "2.5 Gb/s")", text);
  return Rate(*count);
}

std::string FormatBytes(Bytes size) {
  return FormatCount(size.count(), 1024, {"B", "KiB", "MiB", "GiB", "TiB"});
}

std::string FormatRate(Rate rate) {
  return FormatCount(rate.count(), 1000, {"b/s", "kb/s", "Mb/s", "Gb/s", "Tb/s"});
}

std::ostream& operator<<(std::ostream& stream, Bytes size) {
  return stream << size.count() << " B";
}

std::ostream& operator<<(std::ostream& stream, Rate rate) {
  return stream << rate.count() << " b/s";
}

}  // namespace wavelength
