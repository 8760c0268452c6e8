#include "node/driver/media_capacity_monitor.h"

#include <spdlog/spdlog.h>

#include "base/unit_text.h"
#include "net/event_loop.h"
#include "node/core/capacity/capacity_core.h"
#include "node/driver/cpu_load_meter.h"
#include "node/driver/probe/probe_pool.h"
#include "node/driver/probe/probe_server.h"
#include "node/driver/timestamp_socket.h"

namespace wavelength {
namespace {

// A reading that took longer has no time within the 2 ms that a proof allows. A repetition is
// faster, as it skips idle flows.
constexpr Duration kMaxReadingTime = 1500us;
constexpr int kMaxReadingCount = 3;
// A timestamp with its UDP, IP and Ethernet headers, as the TCP payload that it displaces.
constexpr Bytes kTimestampGoodputSize = (TimestampSocket::kDatagramSize + 42_B) * 1448 / 1514;

struct LinkMeters {
  explicit LinkMeters(LinkDirection direction) : media(direction), padding(direction) {}

  TrafficMeter media;
  TrafficMeter padding;
};

class MediaCapacityMonitor final : public CapacityMonitor, private CapacityEffects {
 public:
  MediaCapacityMonitor(const CapacityMonitorOptions& options, double byte_scale, Listener listener)
      : options_(options),
        listener_(std::move(listener)),
        core_(options.hello, byte_scale,
              {options.egress_pacer, options.ingress_pacer, options.batch_clock}, *this),
        reported_(core_.capacity()),
        forwarder_(options.credentials, options.forwarding),
        probe_server_(egress_.padding, ingress_.padding, forwarder_) {
    probe_server_.YieldToMedia(*options.egress_pacer);
    egress_pool_.emplace(MakePoolOptions(ProbeMode::kPush));
    if (options.ingress_pacer != nullptr) ingress_pool_.emplace(MakePoolOptions(ProbeMode::kPull));
  }
  MediaCapacityMonitor(MediaCapacityMonitor&&) = delete;
  // The socket's registration must end before the loop does.
  ~MediaCapacityMonitor() override {
    loop_.Stop();
    timestamp_socket_ = nullptr;
  }

  Status StartMeasuring() {
    const auto serve = [this](StreamSocket socket, const AuthenticatedPeer&) {
      return probe_server_.ServeConnection(std::move(socket));
    };
    const NodeCredentials& credentials = options_.credentials;
    WL_ASSIGN_OR_RETURN(tcp_server_,
                        StartAuthenticatedServer({options_.listen_address, credentials.tls},
                                                 credentials.cluster_secret, kProbeKeyPath, serve,
                                                 options_.may_probe));
    listener_(reported_);
    const auto make_reply = [this](const TimestampMessage& request, Instant arrival_time) {
      return core_.MakeReply(request, arrival_time, ReadClock());
    };
    WL_ASSIGN_OR_RETURN(
        timestamp_socket_,
        TimestampSocket::Open(loop_.executor(), options_.listen_address, credentials.cluster_secret,
                              {make_reply, std::bind_front(&CapacityCore::HandleReply, &core_)}));
    SpawnTask(loop_.executor(), RunCore());
    if (options_.delivery_meter != nullptr) SpawnTask(loop_.executor(), ReportLatePaths());
    return {};
  }

  void HandleCommand(const pb::NodeCommand& command) override {
    const std::scoped_lock lock(command_mutex_);
    commands_.emplace_back(command, ReadClock());
    // The rest can wait for the end of the slot.
    if (command.has_path_offer()) command_event_.Notify();
  }

  void SetPeers(const pb::PeerList& peers) override {
    pb::PeerList others;
    for (const pb::NodeHello& peer : peers.peers()) {
      if (peer.name() != options_.node_name) *others.add_peers() = peer;
    }
    PostFunction(loop_.executor(), [this, others = std::move(others)] { ApplyPeers(others); });
  }

  void SetMaxOriginPadding(Rate rate) override { max_origin_padding_ = rate; }
  TrafficMeter& GetMeter(LinkDirection direction) override { return GetMeters(direction).media; }

 private:
  LinkMeters& GetMeters(LinkDirection direction) {
    return direction == LinkDirection::kEgress ? egress_ : ingress_;
  }

  ProbePoolOptions MakePoolOptions(ProbeMode mode) {
    return {loop_.executor(), mode, options_.credentials,
            mode == ProbeMode::kPush ? &egress_.padding : &ingress_.padding, options_.region};
  }

  void ApplyPeers(const pb::PeerList& peers) {
    core_.SetPeers(peers);
    const ProbePeers link_peers =
        SelectLinkProbePeers(peers, std::hash<std::string>()(options_.node_name));
    forwarder_.SetPeers(loop_.executor(), link_peers);
    egress_pool_->SetPeers(link_peers);
    if (ingress_pool_) return ingress_pool_->SetPeers(link_peers);
    std::map<std::string, ProbePeers> peers_by_region = SelectPathProbePeers(peers);
    for (const auto& [region, relays] : peers_by_region)
      path_pools_.try_emplace(region, MakePoolOptions(ProbeMode::kPush));
    for (auto& [region, pool] : path_pools_) pool.SetPeers(peers_by_region[region]);
  }

  std::vector<CapacityCommand> TakeCommands() {
    const std::scoped_lock lock(command_mutex_);
    return std::exchange(commands_, {});
  }

  Task<> RunCore() {
    while (true) {
      for (const CapacityCommand& command : TakeCommands())
        core_.HandleCommand(command, ReadClock());
      const Instant next_time = core_.Flush(ReadClock());
      co_await command_event_.Wait(std::max(next_time - ReadClock(), Duration(1)));
    }
  }

  Task<> ReportLatePaths() {
    while (true) {
      co_await SleepFor(DeliveryMeter::kSampleInterval);
      if (auto message = options_.delivery_meter->SampleLatePaths(ReadClock()))
        options_.send_evidence(std::move(*message));
    }
  }

  LinkReading ReadLink(LinkDirection direction) override {
    LinkMeters& meters = GetMeters(direction);
    const int64_t timestamp_count = direction == LinkDirection::kEgress
                                        ? timestamp_socket_->GetSentCount()
                                        : timestamp_socket_->GetReceivedCount();
    LinkReading reading;
    for (int count = 0; count < kMaxReadingCount; ++count) {
      const Instant start = ReadClock();
      const TrafficMeter::Reading media = meters.media.Read();
      const TrafficMeter::Reading padding = meters.padding.Read();
      reading = {ReadClock(),
                 {media.delivered, padding.delivered + kTimestampGoodputSize * timestamp_count}};
      reading.lossy_size = media.lossy_size + padding.lossy_size;
      reading.media_lag = std::max(media.mean_round_trip - padding.last_round_trip, 0us);
      for (const auto& [name, size] : media.delivered_by_region) reading.regions[name].media = size;
      for (const auto& [name, size] : padding.delivered_by_region)
        reading.regions[name].padding = size;
      if (reading.time - start <= kMaxReadingTime) break;
    }
    return reading;
  }

  Duration ReadStolenTime() override { return ReadCpuTicks().GetMeanStolenTime(); }

  void TransferPadding(LinkDirection direction, Bytes size) override {
    if (direction == LinkDirection::kEgress) return egress_pool_->OrderPadding(size, ReadClock());
    ingress_pool_->SetMaxOriginRate(max_origin_padding_);
    ingress_pool_->OrderPadding(size, ReadClock());
  }

  void SendPathPadding(const std::string& region, Bytes size) override {
    const auto pool = path_pools_.find(region);
    if (pool != path_pools_.end()) pool->second.OrderPadding(size, ReadClock());
  }

  void SendTimestamp(const pb::NodeHello& peer, const TimestampMessage& request) override {
    timestamp_socket_->SendRequest(peer.probe_address(), request);
  }

  void ReportCapacity(const pb::NodeCapacity& capacity) override {
    const auto log_change = [](const char* name, const pb::LinkCapacity& former,
                               const pb::LinkCapacity& current) {
      if (current.limit_bps() == former.limit_bps()) return;
      spdlog::warn("The {} limit changed from {} to {}", name, FormatRate(Rate(former.limit_bps())),
                   FormatRate(Rate(current.limit_bps())));
    };
    log_change("egress", reported_.egress(), capacity.egress());
    log_change("ingress", reported_.ingress(), capacity.ingress());
    if (capacity.egress().lacks_timestamps() && !reported_.egress().lacks_timestamps()) {
      spdlog::warn(
          "No peer answers this node's timestamps, so capacity drops are detected late. Allow UDP "
          "between the probe_port of all relays and origins; this node's address is {}",
          options_.hello.probe_address());
    } else if (!capacity.egress().lacks_timestamps() && reported_.egress().lacks_timestamps()) {
      spdlog::info("Peers answer this node's timestamps again");
    }
    const Rate limit(capacity.egress().limit_bps());
    probe_server_.SetEgressRates(limit,
                                 std::max(limit - Rate(capacity.egress().used_bps()), Rate()));
    reported_ = capacity;
    listener_(capacity);
  }

  void ReportPaths(const pb::PathReport& report) override {
    pb::NodeMessage message;
    *message.mutable_path_report() = report;
    options_.send_evidence(std::move(message));
  }

  const CapacityMonitorOptions options_;
  const Listener listener_;
  LinkMeters egress_{LinkDirection::kEgress};
  LinkMeters ingress_{LinkDirection::kIngress};
  std::atomic<Rate> max_origin_padding_;
  std::mutex command_mutex_;  // Guards commands_.
  std::vector<CapacityCommand> commands_;
  AsyncEvent command_event_;
  // The following members are used on loop_, except the two servers.
  CapacityCore core_;
  pb::NodeCapacity reported_;
  CapacityForwarder forwarder_;
  ProbeServer probe_server_;
  std::unique_ptr<TcpServer> tcp_server_;
  std::optional<ProbePool> egress_pool_;
  std::optional<ProbePool> ingress_pool_;        // Of a relay.
  std::map<std::string, ProbePool> path_pools_;  // Of an origin, by region.
  std::unique_ptr<TimestampSocket> timestamp_socket_;
  EventLoop loop_{"capacity"};
};

}  // namespace

Result<std::unique_ptr<CapacityMonitor>> StartMediaCapacityMonitor(
    const CapacityMonitorOptions& options, double byte_scale, CapacityMonitor::Listener listener) {
  auto monitor = std::make_unique<MediaCapacityMonitor>(options, byte_scale, std::move(listener));
  WL_RETURN_IF_ERROR(monitor->StartMeasuring());
  return monitor;
}

}  // namespace wavelength
