#include "simulation/process/origin_process.h"

#include <algorithm>

#include "capacity/link_rates.h"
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
      core_(pacer_, *this),
      disk_(ConvertWireRateToGoodput(config.egress), world.cluster.byte_scale, *this) {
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
  next_time = std::min(next_time, disk_.Flush(now()));
  return undrained_sockets_.empty() ? next_time : std::min(next_time, now() + kDrainPollInterval);
}

void OriginProcess::HandleDataMessage(SocketId socket, const SimulatedMessage& message) {
  const auto& read = std::get<RangeRead>(message);
  if (const ReadId id = GetCancelledReadId(read); id != kKeepaliveReadId)
    CancelLoads([&](const Load& load) { return load.socket == socket && load.read.id == id; });
  if (!host().disk || read.size == 0_B) return QueueRead(socket, read);
  const Instant deadline = now() + read.time_to_deadline;
  loads_[disk_.AddLoad({read.size, read.size, deadline}).value()] = {socket, read, deadline};
}

void OriginProcess::HandleDataClose(SocketId socket) {
  core_.HandleDisconnect(socket);
  CancelLoads([&](const Load& load) { return load.socket == socket; });
}

void OriginProcess::QueueRead(SocketId socket, const RangeRead& read) {
  if (!core_.HandleRead(socket, read, now()))
    world().ReportViolation(host().name() + " has a full read queue");
}

void OriginProcess::CancelLoads(const std::function<bool(const Load&)>& predicate) {
  std::erase_if(loads_, [&](const auto& entry) {
    if (!predicate(entry.second)) return false;
    disk_.CancelLoad(entry.first);
    return true;
  });
}

void OriginProcess::StartProbe(DiskLoadId id, Bytes size) {
  const Duration time = world().clock.now();
  std::optional<SimulatedLink>& disk = host().disk;
  const DiskLoadResult result{disk ? size : 0_B};
  host().RunAfter(disk ? disk->TransmitBytes(size, time) - time : 0us, [this, id, result] {
    disk_.FinishLoad(id, result, now());
    auto load = loads_.extract(id);
    if (!load) return;
    load.mapped().read.time_to_deadline = load.mapped().deadline - now();
    QueueRead(load.mapped().socket, load.mapped().read);
  });
}

void OriginProcess::RefuseLoad(DiskLoadId id) {
  if (const auto load = loads_.extract(id))
    Send(load.mapped().socket, ReadReplyMessage{load.mapped().read, ReadStatus::kUnavailable});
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
