#pragma once

#include <boost/json/object.hpp>
#include <functional>

#include "controller/driver/audit/audit_archive.h"
#include "net/bearer_tokens.h"
#include "net/tls.h"
#include "protocol/log_page.h"

namespace wavelength {

// Reads a page of the first batches that it has of `range`; it may continue past the end. Blocks.
using BatchSource = std::function<Result<LogPage>(SequenceRange range)>;

// What a controller tells the other controllers of its shard about its archive.
struct ArchiveState {
  // Each of these batches is synced to its disk, or past its retention.
  SequenceRange synced_sequences{0, 0};
  uint64_t end_sequence = 0;             // Follows the last batch that it has read from the log.
  uint64_t first_retained_sequence = 0;  // Its retention has deleted the earlier batches.
};

inline constexpr const char* kArchiveStatePath = "/v1/log/state";
boost::json::object EncodeArchiveState(const ArchiveState& state);

// The archive of another controller of the shard. Both functions block.
struct AuditPeer {
  BatchSource read_archive;
  std::function<Result<ArchiveState>()> fetch_state;
};

AuditPeer ConnectAuditPeer(std::string url, BearerTokens operator_token,
                           std::shared_ptr<const TlsContext> tls);

}  // namespace wavelength
