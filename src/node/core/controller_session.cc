#include "node/core/controller_session.h"

#include <algorithm>
#include <utility>

#include "capacity/link_rates.h"
#include "protocol/ledger_time.h"
#include "protocol/store_order.h"
#include "protocol/timing.h"

namespace wavelength {
namespace {

// Three commands have not arrived.
constexpr Duration kLeaderSilenceTimeout = 600ms;
// A leader that has not taken a node's later ledger time after this long will keep its own.
constexpr Duration kLedgerTimeAdoptionTimeout = 1s;
// The same for a lead of at most kMaxLedgerTimeError, which a queue before the commands can cause.
constexpr Duration kSmallLeadAdoptionTimeout = 10s;
// A relay repeats a REPORT_NO_VIEWER at each step of its stream.
constexpr Duration kViewerlessReportLifetime = kAmpleBufferWriteInterval * 3 / 2;
constexpr size_t kMaxViewerlessStreamsPerMessage = 128;

bool IsOvercommitted(const pb::LinkCapacity& link, int64_t demand_bps) {
  return link.limit_bps() < std::min(demand_bps, link.nominal_bps());
}

pb::NodeMessage MakeReportMessage(std::vector<pb::StreamReport> reports) {
  pb::NodeMessage message;
  for (pb::StreamReport& report : reports) *message.add_reports() = std::move(report);
  return message;
}

}  // namespace

ControllerSession::ControllerSession(pb::NodeHello hello, pb::NodeCapacity capacity,
                                     MessageSender send_message)
    : hello_(std::move(hello)),
      capacity_(std::move(capacity)),
      send_message_(std::move(send_message)) {}

void ControllerSession::HandleConnect(ControllerConnectionId connection, uint32_t shard) {
  shard_by_connection_[connection] = shard;
  pb::NodeMessage message;
  *message.mutable_hello() = hello_;
  *message.mutable_capacity() = capacity_;
  SendMessage(connection, message);
}

void ControllerSession::HandleDisconnect(ControllerConnectionId connection) {
  shard_by_connection_.erase(connection);
  pb::NodeMessage message;
  message.set_has_lost_leader(true);
  for (const auto& [other, index] : shard_by_connection_) {
    const auto shard = shards_.find(index);
    if (shard != shards_.end() && shard->second.leader_connection == connection) {
      SendMessage(other, message);
    }
  }
}

bool ControllerSession::AcceptCommand(ControllerConnectionId connection,
                                      const pb::NodeCommand& command, Instant now) {
  if (!AcceptStore(command.store())) return false;
  Shard& shard = shards_[command.shard()];
  if (command.epoch() < shard.epoch) {
    pb::NodeMessage message;
    SendMessage(connection, message);
    return false;
  }
  // A leader sends no command to a revoked node, so this is a standby that has yet to read an undo.
  if (command.is_revoked() && command.epoch() == shard.epoch &&
      connection != shard.leader_connection && now < shard.command_time + kLeaderSilenceTimeout) {
    return false;
  }
  if (std::exchange(shard.epoch, command.epoch()) != command.epoch()) shard.ahead_since.reset();
  shard.store_time_us = command.store().creation_time_us();
  shard.command_time = now;
  viewerless_streams_.clear();
  shard.egress_demand_bps = command.egress_demand_bps();
  shard.ingress_demand_bps = command.ingress_demand_bps();
  UpdateLedgerOrigin(shard, now - Duration(command.ledger_time_us()), now);
  leader_connection_ = shard.leader_connection = connection;
  return true;
}

bool ControllerSession::AcceptStore(const pb::StoreIdentity& store) {
  if (store.is_restored() &&
      (!restored_store_.is_restored() || SupersedesStore(store, restored_store_) ||
       HasLaterRestore(store, restored_store_))) {
    restored_store_ = store;
    // Those epochs are of another log. UpdateLedgerOrigin adopts the new log's time.
    for (auto& [index, shard] : shards_) {
      pb::StoreIdentity shard_store;
      shard_store.set_creation_time_us(shard.store_time_us);
      if (SupersedesStore(store, shard_store)) shard.epoch = 0;
    }
  }
  return !SupersedesStore(restored_store_, store);
}

// The earliest origin is that of the least delayed command.
void ControllerSession::UpdateLedgerOrigin(Shard& shard, Instant origin, Instant now) {
  shard.ledger_origin = std::min(shard.ledger_origin, origin);
  const Duration lead = origin - shard.ledger_origin;
  if (lead <= kMaxLedgerTimeJump) return shard.ahead_since.reset();
  shard.ahead_since = shard.ahead_since.value_or(now);
  const Duration timeout =
      lead > kMaxLedgerTimeError ? kLedgerTimeAdoptionTimeout : kSmallLeadAdoptionTimeout;
  if (now - *shard.ahead_since >= timeout) shard.ledger_origin = origin;
}

void ControllerSession::AcknowledgeBatch(ControllerConnectionId connection,
                                         const pb::NodeCommand& command,
                                         std::vector<pb::StreamReport> reports, Instant now) {
  pb::NodeMessage message = MakeReportMessage(std::move(reports));
  message.set_acknowledged_sequence(command.sequence());
  *message.mutable_capacity() = capacity_;
  message.set_cpu_load(static_cast<float>(cpu_load_));
  message.set_ledger_time_us(GetLedgerTime(command.shard(), now).value_or(0us).count());
  for (const std::string& peer : command.unreachable_peers()) {
    const auto activity = peer_activity_times_.find(peer);
    if (activity != peer_activity_times_.end() && now - activity->second <= kPeerActivityWindow) {
      message.add_reachable_peers(peer);
    }
  }
  if (command.has_share_notice()) ExchangeShareNotices(command, now, message);
  SendMessage(connection, message);
}

void ControllerSession::ExchangeShareNotices(const pb::NodeCommand& command, Instant now,
                                             pb::NodeMessage& message) {
  for (auto& [index, shard] : shards_) {
    if (index == command.share_notice().shard()) {
      shard.share_notice = command.share_notice();
      shard.shared_link_notices.assign(command.shared_link_notices().begin(),
                                       command.shared_link_notices().end());
      shard.share_notice_time = now;
    } else if (shard.share_notice) {
      shard.share_notice->set_age_us((now - shard.share_notice_time).count());
      *message.add_share_notices() = *shard.share_notice;
      for (pb::ShareNotice& notice : shard.shared_link_notices) {
        notice.set_age_us(shard.share_notice->age_us());
        *message.add_shared_link_notices() = notice;
      }
    }
  }
}

void ControllerSession::SendReports(std::vector<pb::StreamReport> reports, Instant now) {
  for (const pb::StreamReport& report : reports) {
    if (report.kind() == pb::REPORT_NO_VIEWER)
      viewerless_streams_[report.stream_id()] = {report, now};
    if (report.is_connected()) viewerless_streams_.erase(report.stream_id());
  }
  std::erase_if(reports, [](const auto& report) { return report.kind() == pb::REPORT_NO_VIEWER; });
  if (reports.empty()) return;
  pb::NodeMessage message = MakeReportMessage(std::move(reports));
  const auto shard = shard_by_connection_.find(leader_connection_);
  if (shard == shard_by_connection_.end()) return;
  message.set_ledger_time_us(GetLedgerTime(shard->second, now).value_or(0us).count());
  SendMessage(leader_connection_, message);
}

void ControllerSession::SetCapacity(const pb::NodeCapacity& capacity) {
  pb::NodeCapacity former = std::exchange(capacity_, capacity);
  if (former.has_disk()) capacity_.set_allocated_disk(former.release_disk());
  if (former.version() != capacity.version()) BroadcastCapacity();
}

void ControllerSession::SetDiskCapacity(const pb::LinkCapacity& disk) {
  const pb::LinkCapacity former = std::exchange(*capacity_.mutable_disk(), disk);
  if (former.measured_bps() != disk.measured_bps() || former.limit_bps() != disk.limit_bps())
    BroadcastCapacity();
}

void ControllerSession::BroadcastCapacity() {
  pb::NodeMessage message;
  *message.mutable_capacity() = capacity_;
  BroadcastMessage(std::move(message));
}

void ControllerSession::BroadcastMessage(pb::NodeMessage message) {
  for (const auto& [connection, shard] : shard_by_connection_) SendMessage(connection, message);
}

void ControllerSession::SendToLeaders(pb::NodeMessage message) {
  for (const auto& [index, shard] : shards_) SendMessage(shard.leader_connection, message);
}

std::optional<pb::ForwardedCapacity> ControllerSession::GetUnreportedCapacity(Instant now) const {
  pb::ForwardedCapacity message;
  for (const auto& [index, shard] : shards_) {
    if (now - shard.command_time >= kLeaderSilenceTimeout &&
        (IsOvercommitted(ComputeSendingCapacity(capacity_), shard.egress_demand_bps) ||
         IsOvercommitted(capacity_.ingress(), shard.ingress_demand_bps))) {
      message.add_shards(index);
    }
  }
  AddViewerlessStreams(now, message);
  if (message.shards().empty() && message.viewerless_streams().empty()) return std::nullopt;
  message.set_node(hello_.name());
  *message.mutable_capacity() = capacity_;
  return message;
}

// Successive messages take turns through a long list.
void ControllerSession::AddViewerlessStreams(Instant now, pb::ForwardedCapacity& message) const {
  const size_t page_count = viewerless_streams_.size() / kMaxViewerlessStreamsPerMessage + 1;
  const size_t page = now.time_since_epoch() / kForwardingInterval % page_count;
  size_t index = 0;
  for (const auto& [id, entry] : viewerless_streams_) {
    const Duration age = now - entry.time;
    if (index++ % page_count != page || age > kViewerlessReportLifetime) continue;
    pb::StreamReport& report = *message.add_viewerless_streams() = entry.report;
    if (report.has_disconnected_us())
      report.set_disconnected_us(report.disconnected_us() + age.count());
  }
}

bool ControllerSession::ForwardCapacity(const pb::ForwardedCapacity& capacity, Instant now) {
  pb::NodeMessage message;
  *message.mutable_forwarded_capacity() = capacity;
  BroadcastMessage(std::move(message));
  // A leader that failed when the peer's commands ended has been silent here for as long.
  return std::ranges::any_of(capacity.shards(), [&](uint32_t index) {
    const auto shard = shards_.find(index);
    return shard != shards_.end() && now - shard->second.command_time < kLeaderSilenceTimeout / 3;
  });
}

void ControllerSession::RecordPeerActivity(const std::string& peer, Instant time) {
  Instant& latest_time = peer_activity_times_[peer];
  latest_time = std::max(latest_time, time);
}

std::optional<Duration> ControllerSession::GetLedgerTime(uint32_t shard, Instant now) const {
  const auto entry = shards_.find(shard);
  if (entry == shards_.end()) return std::nullopt;
  return now - entry->second.ledger_origin;
}

void ControllerSession::SendMessage(ControllerConnectionId connection, pb::NodeMessage& message) {
  const auto entry = shard_by_connection_.find(connection);
  if (entry == shard_by_connection_.end()) return;
  const auto shard = shards_.find(entry->second);
  message.set_epoch(shard == shards_.end() ? 0 : shard->second.epoch);
  send_message_(connection, message);
}

}  // namespace wavelength
