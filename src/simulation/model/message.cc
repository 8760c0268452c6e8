#include "simulation/model/message.h"

#include <array>

#include "protocol/api_codec.h"

namespace wavelength {
namespace {

using Lines = std::vector<std::string>;

constexpr int kMaxDescribedPointCount = 10;

void TruncatePolyline(pb::Polyline& polyline) {
  const int count = std::min(polyline.time_us_size(), kMaxDescribedPointCount);
  polyline.mutable_time_us()->Truncate(count);
  polyline.mutable_offset()->Truncate(count);
}

void AppendEach(std::string_view label, const auto& messages, Lines& lines) {
  for (const auto& message : messages) {
    lines.push_back(fmt::format("{} {}", label, message.ShortDebugString()));
  }
}

Lines Describe(const StreamCall& call) {
  constexpr std::array kNames{"play", "get",  "pause",  "resume",
                              "seek", "stop", "locate", "heartbeat"};
  std::string text = fmt::format("{} stream_id: {} sequence: {}", kNames.at(size_t(call.kind)),
                                 call.stream_id, call.sequence);
  if (call.segment_index) {
    text += fmt::format(" segment: {}{}", *call.segment_index, call.has_skipped ? " skipped" : "");
  } else if (const auto& position = call.client_position) {
    text += fmt::format(" offset: {} playout_us: {} is_playing: {}", position->offset.count(),
                        position->playout.value_or(-1us).count(), position->is_playing);
  }
  if (!call.failed_relay.empty()) text += " failed_relay: " + call.failed_relay;
  return {text};
}

Lines Describe(const StreamReply& reply) {
  if (reply.problem) {
    return {fmt::format("problem stream_id: {} {}: {}", reply.stream_id,
                        GetReasonName(reply.problem->reason), reply.problem->detail)};
  }
  return {fmt::format("reply stream_id: {} {} generation: {} {}", reply.stream_id,
                      GetStateName(reply.state), reply.generation, reply.relay)};
}

Lines Describe(pb::NodeCommand command) {
  for (pb::StreamPlan& plan : *command.mutable_prepares()) {
    TruncatePolyline(*plan.mutable_send_schedule());
    TruncatePolyline(*plan.mutable_fetch_schedule());
  }
  Lines lines;
  AppendEach("commit", command.commits(), lines);
  AppendEach("release", command.releases(), lines);
  AppendEach("prepare", command.prepares(), lines);
  return lines;
}

Lines Describe(const pb::NodeMessage& message) {
  Lines lines;
  if (message.has_hello()) lines.emplace_back("hello");
  AppendEach("report", message.reports(), lines);
  AppendEach("late path", message.late_paths(), lines);
  return lines;
}

Lines Describe(const LogAppendMessage& append) {
  Lines lines;
  AppendEach(
      fmt::format("append epoch: {} sequence: {}", append.batch->epoch(), append.batch->sequence()),
      append.batch->records(), lines);
  return lines;
}

Lines Describe(const MediaRequest& request) {
  return {fmt::format("media request stream_id: {} generation: {} offset: {}", request.stream_id,
                      request.generation, request.offset.count())};
}

Lines Describe(RelayHeartbeatMessage heartbeat) {
  return {fmt::format("heartbeat stream_id: {}", heartbeat.stream_id)};
}

Lines Describe(MediaRefusal refusal) {
  return {fmt::format("media refusal {}", int(refusal.reason))};
}

Lines Describe(const MediaHeaderMessage& header) {
  return {fmt::format("media header clock_us: {}", header.clock.count())};
}

Lines Describe(const ViewerCallMessage& message) {
  if (message.position_index) {
    return {fmt::format("position stream_id: {} segment: {}", message.call.stream_id,
                        *message.position_index)};
  }
  return {Describe(message.call).front() + (message.requests_media ? " with_media" : "")};
}

Lines Describe(const MediaReplyMessage& message) {
  return {Describe(message.reply).front(),
          message.header ? Describe(*message.header).front() : "media refusal"};
}

Lines Describe(const RelayedCallMessage& message) {
  if (message.id == 0) return {};
  return {fmt::format("call {}: {}", message.id,
                      message.call ? Describe(*message.call).front() : "cancelled")};
}

Lines Describe(const RelayedReplyMessage& message) {
  return {fmt::format("call {}: {}", message.id, Describe(message.reply).front())};
}

Lines Describe(const MediaDataMessage& data) {
  return {fmt::format("media data rendition: {} source_offset: {} size: {}", data.source.rendition,
                      data.source.offset.count(), data.size.count())};
}

Lines Describe(const RangeRead& read) {
  if (read.id == kKeepaliveReadId) return {};
  return {fmt::format("read id: {} rendition: {} source_offset: {} size: {} deadline_us: {}",
                      read.id, read.rendition, read.offset.count(), read.size.count(),
                      read.time_to_deadline.count())};
}

Lines Describe(const ReadReplyMessage& reply) {
  if (reply.read.id == kKeepaliveReadId) return {};
  return {fmt::format("read reply id: {} size: {}", reply.read.id, reply.read.size.count())};
}

Lines Describe(const auto& /*message*/) { return {}; }

}  // namespace

Bytes GetPayloadSize(const SimulatedMessage& message) {
  if (const auto* data = std::get_if<MediaDataMessage>(&message)) return data->size;
  const auto* reply = std::get_if<ReadReplyMessage>(&message);
  return reply != nullptr && reply->status == ReadStatus::kOk ? reply->read.size : 0_B;
}

std::vector<std::string> DescribeMessage(const SimulatedMessage& message) {
  return std::visit([](const auto& content) { return Describe(content); }, message);
}

}  // namespace wavelength
