#include "controller/driver/audit/audit_keys.h"

#include <xxhash.h>

#include <algorithm>

#include "base/random.h"

namespace wavelength {
namespace {

// The result differs from kEveryBatchKey and kAnyEventKey.
AuditKey MakeKey(uint64_t hash) { return static_cast<AuditKey>(hash) | 2; }

}  // namespace

EventSubject GetEventSubject(const pb::LogRecord& record) {
  if (record.is_snapshot()) return {};
  switch (record.subject_case()) {
    case pb::LogRecord::kStream:
      return {"stream", record.stream().stream_id(), record.stream().viewer()};
    case pb::LogRecord::kSwitchApplied:
      return {"switch_applied", record.switch_applied().stream_id()};
    case pb::LogRecord::kRefusal:
      return {"refusal", record.refusal().stream_id(), record.refusal().viewer()};
    case pb::LogRecord::kNode:
      return {"node"};
    case pb::LogRecord::kSharedLink:
      return {"shared_link"};
    case pb::LogRecord::kOperatorCommand:
      return {"operator"};
    case pb::LogRecord::kPlayback:
      return {"playback", record.playback().stream_id(), record.playback().viewer()};
    case pb::LogRecord::kPublication:
      return {"publication"};
    case pb::LogRecord::kTokenRefusal:
      return {"token_refusal", 0, record.token_refusal().viewer()};
    default:
      return {};
  }
}

AuditKey MakeStreamKey(StreamId id) { return MakeKey(MixBits(id)); }

AuditKey MakeViewerKey(std::string_view viewer) {
  return MakeKey(XXH3_64bits(viewer.data(), viewer.size()));
}

AuditKey MakeTypeKey(std::string_view type) { return MakeKey(MixBits(MakeViewerKey(type))); }

std::vector<AuditKey> ListAuditKeys(const pb::LogBatch& batch) {
  std::vector<AuditKey> keys{kEveryBatchKey};
  for (const pb::LogRecord& record : batch.records()) {
    const EventSubject subject = GetEventSubject(record);
    if (subject.type.empty()) continue;
    keys.push_back(kAnyEventKey);
    keys.push_back(MakeTypeKey(subject.type));
    if (subject.stream_id != 0) keys.push_back(MakeStreamKey(subject.stream_id));
    if (!subject.viewer.empty()) keys.push_back(MakeViewerKey(subject.viewer));
  }
  std::ranges::sort(keys);
  keys.erase(std::unique(keys.begin(), keys.end()), keys.end());
  return keys;
}

}  // namespace wavelength
