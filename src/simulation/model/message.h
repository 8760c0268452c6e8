#pragma once

#include <memory>
#include <string>
#include <variant>

#include "base/result.h"
#include "node/core/range_read.h"
#include "protocol/cmcd.h"
#include "protocol/log_page.h"
#include "protocol/stream_api.h"
#include "relay/core/relay_effects.h"

// What simulated processes send to each other. Media is described, never materialized.
namespace wavelength {

struct ReadReplyMessage {
  RangeRead read;
  ReadStatus status = ReadStatus::kOk;
};

struct MediaHeaderMessage {
  Duration clock{};
  Bytes burst_end_offset;
};

struct MediaDataMessage {
  uint64_t title_version = 0;
  SourcePosition source;
  Bytes size;
  bool is_continuation = false;  // A slow access link has split it from the previous message.
};

struct MediaEndMessage {};
struct KeepaliveMessage {};

struct RelayHeartbeatMessage {
  StreamId stream_id = 0;
};

// From a viewer to a relay.
struct ViewerCallMessage {
  StreamCall call;
  bool requests_media = false;
  // Instead of making `call`, it requests this segment of the stream's position track.
  std::optional<uint32_t> position_index;
  std::optional<ClientMediaData> client_data;  // With a segment_index.
};

// The head of a relay's response to a call, if that response carries the media.
struct MediaReplyMessage {
  StreamReply reply;
  Duration call_time{};                      // See kCallTimeHeader.
  std::optional<MediaHeaderMessage> header;  // Absent if the relay has refused the media.
};

// From a relay to a controller. The first message of a connection has the ID 0.
struct RelayedCallMessage {
  uint64_t id = 0;
  std::optional<StreamCall> call;  // Absent: the relay no longer waits for the reply.
  Duration arrival_time{};         // At the relay, on the world's clock.
};

struct RelayedReplyMessage {
  uint64_t id = 0;
  StreamReply reply;
};

struct LogAppendMessage {
  std::shared_ptr<const pb::LogBatch> batch;
};

struct LogReadMessage {
  uint32_t shard = 0;
  uint64_t sequence = 0;
};

using SimulatedMessage =
    std::variant<StreamCall, StreamReply, pb::NodeCommand, pb::NodeMessage, RangeRead,
                 ReadReplyMessage, MediaRequest, MediaRefusal, MediaHeaderMessage, MediaDataMessage,
                 MediaEndMessage, KeepaliveMessage, RelayHeartbeatMessage, LogAppendMessage,
                 LogReadMessage, Result<LogPage>, ViewerCallMessage, MediaReplyMessage,
                 RelayedCallMessage, RelayedReplyMessage>;

// The bytes that occupy a link. Only media does.
Bytes GetPayloadSize(const SimulatedMessage& message);

// One line for each subject of the message; none for a message that only shows liveness.
std::vector<std::string> DescribeMessage(const SimulatedMessage& message);

}  // namespace wavelength
