#include "replication/rights_record.h"

#include <fmt/ranges.h>

#include "replication/title_record.h"

namespace wavelength {
namespace {

// The stored values of a restriction that a command has lifted.
constexpr int64_t kUnboundedStart = INT64_MIN;
constexpr int64_t kUnboundedEnd = INT64_MAX;
constexpr char kAllTerritories[] = "all";  // No [[territory]] can have this name.

}  // namespace

TitleRights DecodeRights(const pb::TitleRights& message) {
  TitleRights rights{.territories = {message.territories().begin(), message.territories().end()}};
  std::erase(rights.territories, kAllTerritories);
  if (message.has_available_from_us() && message.available_from_us() != kUnboundedStart)
    rights.available_from = message.available_from_us() * 1us;
  if (message.has_available_until_us() && message.available_until_us() != kUnboundedEnd)
    rights.available_until = message.available_until_us() * 1us;
  return rights;
}

pb::TitleRights EncodeRights(const TitleRights& rights, const RightsChange& change) {
  const auto [start, end, territories] = change.ApplyTo(rights);
  pb::TitleRights message;
  if (start || change.available_from)
    message.set_available_from_us(start ? *start / 1us : kUnboundedStart);
  if (end || change.available_until)
    message.set_available_until_us(end ? *end / 1us : kUnboundedEnd);
  message.mutable_territories()->Assign(territories.begin(), territories.end());
  if (territories.empty() && change.territories) message.add_territories(kAllTerritories);
  return message;
}

void OverlayRights(pb::TitleRights& rights, const pb::TitleRights& later_rights) {
  if (!later_rights.territories().empty()) rights.clear_territories();
  rights.MergeFrom(later_rights);
}

bool HasRestriction(const pb::TitleRights& rights) { return DecodeRights(rights) != TitleRights(); }

std::string FormatRights(const TitleRights& rights) {
  const auto format_bound = [](std::optional<Duration> bound) {
    return bound ? FormatWindowBound(*bound) : "none";
  };
  return fmt::format("--available-from {} --available-until {} --territories {}",
                     format_bound(rights.available_from), format_bound(rights.available_until),
                     rights.territories.empty()
                         ? kAllTerritories
                         : fmt::to_string(fmt::join(rights.territories, ",")));
}

void SetRights(pb::TitleRecord& record, const pb::TitleRights& rights) {
  OverlayRights(*record.mutable_rights(), rights);
  record.set_format_version(ChooseRecordFormatVersion(record));
}

uint32_t ChooseRecordFormatVersion(const pb::TitleRecord& record) {
  constexpr uint32_t kVersionWithoutRights = 2;
  return HasRestriction(record.rights()) ? kTitleRecordFormatVersion : kVersionWithoutRights;
}

}  // namespace wavelength
