#include "controller/driver/audit/event_formatter.h"

#include "base/number_text.h"
#include "controller/driver/audit/audit_keys.h"
#include "controller/driver/status/status_format.h"
#include "protocol/api_codec.h"
#include "protocol/time_text.h"
#include "protocol/tokens.h"

namespace wavelength {
namespace {

namespace json = boost::json;

// `title` is null if its version has been erased.
json::object DescribeSchedule(const pb::ReservedSchedule& schedule, const PlacedTitle* title,
                              size_t rendition) {
  const size_t index = schedule.stored_schedule_index();
  json::object description{{"curve_index", index}};
  const RenditionLadder ladder = title ? title->title->renditions() : RenditionLadder();
  if (rendition < ladder.size() && index < ladder[rendition].schedules().size()) {
    const StoredSchedule& stored = ladder[rendition].schedules()[index];
    description["buffer_bytes"] = stored.buffer_size().count();
    description["rate_bps"] = stored.curve_rate().count();
  }
  return description;
}

json::object DescribeNodeRecord(const pb::NodeRecord& node) {
  json::object description{{"node", node.hello().name()},
                           {"share", node.share_ppm() / 1e6},
                           {"egress_measured_bps", node.capacity().egress().measured_bps()},
                           {"egress_limit_bps", node.capacity().egress().limit_bps()}};
  if (node.capacity().disk().nominal_bps() > 0) {
    description["disk_measured_bps"] = node.capacity().disk().measured_bps();
    description["disk_limit_bps"] = node.capacity().disk().limit_bps();
  }
  if (node.hello().role() == pb::ROLE_RELAY) {
    description["ingress_measured_bps"] = node.capacity().ingress().measured_bps();
    description["ingress_limit_bps"] = node.capacity().ingress().limit_bps();
  }
  return description;
}

json::object DescribePublication(const pb::PublicationRecord& publication) {
  json::object description{{"action", publication.version() == 0 ? "removed" : "published"},
                           {"title", publication.title_id()}};
  if (publication.version() != 0)
    description["title_version"] = FormatHexWord(publication.version());
  return description;
}

json::object DescribeTokenRefusal(const pb::TokenRefusalRecord& refusal) {
  json::object description{{"token", refusal.token()}, {"count", refusal.count()}};
  if (!refusal.reason().empty()) {
    description["reason"] = refusal.reason();
    description["address"] = refusal.address();
  }
  return description;
}

json::object DescribeSharedLinkRecord(const pb::SharedLinkRecord& link) {
  json::object description{{"link", link.name()},
                           {"share", link.share_ppm() / 1e6},
                           {"measured_bps", link.capacity().measured_bps()}};
  if (HasKnownLimit(link)) description["limit_bps"] = link.capacity().limit_bps();
  return description;
}

json::array DescribePlannedSwitches(const pb::Reservation& reservation) {
  json::array switches;
  const auto& offset_deltas = reservation.send_schedule().prefix_offset_deltas();
  for (const pb::Splice& splice : reservation.splices()) {
    if (offset_deltas.empty() || splice.stream_offset() <= offset_deltas[0]) continue;
    switches.push_back(
        {{"position_s", ToSeconds(Duration(splice.time_us()))}, {"rendition", splice.rendition()}});
  }
  return switches;
}

}  // namespace

void EventFormatter::HandleBatch(const pb::LogBatch& batch) {
  for (const pb::LogRecord& record : batch.records()) {
    if (!record.has_node()) continue;
    const std::lock_guard lock(mutex_);
    node_names_[record.node().index()] = record.node().hello().name();
  }
}

json::object EventFormatter::DescribeEvent(const pb::LogBatch& batch, int record_index) const {
  const pb::LogRecord& record = batch.records(record_index);
  const EventSubject subject = GetEventSubject(record);
  json::object event{{"time", FormatUnixTime(Duration(batch.unix_time_us()))},
                     {"shard", batch.shard()},
                     {"sequence", batch.sequence()},
                     {"index", record_index},
                     {"type", subject.type}};
  if (subject.stream_id != 0) event["stream"] = FormatStreamId(subject.stream_id);
  if (!subject.viewer.empty()) event["viewer"] = subject.viewer;
  for (auto& field : DescribeRecord(record)) event[field.key()] = std::move(field.value());
  return event;
}

json::object EventFormatter::DescribeReservation(const pb::Reservation& reservation) const {
  json::object description{{"state", GetStateName(reservation.state())}};
  if (reservation.has_path()) {
    const pb::Path& path = reservation.path();
    description["relay"] = GetNodeName(path.relay());
    description["origin"] = GetNodeName(path.origin());
    if (path.has_backup_relay()) description["backup_relay"] = GetNodeName(path.backup_relay());
    if (path.has_backup_origin()) description["backup_origin"] = GetNodeName(path.backup_origin());
    description["relay_buffer_bytes"] = reservation.relay_buffer_bytes();
    description["floor_bps"] = std::max(reservation.send_floor_bps(), reservation.max_floor_bps());
    description["cached"] = reservation.cache_fill_id() != 0;
  }
  if (reservation.splices().empty()) return description;
  const pb::Splice& splice = *reservation.splices().rbegin();
  description["rendition"] = splice.rendition();
  description["first_frame_index"] = splice.frame_index();
  description["position_s"] = ToSeconds(Duration(splice.time_us()));
  const auto title = titles_.FindByVersion(reservation.request().title_version());
  if (json::array switches = DescribePlannedSwitches(reservation); !switches.empty()) {
    description["planned_switches"] = std::move(switches);
  }
  if (reservation.has_send_schedule()) {
    description["send_schedule"] =
        DescribeSchedule(reservation.send_schedule(), title.get(), splice.rendition());
  }
  if (reservation.has_fetch_schedule()) {
    description["fetch_schedule"] =
        DescribeSchedule(reservation.fetch_schedule(), title.get(), splice.rendition());
  }
  return description;
}

json::object EventFormatter::DescribeRecord(const pb::LogRecord& record) const {
  json::object fields;
  if (record.has_stream()) {
    fields = DescribeRequest(record.stream().reservation().request());
    fields["cause"] = GetCauseName(record.stream().cause());
    if (!record.stream().resource().empty()) fields["resource"] = record.stream().resource();
    if (!record.stream().plan_option().empty()) {
      fields["plan_option"] = record.stream().plan_option();
    }
    if (const StreamId id = record.stream().replaced_stream_id()) {
      fields["replaces_stream"] = FormatStreamId(id);
    }
    // A string, because JavaScript's numbers have too few digits.
    fields["generation"] = std::to_string(record.stream().generation());
    fields["reservation"] = DescribeReservation(record.stream().reservation());
  } else if (record.has_refusal()) {
    fields = DescribeRequest(record.refusal().request());
    fields["reason"] = record.refusal().reason();
    fields["resource"] = record.refusal().resource();
    if (const uint32_t count = record.refusal().repeat_count()) fields["repeat_count"] = count;
  } else if (record.has_switch_applied()) {
    fields["generation"] = std::to_string(record.switch_applied().generation());
  } else if (record.has_playback()) {
    fields["startup_s"] = ToSeconds(Duration(record.playback().startup_us()));
    fields["stall_count"] = record.playback().stall_count();
    fields["stall_s"] = ToSeconds(Duration(record.playback().stall_us()));
  } else if (record.has_node()) {
    fields = DescribeNodeRecord(record.node());
  } else if (record.has_shared_link()) {
    fields = DescribeSharedLinkRecord(record.shared_link());
  } else if (record.has_operator_command()) {
    fields = DescribeSetting(record.operator_command());
    fields.stable_erase("name");
  } else if (record.has_publication()) {
    fields = DescribePublication(record.publication());
  } else if (record.has_token_refusal()) {
    fields = DescribeTokenRefusal(record.token_refusal());
  }
  return fields;
}

json::object EventFormatter::DescribeRequest(const pb::StreamRequest& request) const {
  json::object fields;
  if (!request.title_id().empty()) {
    fields["title"] = request.title_id();
  } else if (const auto title = titles_.FindByVersion(request.title_version())) {
    fields["title"] = title->title->id();
  }
  fields["title_version"] = FormatHexWord(request.title_version());
  fields["region"] = request.region();
  fields["buffer_bytes"] = request.client_buffer_bytes();
  return fields;
}

std::string EventFormatter::GetNodeName(uint32_t index) const {
  const std::lock_guard lock(mutex_);
  const auto name = node_names_.find(index);
  return name == node_names_.end() ? fmt::format("node {}", index) : name->second;
}

}  // namespace wavelength
