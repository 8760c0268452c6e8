#include "protocol/time_text.h"

#include <fmt/chrono.h>
#include <google/protobuf/util/time_util.h>

#include "base/number_text.h"

namespace wavelength {
namespace {

namespace protobuf = google::protobuf;

std::optional<Duration> ParseTimestamp(const std::string& text) {
  protobuf::Timestamp timestamp;
  if (!protobuf::util::TimeUtil::FromString(text, &timestamp)) return std::nullopt;
  return Duration(protobuf::util::TimeUtil::TimestampToMicroseconds(timestamp));
}

}  // namespace

// protobuf throws if an offset moves a time out of the years 1 to 9999, so this applies it itself.
std::optional<Duration> ParseUnixTime(const std::string& text) {
  if (const auto seconds = ParseNumber<uint32_t>(text)) return std::chrono::seconds(*seconds);
  const size_t zone_index = text.find_first_of("Z+-", text.find('T'));
  if (zone_index == std::string::npos) return std::nullopt;
  const auto local_time = ParseTimestamp(text.substr(0, zone_index) + 'Z');
  const auto offset = ParseTimestamp("1970-01-01T00:00:00" + text.substr(zone_index));
  if (!local_time || !offset) return std::nullopt;
  return *local_time + *offset;
}

std::string FormatUnixTime(Duration time) {
  return fmt::format("{:%FT%T}.{:06}Z", fmt::gmtime(time / 1s), (time % 1s).count());
}

}  // namespace wavelength
