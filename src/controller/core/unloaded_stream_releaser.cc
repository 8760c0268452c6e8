#include "controller/core/unloaded_stream_releaser.h"

namespace wavelength {

UnloadedStreamReleaser::UnloadedStreamReleaser(LeaderContext& context, LogWriter& log,
                                               NodeSessions& sessions)
    : context_(context), log_(log), sessions_(sessions) {
  pb::StreamRecord record;
  for (const auto& [id, entry] : context.state.unloaded_streams().entries()) {
    entry.ParseRecord(record);
    EndStream(record);
  }
  RunTimers();
}

void UnloadedStreamReleaser::EndStream(const pb::StreamRecord& record) {
  const StreamId id = record.stream_id();
  const pb::Reservation& reservation = record.reservation();
  pb::LogRecord end;
  pb::StreamRecord& stream = *end.mutable_stream();
  stream.set_stream_id(id);
  stream.set_viewer(record.viewer());
  stream.set_cause(pb::CAUSE_TITLE_UNAVAILABLE);
  stream.set_generation(record.generation() + 1);
  stream.mutable_reservation()->set_state(pb::STREAM_ENDED);
  stream.mutable_reservation()->set_fill_rate_bps(reservation.fill_rate_bps());
  *stream.mutable_reservation()->mutable_request() = reservation.request();
  if (reservation.has_path()) {
    const pb::Path& path = reservation.path();
    RelayWork& work = work_by_relay_[path.relay()];
    work.releases.emplace_back(id, stream.generation());
    if (reservation.fetch_floor_bps() != 0) {
      work.origins.insert(path.origin());
      if (path.has_backup_origin()) work.origins.insert(path.backup_origin());
    }
  }
  context_.state.takedowns().RecordEnd(id, stream.cause(), context_.ledger_time());
  log_.Append(std::move(end), [this, id] { context_.state.unloaded_streams().EraseRecord(id); });
}

void UnloadedStreamReleaser::RunTimers() {
  const bool are_ends_durable = context_.state.unloaded_streams().entries().empty();
  std::erase_if(work_by_relay_, [&](const auto& entry) {
    return context_.nodes[entry.first].reachability == NodeAvailability::kDown;
  });
  for (auto& [relay, work] : work_by_relay_) {
    CloseLinks(relay, work);
    if (are_ends_durable && sessions_.IsUp(relay) && !work.awaits_acknowledgement) {
      SendReleases(relay, work);
    }
  }
}

void UnloadedStreamReleaser::SendReleases(NodeIndex relay, RelayWork& work) {
  for (const auto& [id, generation] : work.releases) sessions_.SendRelease(relay, id, generation);
  work.awaits_acknowledgement = true;
  sessions_.AwaitAcknowledgement(relay, [this, relay, &work](bool is_acknowledged) {
    work.awaits_acknowledgement = false;
    if (is_acknowledged) work_by_relay_.erase(relay);
  });
}

void UnloadedStreamReleaser::CloseLinks(NodeIndex relay, const RelayWork& work) {
  const auto close_link = [this](ResourceId link) {
    context_.planner.CloseLink(link, context_.ledger_time(), ClosureReason::kUnloadedTitle);
  };
  close_link({relay, ResourceKind::kEgress});
  const SharedLinkTable& links = context_.state.shared_links();
  for (const NodeIndex origin : work.origins) {
    close_link({origin, ResourceKind::kEgress});
    for (SharedLinkIndex index = 0; index < links.size(); ++index) {
      if (links[index].CarriesPath(origin, relay)) close_link(ResourceId::ForSharedLink(index));
    }
  }
}

}  // namespace wavelength
