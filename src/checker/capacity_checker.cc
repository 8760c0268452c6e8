#include "checker/capacity_checker.h"

#include <deque>

#include "checker/link_checker.h"

namespace wavelength {
namespace {

std::map<std::string, LinkChecker> CreateLinkCheckers(const History& history,
                                                      HistoryReport& report) {
  std::map<std::string, LinkChecker> links;
  const auto add_links = [&](const auto& nodes, std::string_view kind, auto rate_member) {
    for (const auto& node : nodes) {
      const std::string name = fmt::format("{}/{}", node.name, kind);
      links.try_emplace(name, name, node.*rate_member, history, report);
      if (&node == &nodes.front()) report.link_rates.try_emplace(name);
    }
  };
  add_links(history.cluster.origins, "egress", &OriginConfig::egress);
  add_links(history.cluster.relays, "ingress", &RelayConfig::ingress);
  add_links(history.cluster.relays, "egress", &RelayConfig::egress);
  for (const OriginConfig& origin : history.cluster.origins) {
    const std::string name = origin.name + "/disk";
    if (!origin.emulated_disk_rate &&
        std::ranges::count(history.shaper_changes, name, &ShaperChange::link) == 0) {
      continue;
    }
    links.try_emplace(name, name, GetDiskWireRate(origin), history, report);
    if (&origin == &history.cluster.origins.front()) report.link_rates.try_emplace(name);
  }
  for (const SharedLink& link : history.cluster.declared_links) {
    links.try_emplace(link.name, link.name, link.rate.value(), history, report);
    report.link_rates.try_emplace(link.name);
  }
  for (const ShaperChange& change : history.shaper_changes)
    report.link_rates.try_emplace(change.link);
  return links;
}

ConfirmationTimes IndexConfirmations(const History& history) {
  ConfirmationTimes times;
  for (const ViewerEvent& event : history.viewer_events) {
    if (event.kind == ViewerEventKind::kAdmitted) times.try_emplace(event.stream_id, event.time);
  }
  return times;
}

}  // namespace

void CheckCapacity(const History& history, HistoryReport& report) {
  const TitlesByVersion titles = IndexTitles(history);
  const ConfirmationTimes confirmations = IndexConfirmations(history);
  std::deque<SampledLedger> ledgers;
  // Equal times keep their order of insertion, and so each log keeps its own order.
  std::multimap<Duration, SampledLedger*> batches;
  std::multimap<Duration, const SampledLedger*> log_ends;
  for (const std::vector<TimedBatch>& log : history.shard_logs) {
    SampledLedger& ledger =
        ledgers.emplace_back(log, history.cluster, titles, confirmations, report.violations);
    Duration time = Duration::min();
    for (const TimedBatch& entry : log) {
      time = std::max(time, entry.time);
      batches.emplace(time, &ledger);
    }
    // The logs are saved after the run, so one that ends within it had no leader, and is complete.
    log_ends.emplace(std::max(time, history.duration), &ledger);
  }
  report.shard_sum_end = log_ends.empty() ? history.duration : log_ends.begin()->first;

  std::map<std::string, LinkChecker> links = CreateLinkCheckers(history, report);
  auto change = history.shaper_changes.begin();
  const auto change_shapers_until = [&](Duration time) {
    for (; change != history.shaper_changes.end() && change->time <= time; ++change) {
      links.at(change->link).ChangeShaper(*change);
    }
  };
  Duration end_time = history.duration;
  for (const auto& [time, ledger] : batches) {
    for (; log_ends.begin()->first < time; log_ends.erase(log_ends.begin())) {
      const auto [log_end, ended_ledger] = *log_ends.begin();
      change_shapers_until(log_end);
      for (auto& [name, link] : links) link.RemoveShard(*ended_ledger, log_end);
    }
    change_shapers_until(time);
    for (const auto& [resource, resource_change] : ledger->ApplyNextBatch()) {
      for (const std::string* name : {&resource->name, &resource->disk_name}) {
        const auto link = links.find(*name);
        if (link != links.end())
          link->second.UpdateShard(*ledger, *resource, resource_change, time);
      }
    }
    end_time = std::max(end_time, time);
  }
  change_shapers_until(end_time);
  for (SampledLedger& ledger : ledgers) ledger.CheckBursts();
  for (auto& [name, link] : links) link.Finish(end_time);
}

}  // namespace wavelength
