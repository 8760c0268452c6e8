#include "testbed/bench/html_report.h"

#include <boost/algorithm/string/replace.hpp>

#include "protocol/json_text.h"
#include "testbed/summary/summary_text.h"

namespace wavelength {
namespace {

constexpr std::string_view kStyle = R"(
body { font: 15px/1.4 system-ui, sans-serif; max-width: 60em; margin: 2em auto; padding: 0 1em; }
h2 { font-size: 1.1em; margin: 1.6em 0 0.3em; }
svg { width: 100%; font-size: 12px; }
table { border-collapse: collapse; }
th, td { text-align: left; vertical-align: top; font-weight: normal; padding: 0.15em 1.5em 0.15em 0; }
body > table > tbody > tr { border-top: 1px solid #ddd; }
pre { white-space: pre-wrap; }
pre.tables { white-space: pre; overflow-x: auto; font-size: 12px; }
.passed { color: #15803d; }
.failed { color: #b91c1c; }
)";

constexpr auto kLineColors = std::to_array<std::string_view>({"#0b62c4", "#d97706", "#15803d"});
constexpr double kLeft = 60, kRight = 880, kTop = 10, kBottom = 200;

struct ChartLine {
  std::string_view label;
  std::vector<std::pair<Duration, double>> steps;
};

template <typename Sample>
ChartLine MakeLine(std::string_view label, const std::vector<Sample>& samples, auto get_value) {
  ChartLine line{label};
  for (const Sample& sample : samples)
    line.steps.emplace_back(sample.time, std::invoke(get_value, sample));
  return line;
}

std::string EscapeHtml(std::string_view text) {
  std::string escaped = boost::replace_all_copy(std::string(text), "&", "&amp;");
  boost::replace_all(escaped, "<", "&lt;");
  return escaped;
}

// Returns 1, 2 or 5 times a power of ten, for at most `max_count` ticks up to `range`.
double ChooseTickInterval(double range, int max_count) {
  const double power = std::pow(10, std::floor(std::log10(range / max_count)));
  for (const double factor : {1, 2, 5}) {
    if (factor * power * max_count >= range) return factor * power;
  }
  return 10 * power;
}

std::vector<double> ListTicks(double range, int max_count) {
  const double interval = ChooseTickInterval(range, max_count);
  std::vector<double> ticks;
  for (int index = 0; index <= max_count && index * interval <= range; ++index) {
    ticks.push_back(index * interval);
  }
  return ticks;
}

std::string FormatChart(std::string_view title, const std::vector<ChartLine>& lines,
                        const boost::json::object& json) {
  const auto duration = json.at("duration_s").to_number<double>();
  double max_value = 1;
  for (const ChartLine& line : lines) {
    for (const auto& [time, value] : line.steps) max_value = std::max(max_value, value * 1.05);
  }
  const auto map_time = [&](double time) {
    return std::lerp(kLeft, kRight, std::clamp(time / duration, 0.0, 1.0));
  };
  const auto map_value = [&](double value) { return std::lerp(kBottom, kTop, value / max_value); };

  std::string svg;
  for (const double value : ListTicks(max_value, 6)) {
    svg += fmt::format(R"(<path d="M{0} {2:.1f}H{1}" stroke="#ddd"/>)"
                       R"(<text x="{0}" y="{2:.1f}" dx="-6" dy="4" text-anchor="end">{3:g}</text>)",
                       kLeft, kRight, map_value(value), value);
  }
  for (const double time : ListTicks(duration, 12)) {
    svg += fmt::format(R"(<text x="{:.1f}" y="218" text-anchor="middle">{:g} s</text>)",
                       map_time(time), time);
  }
  for (const boost::json::value& fault : json.at("faults").as_array()) {
    svg += fmt::format(R"(<path d="M{:.1f} {}V{}" stroke="#b91c1c" stroke-dasharray="3 3"/>)",
                       map_time(fault.at("time_s").to_number<double>()), kTop, kBottom);
  }
  std::string legend;
  for (size_t index = 0; index < lines.size(); ++index) {
    std::string path = fmt::format("M{} {}", kLeft, kBottom);
    for (const auto& [time, value] : lines[index].steps) {
      path += fmt::format("H{:.1f}V{:.1f}", map_time(ToSeconds(time)), map_value(value));
    }
    // Earlier lines are wider, so that they stay visible below later ones.
    svg += fmt::format(R"(<path d="{}H{}" fill="none" stroke="{}" stroke-width="{}"/>)", path,
                       kRight, kLineColors.at(index), index == 0 ? 3 : 1.5);
    legend += fmt::format(R"(<span style="color:{}">&#9632;</span> {} )", kLineColors.at(index),
                          lines[index].label);
  }
  return fmt::format("<h2>{}</h2>\n{}\n<svg viewBox=\"0 0 900 225\">{}</svg>\n", EscapeHtml(title),
                     legend, svg);
}

std::string FormatCharts(const HistoryReport& report, const boost::json::object& json) {
  std::string html =
      FormatChart("Viewers",
                  {MakeLine("playing", report.viewer_counts, &ViewerCountSample::playing_count),
                   MakeLine("playing the top rendition", report.viewer_counts,
                            &ViewerCountSample::top_rendition_count)},
                  json);
  for (const auto& link : report.link_rates) {
    const auto make_line = [&](std::string_view label, Rate LinkRateSample::* rate) {
      return MakeLine(label, link.second,
                      [&](const LinkRateSample& sample) { return sample.*rate / 1_Mbps; });
    };
    html += FormatChart(link.first + ", Mb/s of goodput",
                        {make_line("shaper", &LinkRateSample::shaper),
                         make_line("limit reported by the node", &LinkRateSample::reported_limit),
                         make_line("highest future reservation", &LinkRateSample::reserved)},
                        json);
  }
  return html;
}

std::string FormatValue(const boost::json::value& value) {
  if (value.is_string()) return EscapeHtml(value.get_string());
  if (!value.is_object()) return EscapeHtml(FormatJson(value));
  std::string rows;
  for (const auto& [key, member] : value.get_object()) {
    if (member.is_array()) continue;  // Other parts of the page list these.
    rows += fmt::format("<tr><th>{}<td>{}\n", EscapeHtml(key), FormatValue(member));
  }
  return fmt::format("<table>{}</table>", rows);
}

std::string FormatSummary(const boost::json::object& json) {
  std::string problems;
  for (const char* key : {"first_violations", "crashes"}) {
    for (const boost::json::value& line : json.at(key).as_array())
      problems += FormatValue(line) + "\n";
  }
  std::string html = problems.empty() ? "<p class=passed>Every promise was kept.</p>\n"
                                      : fmt::format(
                                            "<p class=failed>{} violations and {} node crashes. "
                                            "The first ones:</p>\n<pre>{}</pre>\n",
                                            FormatValue(json.at("violation_count")),
                                            FormatValue(json.at("crash_count")), problems);
  for (const boost::json::value& fault : json.at("faults").as_array()) {
    html +=
        fmt::format("<div>Fault at {:.2f} s: {} {}</div>\n", fault.at("time_s").to_number<double>(),
                    FormatValue(fault.at("action")), FormatValue(fault.at("target")));
  }
  return html;
}

}  // namespace

std::string FormatHtmlReport(std::string_view title, const HistoryReport& report,
                             const boost::json::object& json) {
  return fmt::format(
      "<!doctype html>\n<html lang=en>\n<meta "
      "charset=utf-8>\n<title>{0}</title>\n<style>{1}</style>\n"
      "<h1>{0}</h1>\n{2}{3}<h2>Figures</h2>\n{4}\n<h2>Plays and hosts</h2>\n"
      "<pre class=tables>{5}</pre>\n",
      EscapeHtml(title), kStyle, FormatSummary(json), FormatCharts(report, json), FormatValue(json),
      EscapeHtml(FormatSummaryTables(json)));
}

}  // namespace wavelength
