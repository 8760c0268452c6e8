#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/units.h"

// When and where a title may be shown; see docs/rights.md. Times count from the Unix epoch.
namespace wavelength {

// The availability window includes its start and excludes its end.
struct TitleRights {
  bool operator==(const TitleRights&) const = default;

  bool IsEmbargoed(Duration unix_time) const { return available_from > unix_time; }
  bool HasExpired(Duration unix_time) const {
    return available_until && *available_until <= unix_time;
  }
  // The first of `viewer_territories` that the title permits: empty if the title permits every
  // address, and absent if it permits none of them.
  std::optional<std::string_view> MatchTerritory(
      std::span<const std::string> viewer_territories) const;

  std::optional<Duration> available_from;
  std::optional<Duration> available_until;
  std::vector<std::string> territories;  // Sorted. Empty: every address.
};

// An absent field keeps its value. An empty value removes its restriction.
struct RightsChange {
  bool operator==(const RightsChange&) const = default;

  TitleRights ApplyTo(TitleRights rights) const;
  bool empty() const { return *this == RightsChange(); }

  std::optional<std::optional<Duration>> available_from;
  std::optional<std::optional<Duration>> available_until;
  std::optional<std::vector<std::string>> territories;
};

// Refuses a window that contains no time.
Status ValidateWindow(const TitleRights& rights);

// Accepts an ISO 8601 time with a UTC offset, or "none" for no bound.
Result<std::optional<Duration>> ParseWindowBound(std::string_view text);
// In UTC, as in "2030-01-01T19:15:00Z". A fraction of a second appears unless it is 0.
std::string FormatWindowBound(Duration unix_time);

// Accepts names separated by ',', ';', '|' or spaces, or "all" for no restriction. Sorts them.
Result<std::vector<std::string>> ParseTerritoryNames(std::string_view text);

}  // namespace wavelength
