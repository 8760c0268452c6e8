#include "sizing/capacity_report.h"

#include <fmt/format.h>

#include "base/unit_text.h"

namespace wavelength {
namespace {

namespace json = boost::json;

constexpr size_t kTimelineRowCount = 12;

std::string FormatTime(Duration time) {
  return fmt::format("{}:{:02}:{:02}", time / 1h, time % 1h / 1min, time % 1min / 1s);
}

std::string FormatPercent(double fraction) { return fmt::format("{:.1f}%", 100 * fraction); }

std::string FormatShare(int64_t count, int64_t total_count) {
  return FormatPercent(static_cast<double>(count) /
                       static_cast<double>(std::max<int64_t>(total_count, 1)));
}

std::string FormatRow(std::string_view label, const auto&... cells) {
  return (fmt::format("{:<26}", label) + ... + fmt::format("{:>14}", cells)) + '\n';
}

std::string FormatDecisionRow(std::string_view label, const DecisionCounts& counts) {
  return FormatRow(label, counts.request_count, counts.admitted_count, counts.queued_count,
                   counts.refused_count, FormatShare(counts.refused_count, counts.request_count));
}

std::string FormatDecisionTable(const CapacityReport& report) {
  std::string text = FormatRow("Plays", "requested", "admitted", "queued", "refused", "refused");
  text += FormatDecisionRow("all", report.decisions);
  for (const auto& [rate, counts] : report.decisions_by_title_rate) {
    text += FormatDecisionRow("titles up to " + FormatRate(rate), counts);
  }
  for (const auto& [size, counts] : report.decisions_by_buffer_size) {
    text += FormatDecisionRow("client buffer " + FormatBytes(size), counts);
  }
  return text;
}

std::string FormatResourceTable(const CapacityReport& report) {
  std::string text = FormatRow("Mean in the window", "played", "reserved", "backup", "refusals");
  for (const ResourceClassUsage& usage : report.resource_classes) {
    text +=
        FormatRow(usage.name, usage.played_fraction ? FormatPercent(*usage.played_fraction) : "",
                  FormatPercent(usage.reserved_fraction), FormatPercent(usage.spare_fraction),
                  usage.refused_count);
  }
  return text;
}

std::string FormatTimeline(const std::vector<CapacitySample>& samples) {
  std::string text = FormatRow("Time", "playing", "top rendition", "played video");
  const size_t row_count = std::min(kTimelineRowCount, samples.size());
  for (size_t row = 1; row <= row_count; ++row) {
    const CapacitySample& sample = samples[row * samples.size() / row_count - 1];
    text += FormatRow(FormatTime(sample.time), sample.playing_count, sample.top_rendition_count,
                      FormatRate(sample.played_rate));
  }
  return text;
}

json::object EncodeDecisions(const DecisionCounts& counts, json::object object = {}) {
  object["request_count"] = counts.request_count;
  object["admitted_count"] = counts.admitted_count;
  object["queued_count"] = counts.queued_count;
  object["refused_count"] = counts.refused_count;
  object["redirected_count"] = counts.redirected_count;
  return object;
}

json::array EncodeDecisionGroups(const auto& groups, const char* key_name) {
  json::array array;
  for (const auto& [key, counts] : groups) {
    array.emplace_back(EncodeDecisions(counts, {{key_name, key.count()}}));
  }
  return array;
}

}  // namespace

std::string FormatCapacityText(const CapacityReport& report) {
  const auto& bottleneck = report.first_bottleneck;
  return fmt::format(
      "Viewers carried throughout the window: {}, of them {} at the top rendition\n"
      "First bottleneck: {}\n"
      "Admitted plays redirected to another relay: {}\n"
      "Scenes played in a planned lower rendition: {}\n"
      "Downgrades: {}; upgrades: {}; refused seeks: {}; queue timeouts: {}; longest startup: "
      "{:.1f} s\n\n{}\n{}\n{}",
      report.min_playing_count, report.min_top_rendition_count,
      bottleneck ? bottleneck->resource + " at " + FormatTime(bottleneck->time) : "none",
      FormatShare(report.decisions.redirected_count, report.decisions.admitted_count),
      report.scene_downgrade_count, report.downgrade_count, report.upgrade_count,
      report.refused_seek_count, report.queue_timeout_count, ToSeconds(report.max_startup_delay),
      FormatResourceTable(report), FormatDecisionTable(report), FormatTimeline(report.samples));
}

json::value FormatCapacityJson(const CapacityReport& report) {
  json::object object = EncodeDecisions(report.decisions);
  object["min_playing_count"] = report.min_playing_count;
  object["min_top_rendition_count"] = report.min_top_rendition_count;
  object["downgrade_count"] = report.downgrade_count;
  object["upgrade_count"] = report.upgrade_count;
  object["scene_downgrade_count"] = report.scene_downgrade_count;
  object["refused_seek_count"] = report.refused_seek_count;
  object["queue_timeout_count"] = report.queue_timeout_count;
  object["max_startup_ms"] = report.max_startup_delay / 1ms;
  object["first_bottleneck"] = nullptr;
  if (const auto& bottleneck = report.first_bottleneck) {
    object["first_bottleneck"] = {{"resource", bottleneck->resource},
                                  {"time_s", ToSeconds(bottleneck->time)}};
  }
  object["by_title_rate"] = EncodeDecisionGroups(report.decisions_by_title_rate, "max_rate_bps");
  object["by_buffer_size"] = EncodeDecisionGroups(report.decisions_by_buffer_size, "buffer_bytes");

  json::array resources;
  for (const ResourceClassUsage& usage : report.resource_classes) {
    json::object entry{{"name", usage.name},
                       {"reserved_fraction", usage.reserved_fraction},
                       {"backup_fraction", usage.spare_fraction},
                       {"refused_count", usage.refused_count}};
    if (usage.played_fraction) entry["played_fraction"] = *usage.played_fraction;
    resources.emplace_back(std::move(entry));
  }
  object["resources"] = std::move(resources);

  json::array samples;
  for (const CapacitySample& sample : report.samples) {
    samples.push_back({{"time_s", ToSeconds(sample.time)},
                       {"playing_count", sample.playing_count},
                       {"top_rendition_count", sample.top_rendition_count},
                       {"played_bps", sample.played_rate.count()}});
  }
  object["samples"] = std::move(samples);
  return object;
}

}  // namespace wavelength
