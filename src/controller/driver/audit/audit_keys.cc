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

namespace {

// Calls `is_match` for each key of `batch`, with duplicates, until it returns true.
bool FindAuditKey(const pb::LogBatch& batch, auto is_match) {
  const auto has_match = [&](const pb::LogRecord& record) {
    const EventSubject subject = GetEventSubject(record);
    return !subject.type.empty() &&
           (is_match(kAnyEventKey) || is_match(MakeTypeKey(subject.type)) ||
            (subject.stream_id != 0 && is_match(MakeStreamKey(subject.stream_id))) ||
            (!subject.viewer.empty() && is_match(MakeViewerKey(subject.viewer))));
  };
  return is_match(kEveryBatchKey) || std::ranges::any_of(batch.records(), has_match);
}

}  // namespace

bool HasAuditKey(const pb::LogBatch& batch, AuditKey key) {
  return FindAuditKey(batch, [key](AuditKey other) { return other == key; });
}

std::vector<AuditKey> ListAuditKeys(const pb::LogBatch& batch) {
  std::vector<AuditKey> keys;
  FindAuditKey(batch, [&](AuditKey key) {
    keys.push_back(key);
    return false;
  });
  std::ranges::sort(keys);
  keys.erase(std::unique(keys.begin(), keys.end()), keys.end());
  return keys;
}

}  // namespace wavelength
