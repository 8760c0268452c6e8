#pragma once

#include <boost/json/array.hpp>
#include <optional>

#include "controller/driver/audit/audit_archive.h"
#include "controller/driver/audit/event_formatter.h"

namespace wavelength {

// A record of a shard's log.
struct EventPosition {
  uint64_t sequence = 0;
  int index = 0;

  auto operator<=>(const EventPosition&) const = default;
};

// An empty string or a stream_id of 0 matches everything.
struct EventQuery {
  StreamId stream_id = 0;
  std::string viewer;
  std::string type;
  Duration since = Duration::zero();  // Inclusive Unix times.
  Duration until = Duration::max();
  bool is_newest_first = true;
  std::optional<EventPosition> after;  // In the order of the query.
  size_t limit = 100;
};

// Returns the matching events as JSON. The event of a stream's change also has the reservation
// that it replaced. Reads the disk.
Result<boost::json::array> FindEvents(const AuditArchive& archive, const EventFormatter& formatter,
                                      const EventQuery& query);

}  // namespace wavelength
