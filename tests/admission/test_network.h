#pragma once

#include <fmt/format.h>

#include <map>
#include <set>

#include "admission/planner.h"
#include "base/random.h"
#include "catalog/generated_catalog.h"
#include "catalog/title_registry.h"

namespace wavelength {

inline const TitleList& GetTestTitles() {
  static const TitleList titles =
      GenerateTitles({.title_count = 12, .min_duration = 300s, .max_duration = 600s}).value();
  return titles;
}

struct TestNetworkOptions {
  AdmissionConfig admission;
  NodeIndex origin_count = 3;
  NodeIndex relay_count = 3;
  NodeIndex region_count = 1;
  Rate origin_egress = 10_Gbps;
  Rate relay_ingress = 10_Gbps;
  Rate relay_egress = 10_Gbps;
  Bytes relay_buffer = 1_GiB;
  NodeIndex relays_per_failure_domain = 1;
};

// A planner with a controller's duties done at once, and with relays that follow their plans
// exactly. Origins have the first node indices. Each title is on three consecutive origins.
class TestNetwork {
 public:
  explicit TestNetwork(const TestNetworkOptions& network_options,
                       const TitleList& catalog = GetTestTitles())
      : options(network_options),
        planner(options.admission, 0, 1, options.origin_egress * options.origin_count) {
    for (NodeIndex i = 0; i < options.origin_count; ++i) {
      nodes.push_back({.name = fmt::format("origin-{}", i),
                       .role = pb::ROLE_ORIGIN,
                       .egress = {options.origin_egress, options.origin_egress}});
    }
    for (NodeIndex i = 0; i < options.relay_count; ++i) {
      nodes.push_back(
          {.name = fmt::format("relay-{}", i),
           .region = fmt::format("region-{}", i % options.region_count),
           .buffer_size = options.relay_buffer,
           .egress = {options.relay_egress, options.relay_egress},
           .ingress = {options.relay_ingress, options.relay_ingress},
           .failure_domain = fmt::format("rack-{}", i / options.relays_per_failure_domain)});
    }
    for (NodeIndex i = 0; i < nodes.size(); ++i) planner.SetNode(i, nodes[i], now);
    for (const auto& title : catalog) {
      PlacedTitle placed{title};
      for (NodeIndex i = 0; i < std::min(options.origin_count, 3U); ++i) {
        placed.origins.push_back(nodes[(titles.size() + i) % options.origin_count].name);
      }
      titles.push_back(std::make_shared<PlacedTitle>(std::move(placed)));
    }
  }

  NodeIndex GetRelay(NodeIndex index) const { return options.origin_count + index; }

  pb::StreamRequest MakeRequest(Duration position = 0s, Bytes buffer_size = 4_MiB) {
    pb::StreamRequest request;
    request.set_region(nodes[GetRelay(random.DrawIndex(options.region_count))].region);
    request.set_client_buffer_bytes(buffer_size.count());
    request.set_position_us(position.count());
    request.set_awaits_burst(true);
    return request;
  }

  PlanOutcome PlayTitle(size_t title_index, const pb::StreamRequest& request,
                        Duration max_wait = 0s) {
    return ConfirmOutcome(
        planner.AdmitStream(++last_id, titles[title_index], request, max_wait, now));
  }

  // Requests random titles and positions until many in a row are refused.
  void SaturateLinks(bool is_stock_player = false) {
    for (int refusal_count = 0; refusal_count < 20;) {
      pb::StreamRequest request = MakeRequest(FromSeconds(random.DrawUniform(0, 100)));
      request.set_is_stock_player(is_stock_player);
      const PlanOutcome outcome = PlayTitle(random.DrawIndex(titles.size()), request);
      refusal_count = std::holds_alternative<Refusal>(outcome) ? refusal_count + 1 : 0;
    }
  }

  PlanOutcome ConfirmOutcome(PlanOutcome outcome) {
    if (const auto* change = std::get_if<StreamChange>(&outcome)) {
      const StreamId id = change->stream_id;
      history.push_back(*change);
      planner.WriteReservation(id, log[id]);
      if (change->cause == pb::CAUSE_SEEK) stopped_clocks.erase(id);
      stopped_clocks[id] = std::max(stopped_clocks[id], Duration(log[id].stopped_clock_us()));
      if (log[id].state() == pb::STREAM_ENDED) log.erase(id);
      planner.ReleaseHold(planner.ConfirmChange(id));
    }
    return outcome;
  }

  StreamProgress ReportProgress(StreamId id) const {
    StreamProgress progress = planner.EstimateProgress(id, now);
    progress.is_connected = true;
    return progress;
  }

  void RunBackgroundChanges() {
    std::vector<StreamProgress> reports;
    for (const StreamId id : planner.SelectStreamsToReplan(now)) {
      reports.push_back(ReportProgress(id));
    }
    for (const StreamChange& change : planner.ReplanStreams(reports, now)) ConfirmOutcome(change);
    for (const StreamChange& change : planner.RunMaintenance(now)) ConfirmOutcome(change);
  }

  void RunFor(Duration duration) {
    for (const LedgerTime end = now + duration; now < end;) {
      now += 100ms;
      RunBackgroundChanges();
    }
  }

  // Empty lists stand for all origins or all relays.
  ResourceId AddSharedLink(std::optional<Rate> limit, std::vector<NodeIndex> origins = {},
                           std::vector<NodeIndex> relays = {}) {
    const bool has_all_origins = origins.empty();
    const bool has_all_relays = relays.empty();
    for (NodeIndex i = 0; i < nodes.size(); ++i) {
      if (i < options.origin_count && has_all_origins) origins.push_back(i);
      if (i >= options.origin_count && has_all_relays) relays.push_back(i);
    }
    const auto index = static_cast<SharedLinkIndex>(links.size());
    links.push_back({fmt::format("link-{}", index), std::move(origins), std::move(relays)});
    if (limit) links.back().budget = {*limit, *limit};
    planner.SetSharedLink(index, links.back(), now);
    return ResourceId::ForSharedLink(index);
  }

  void SetLimit(ResourceId link, Rate limit) {
    if (link.is_shared_link()) {
      links[link.shared_link].budget = {limit, limit};
      return planner.SetSharedLink(link.shared_link, links[link.shared_link], now);
    }
    NodeDescription& node = nodes[link.node];
    (link.kind == ResourceKind::kEgress ? node.egress : node.ingress) = {limit, limit};
    planner.SetNode(link.node, node, now);
  }

  void SetAvailability(NodeIndex node, NodeAvailability availability) {
    nodes[node].availability = availability;
    planner.SetNode(node, nodes[node], now);
  }

  // The confirmed streams whose StreamSummary satisfies `predicate`.
  std::vector<StreamId> FindStreams(auto predicate) const {
    std::vector<StreamId> ids;
    for (const auto& [id, reservation] : log) {
      if (predicate(planner.SummarizeStream(id))) ids.push_back(id);
    }
    return ids;
  }

  std::vector<StreamId> FindStreamsOn(NodeIndex node) const {
    return FindStreams([node](const StreamSummary& summary) {
      return summary.path && (summary.path->relay == node || summary.path->origin == node);
    });
  }

  std::vector<StreamId> FindStreamsInState(pb::StreamState state) const {
    return FindStreams([state](const StreamSummary& summary) { return summary.state == state; });
  }

  std::vector<StreamId> FindDowngradedStreams() const {
    return FindStreams([](const StreamSummary& summary) {
      return summary.rendition > 0 && !summary.is_cache_fill;
    });
  }

  const TestNetworkOptions options;
  Planner planner;
  Random random{7};
  LedgerTime now = 1000s;
  StreamId last_id = 0;
  std::vector<NodeDescription> nodes;
  std::vector<SharedLinkDescription> links;
  std::vector<std::shared_ptr<const PlacedTitle>> titles;
  std::map<StreamId, pb::Reservation> log;  // The newest record of each stream.
  std::vector<StreamChange> history;
  // The latest playout position at which each stream has stopped since its last seek.
  std::map<StreamId, Duration> stopped_clocks;
};

// Streams that start together fill the links only with their startups.
inline void ReachFullLoad(TestNetwork& network) {
  for (int i = 0; i < 3; ++i) {
    network.SaturateLinks();
    network.RunFor(10s);
  }
}

}  // namespace wavelength
