#include "controller/core/calls/relay_quarantine.h"

#include "protocol/timing.h"

namespace wavelength {
namespace {

constexpr Duration kReportWindow = 2s;
// Reports cannot be verified, so one client, or one local access outage, must not suffice.
constexpr size_t kMinClientCount = 3;
constexpr size_t kStreamsPerRequiredClient = 4;
// The duration doubles while the relay keeps failing, since each trial delays some startups.
constexpr Duration kMinQuarantineDuration = 4s;
constexpr Duration kMaxQuarantineDuration = 32s;
// The shortest pause of a relay that can make a client time out. On a long path, such a relay
// still acknowledges its commands in time, and so stays up.
constexpr Duration kMinPauseDuration = kAmpleBufferSilenceTimeout - kAmpleBufferWriteInterval;

}  // namespace

void RelayQuarantine::RecordFailure(StreamId id, const StreamEntry& entry) {
  const NodeIndex relay = *entry.relay;
  if (context_.nodes[relay].GetAvailability() != NodeAvailability::kUp) return;
  if (HasRecentOutage(relay)) return;
  const Instant now = context_.now;
  FailureRecord& record = records_[relay];
  if (now >= record.window_end) {
    const size_t stream_count =
        context_.planner.GetUsage({relay, ResourceKind::kEgress}, context_.ledger_time())
            .stream_count;
    record.window_end = now + kReportWindow;
    record.required_client_count =
        std::max(kMinClientCount, stream_count / kStreamsPerRequiredClient);
    record.clients.clear();
  }
  // An operator turns the quota off where many viewers share an address, and so a quota key.
  const bool has_quota =
      entry.quota_key != 0 && context_.options.admission.max_streams_per_viewer > 0;
  record.clients.insert(has_quota ? entry.quota_key : id);
  if (record.clients.size() != record.required_client_count || !CanSpareRelay(relay)) return;

  const bool is_repeated = now - record.quarantine_end < kMaxQuarantineDuration;
  record.quarantine_duration = std::clamp(is_repeated ? 2 * record.quarantine_duration : 0s,
                                          kMinQuarantineDuration, kMaxQuarantineDuration);
  record.quarantine_end = now + record.quarantine_duration;
  context_.nodes.SetQuarantined(relay, true, context_.ledger_time());
}

void RelayQuarantine::RecordMessage(NodeIndex node) {
  MessageTimes& times = message_times_[node];
  if (context_.now - times.last_message_time.value_or(context_.now) >= kMinPauseDuration) {
    times.silence_end = context_.now;
  }
  times.last_message_time = context_.now;
}

bool RelayQuarantine::HasRecentOutage(NodeIndex relay) const {
  const std::optional<LedgerTime> outage_time = context_.nodes[relay].outage_time;
  if (outage_time && context_.ledger_time() - *outage_time < kAmpleBufferSilenceTimeout)
    return true;
  const auto times = message_times_.find(relay);
  return times != message_times_.end() &&
         context_.now < times->second.silence_end + kAmpleBufferSilenceTimeout;
}

// At most one relay of a region is in quarantine, and never its last one.
bool RelayQuarantine::CanSpareRelay(NodeIndex relay) const {
  const NodeTable& nodes = context_.nodes;
  bool has_other_relay = false;
  for (NodeIndex other = 0; other < nodes.size(); ++other) {
    if (other == relay ||
        nodes[other].record.hello().region() != nodes[relay].record.hello().region())
      continue;
    if (nodes[other].is_quarantined) return false;
    has_other_relay |= nodes[other].GetAvailability() == NodeAvailability::kUp;
  }
  return has_other_relay;
}

void RelayQuarantine::ResetNode(NodeIndex node) {
  if (records_.erase(node) > 0) context_.nodes.SetQuarantined(node, false, context_.ledger_time());
}

void RelayQuarantine::RunTimers() {
  for (const auto& [relay, record] : records_) {
    if (context_.nodes[relay].is_quarantined && context_.now >= record.quarantine_end) {
      context_.nodes.SetQuarantined(relay, false, context_.ledger_time());
    }
  }
}

}  // namespace wavelength
