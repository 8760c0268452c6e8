#include "node/driver/capacity_monitor.h"

#include <spdlog/spdlog.h>

#include <list>

#include "base/unit_text.h"
#include "capacity/backlog_detector.h"
#include "capacity/link_estimator.h"
#include "capacity/link_rates.h"
#include "net/event_loop.h"
#include "node/driver/media_capacity_monitor.h"
#include "node/driver/probe/delay_probe.h"
#include "node/driver/probe/path_probe_runner.h"
#include "node/driver/probe/probe_server.h"

namespace wavelength {
namespace {

// A reading that took longer has no exact time. A repetition is faster, as it skips idle flows.
constexpr Duration kMaxReadingTime = 500us;
constexpr int kMaxReadingCount = 3;

struct LinkMeters {
  explicit LinkMeters(LinkDirection direction) : media(direction), padding(direction) {}

  TrafficMeter media;
  TrafficMeter padding;
};

// Reports the configured rates.
class PassiveMonitor : public CapacityMonitor {
 public:
  void SetDemand(Rate /*egress*/, Rate /*ingress*/) override {}
  void SetPeers(const pb::PeerList& /*peers*/) override {}
  void SetMaxOriginPadding(Rate /*rate*/) override {}
  void StartPathProbe(uint32_t /*shard*/, const pb::PathProbeOrder& /*order*/) override {}
  TrafficMeter& GetMeter(LinkDirection direction) final { return GetMeters(direction).media; }

 protected:
  LinkMeters& GetMeters(LinkDirection direction) {
    return direction == LinkDirection::kEgress ? egress_ : ingress_;
  }

 private:
  LinkMeters egress_{LinkDirection::kEgress};
  LinkMeters ingress_{LinkDirection::kIngress};
};

struct MeasuredLink {
  MeasuredLink(const Executor& executor, LinkDirection direction, LinkMeters& link_meters,
               const CapacityMonitorOptions& options, double byte_scale, ProbeServer& probe_server)
      : is_egress(direction == LinkDirection::kEgress),
        meters(link_meters),
        pacer(is_egress ? *options.egress_pacer : *options.ingress_pacer),
        estimator(is_egress ? options.egress : options.ingress, byte_scale),
        pool({executor, is_egress ? ProbeMode::kPush : ProbeMode::kPull, options.credentials,
              &meters.padding, options.region, [this, &probe_server](Bytes size) {
                if (is_egress) probe_server.AddOwnPadding(size);
              }}) {}

  const char* name() const { return is_egress ? "egress" : "ingress"; }

  LinkSample TakeSample() {
    LinkSample sample{.is_counted_on_arrival = !is_egress,
                      .padding = pool.UpdateStatus(ReadClock())};
    sample.media_submitted = pacer.GetConsumedSize();
    for (int count = 0; count < kMaxReadingCount; ++count) {
      const Instant start = ReadClock();
      const TrafficMeter::Reading media = meters.media.Read();
      sample.media_delivered = media.delivered;
      sample.media_round_trip = media.round_trip;
      sample.is_media_backlogged |= media.is_backlogged;
      sample.is_media_waiting = media.is_waiting;
      sample.padding_delivered = meters.padding.Read().delivered;
      sample.time = ReadClock();
      if (sample.time - start <= kMaxReadingTime) break;
    }
    return sample;
  }

  // Thread-safe. Wakes the monitor's thread only if that may start a probe.
  void SetDemand(Rate rate) {
    if (demand.exchange(rate) < rate && rate > wake_demand.load()) demand_event.Notify();
  }

  const bool is_egress;
  LinkMeters& meters;
  LinkPacer& pacer;
  LinkEstimator estimator;
  ProbePool pool;
  std::atomic<Rate> demand;
  std::atomic<Rate> wake_demand;
  AsyncEvent demand_event;
};

class ProbingMonitor final : public PassiveMonitor {
 public:
  ProbingMonitor(const CapacityMonitorOptions& options, double byte_scale, Listener listener)
      : node_name_(options.node_name),
        listener_(std::move(listener)),
        send_evidence_(options.send_evidence),
        forwarder_(options.credentials, options.forwarding),
        delay_probe_(options.credentials, GetPaddingMeters()),
        local_delay_probe_(options.credentials, GetPaddingMeters()),
        probe_server_(GetMeters(LinkDirection::kEgress).padding,
                      GetMeters(LinkDirection::kIngress).padding, forwarder_) {
    for (const LinkDirection direction : {LinkDirection::kEgress, LinkDirection::kIngress}) {
      if (direction == LinkDirection::kIngress && options.ingress == Rate()) continue;
      MeasuredLink& link = links_.emplace_back(loop_.executor(), direction, GetMeters(direction),
                                               options, byte_scale, probe_server_);
      GetReportedCapacity(link) = link.estimator.GetCapacity();
    }
    probe_server_.YieldToMedia(*options.egress_pacer);
    if (!options.region.empty()) return;
    LinkMeters& meters = GetMeters(LinkDirection::kEgress);
    path_probe_.emplace(
        ProbePoolOptions{loop_.executor(), ProbeMode::kPush, options.credentials, &meters.padding,
                         "", std::bind_front(&ProbeServer::AddOwnPadding, &probe_server_)},
        meters.media, *options.egress_pacer, [this](const pb::PathProbeReport& report) {
          pb::NodeMessage message;
          *message.mutable_path_probe() = report;
          send_evidence_(std::move(message));
        });
  }

  Status StartProbing(const CapacityMonitorOptions& options) {
    const auto serve = [this](StreamSocket socket, const AuthenticatedPeer&) {
      return probe_server_.ServeConnection(std::move(socket));
    };
    WL_ASSIGN_OR_RETURN(tcp_server_,
                        StartAuthenticatedServer({options.listen_address, options.credentials.tls},
                                                 options.credentials.cluster_secret, kProbeKeyPath,
                                                 serve, options.may_probe));
    capacity_.set_version(1);
    listener_(capacity_);
    for (MeasuredLink& link : links_) SpawnTask(loop_.executor(), MeasureLink(link));
    if (path_probe_) SpawnTask(loop_.executor(), path_probe_->Run());
    if (options.delivery_meter)
      SpawnTask(loop_.executor(), ReportLatePaths(*options.delivery_meter));
    return {};
  }

  void SetDemand(Rate egress, Rate ingress) override {
    for (MeasuredLink& link : links_) link.SetDemand(link.is_egress ? egress : ingress);
  }

  void SetPeers(const pb::PeerList& peers) override {
    pb::PeerList others;
    for (const pb::NodeHello& peer : peers.peers()) {
      if (peer.name() != node_name_) *others.add_peers() = peer;
    }
    PostFunction(loop_.executor(), [this, others = std::move(others)] {
      const ProbePeers link_peers =
          SelectLinkProbePeers(others, std::hash<std::string>()(node_name_));
      for (MeasuredLink& link : links_) link.pool.SetPeers(link_peers);
      forwarder_.SetPeers(loop_.executor(), link_peers);
      delay_probe_.SetPeers(loop_.executor(), link_peers,
                            path_probe_ ? pb::ROLE_RELAY : pb::ROLE_ORIGIN);
      if (path_probe_) {
        path_probe_->SetPeers(others);
      } else {
        local_delay_probe_.SetPeers(loop_.executor(), link_peers, pb::ROLE_RELAY);
      }
    });
  }

  void SetMaxOriginPadding(Rate rate) override { max_origin_padding_ = rate; }

  void StartPathProbe(uint32_t shard, const pb::PathProbeOrder& order) override {
    if (!path_probe_) return;
    PostFunction(loop_.executor(), [this, shard, order] { path_probe_->StartProbe(shard, order); });
  }

 private:
  DelayProbe::Meters GetPaddingMeters() {
    return {GetMeters(LinkDirection::kEgress).padding, GetMeters(LinkDirection::kIngress).padding};
  }

  Task<> ReportLatePaths(DeliveryMeter& meter) {
    while (true) {
      co_await SleepFor(DeliveryMeter::kSampleInterval);
      if (auto message = meter.SampleLatePaths(ReadClock())) send_evidence_(std::move(*message));
    }
  }

  QueueDelays SampleQueueDelays(const MeasuredLink& link, Instant now) {
    QueueDelays delays = delay_probe_.SampleDelays(now).value_or(QueueDelays());
    // A queue of this relay's egress would hide from the others that their ingress has none. They
    // may discount it only if a queue from the origins delays this relay too.
    if (!path_probe_) {
      probe_server_.SetEgressDelay(delays.reverse >= kMinQueueingDelay ? delays.forward : 0us);
    }
    if (link.is_egress) return delays;
    std::swap(delays.forward, delays.reverse);
    if (const auto local = local_delay_probe_.SampleDelays(now))
      delays.local_forward = local->reverse;
    return delays;
  }

  Task<> MeasureLink(MeasuredLink& link) {
    while (true) {
      link.wake_demand = link.estimator.GetMaxCoveredDemand();
      link.estimator.SetDemand(link.demand);
      if (const Duration delay = link.estimator.GetNextSampleTime() - ReadClock(); delay > 0us) {
        co_await link.demand_event.Wait(delay);
        continue;
      }
      LinkSample sample = link.TakeSample();
      sample.queue_delays = SampleQueueDelays(link, sample.time);
      spdlog::trace(
          "{} sample: time_us {} media {} padding {} state {} outstanding {} backlog {:d} "
          "pacing_bps {} forward_delay_us {} reverse_delay_us {} local_delay_us {}",
          link.name(), sample.time.time_since_epoch().count(), sample.media_delivered.count(),
          sample.padding_delivered.count(), fmt::underlying(sample.padding.state),
          sample.padding.outstanding.count(), sample.is_media_backlogged,
          link.pacer.GetRate().count(), sample.queue_delays.forward.count(),
          sample.queue_delays.reverse.count(),
          sample.queue_delays.local_forward.value_or(-1us).count());
      if (!link.is_egress) link.pool.SetMaxOriginRate(max_origin_padding_);
      link.pool.OrderPadding(link.estimator.HandleSample(sample), sample.time);
      link.pacer.SetRate(link.estimator.GetPacingRate());
      ReportCapacity(link);
    }
  }

  pb::LinkCapacity& GetReportedCapacity(const MeasuredLink& link) {
    return link.is_egress ? *capacity_.mutable_egress() : *capacity_.mutable_ingress();
  }

  void ReportCapacity(const MeasuredLink& link) {
    const pb::LinkCapacity current = link.estimator.GetCapacity();
    const Rate limit(current.limit_bps());
    if (link.is_egress) probe_server_.SetEgressRates(limit, link.estimator.GetIdleRate());
    const pb::LinkCapacity former = std::exchange(GetReportedCapacity(link), current);
    if (current.limit_bps() != former.limit_bps()) {
      spdlog::warn("The {} limit changed from {} to {}", link.name(),
                   FormatRate(Rate(former.limit_bps())), FormatRate(limit));
    }
    if (current.limit_bps() != former.limit_bps() ||
        current.measured_bps() != former.measured_bps()) {
      capacity_.set_version(capacity_.version() + 1);
    } else if (current.used_bps() == former.used_bps() &&
               current.carried_bps() == former.carried_bps() &&
               current.is_media_waiting() == former.is_media_waiting()) {
      return;
    }
    listener_(capacity_);
  }

  const std::string node_name_;
  const Listener listener_;
  const std::function<void(pb::NodeMessage)> send_evidence_;
  std::atomic<Rate> max_origin_padding_;
  CapacityForwarder forwarder_;
  DelayProbe delay_probe_;
  DelayProbe local_delay_probe_;  // Of a relay, to other relays.
  ProbeServer probe_server_;
  std::unique_ptr<TcpServer> tcp_server_;
  std::list<MeasuredLink> links_;  // Used on loop_, like the next two members.
  std::optional<PathProbeRunner> path_probe_;
  pb::NodeCapacity capacity_;
  EventLoop loop_{"capacity"};
};

}  // namespace

Result<std::unique_ptr<CapacityMonitor>> CapacityMonitor::Start(const ClusterConfig& config,
                                                                CapacityMonitorOptions options,
                                                                Listener listener) {
  if (!config.measure_capacity) {
    listener(MakeConfiguredCapacity(options.egress, options.ingress));
    return std::make_unique<PassiveMonitor>();
  }
  if (config.measure_with_media)
    return StartMediaCapacityMonitor(options, config.byte_scale, std::move(listener));
  auto monitor = std::make_unique<ProbingMonitor>(options, config.byte_scale, std::move(listener));
  WL_RETURN_IF_ERROR(monitor->StartProbing(options));
  return monitor;
}

}  // namespace wavelength
