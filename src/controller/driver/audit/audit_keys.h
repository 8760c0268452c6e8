#pragma once

#include <array>
#include <cstdint>
#include <string_view>
#include <vector>

#include "protocol/log.pb.h"
#include "protocol/stream_id.h"

// The keys by which the audit archive finds batches. A key is a hash, so a lookup can also return
// batches that do not match. Keys are stored in index files and must not change.
namespace wavelength {

using AuditKey = uint32_t;

inline constexpr AuditKey kEveryBatchKey = 0;
inline constexpr AuditKey kAnyEventKey = 1;  // Batches with a record that is not a snapshot's.

inline constexpr auto kEventTypes =
    std::to_array<std::string_view>({"stream", "switch_applied", "refusal", "node", "operator",
                                     "playback", "publication", "token_refusal", "shared_link"});

// What a record is about.
struct EventSubject {
  std::string_view type;   // One of kEventTypes; empty if the record is not an event.
  StreamId stream_id = 0;  // 0 if there is none.
  std::string_view viewer;
};

EventSubject GetEventSubject(const pb::LogRecord& record);

AuditKey MakeStreamKey(StreamId id);
AuditKey MakeViewerKey(std::string_view viewer);
AuditKey MakeTypeKey(std::string_view type);

// Without duplicates.
std::vector<AuditKey> ListAuditKeys(const pb::LogBatch& batch);
bool HasAuditKey(const pb::LogBatch& batch, AuditKey key);

}  // namespace wavelength
