#pragma once

#include <bitset>
#include <unordered_map>

#include "checker/history.h"
#include "checker/report.h"

namespace wavelength {

// P5's bound, and the time after a failure on its path in which a stream may stall.
inline constexpr Duration kFailoverBound = 3s;

// One logged state of a stream.
struct AuditedState {
  Duration time{};
  uint64_t generation = 0;
  pb::ChangeCause cause = pb::CAUSE_PLAY;
  pb::StreamState state = pb::STREAM_ADMITTED;
  std::string_view relay;  // Both are empty without a path.
  std::string_view origin;
  const Title* title = nullptr;  // Null if the record names none of the history's titles.
  std::bitset<64> renditions;    // Of all its splices.
  std::optional<uint32_t> last_rendition;
  Rate mean_rate;  // Of the last rendition, or 0 unless the stream is admitted.
  Rate floor;
  Rate max_floor;  // On either hop, and in any scene.
  std::string_view region;
  bool is_cached = false;
  bool is_segmented = false;
  std::string_view redirecting_relay;  // The backup relay of a segment player, if any.
  bool is_replaced = false;            // It ends the stream for another play of its viewer.
};

// The states of each stream in log order. Names point into the history.
using AuditIndex = std::unordered_map<StreamId, std::vector<AuditedState>>;

// Also checks that each log has one writer at a time, and counts the changes in `report`.
AuditIndex IndexAuditRecord(const History& history, HistoryReport& report);

// Returns the latest failure of `node` that can explain an interruption at `time`, or null.
const NodeFailure* FindRecentFailure(const History& history, std::string_view node, Duration time);

}  // namespace wavelength
