#include "simulation/process/origin_process.h"

#include <algorithm>

#include "media/synthetic_cursor.h"

namespace wavelength {
namespace {

constexpr Duration kDrainPollInterval = 5ms;

// A real socket holds little more than what is in flight, which scales with the link's rate.
Bytes GetSocketBufferSize(const SimulatedWorld& world, const SimulatedHost& host) {
  return std::max(1_KiB * std::llround(1024 * world.cluster.byte_scale), 128_KiB) +
         host.egress.goodput() * world.topology.profile().backbone_round_trip;
}

pb::NodeHello MakeHello(const OriginConfig& config) {
  pb::NodeHello hello;
  hello.set_name(config.name);
  hello.set_role(pb::ROLE_ORIGIN);
  return hello;
}

}  // namespace

OriginProcess::OriginProcess(SimulatedWorld& world, SimulatedHost& host, const OriginConfig& config)
    : DataNodeProcess(world, host, MakeHello(config), std::nullopt),
      pacer_(host.egress.goodput()),
      core_(pacer_, *this) {
  StartMeasurement({&pacer_});
}

Instant OriginProcess::FlushData() {
  const auto try_drain = [this](SocketId socket) {
    if (world().network.GetUnacknowledgedSize(socket) > GetSocketBufferSize(world(), host()))
      return false;
    core_.HandleDrained(socket);
    return true;
  };
  Instant next_time = core_.Flush(now());
  while (std::erase_if(undrained_sockets_, try_drain) > 0) next_time = core_.Flush(now());
  return undrained_sockets_.empty() ? next_time : std::min(next_time, now() + kDrainPollInterval);
}

void OriginProcess::HandleDataMessage(SocketId socket, const SimulatedMessage& message) {
  if (!core_.HandleRead(socket, std::get<RangeRead>(message), now())) {
    world().ReportViolation(host().name() + " has a full read queue");
  }
}

void OriginProcess::SendReply(RelayConnectionId connection, const RangeRead& read) {
  const bool is_available = read.id == kKeepaliveReadId || HasRange(read);
  if (!is_available)
    world().ReportViolation(host().name() + " was asked for a range that it lacks");
  Send(connection,
       ReadReplyMessage{read, is_available ? ReadStatus::kOk : ReadStatus::kUnavailable});
  undrained_sockets_.insert(connection);
}

bool OriginProcess::HasRange(const RangeRead& read) const {
  const auto placed = world().titles.FindByVersion(read.title_version);
  return placed && std::ranges::count(placed->origins, host().name()) > 0 &&
         std::cmp_less(read.rendition, placed->title->rendition_count()) &&
         read.offset + read.size <=
             GetSyntheticRenditionSize(placed->title->recipe().parameters, read.rendition);
}

}  // namespace wavelength
