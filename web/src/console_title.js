// One title's curves and stored schedules.

import { buildUrl, getTitlePath } from "./api.js";
import { addChart } from "./chart.js";
import { createToggleButton } from "./console_commands.js";
import { fetchAsOperator, pollView, runAndShowError } from "./console_requests.js";
import { getElement, getFragmentParameters, updateChildren } from "./dom.js";
import { formatBytes, formatDuration, formatRate } from "./format.js";

/**
 * The rate from each point to the next; the last point repeats the last rate.
 * @param {SchedulePoint[]} points @returns {[number[], number[]]}
 */
function computeRates(points) {
  const distinct = points.filter(([time], index) => time !== points[index + 1]?.[0]);
  const rates = distinct.slice(1).map(([time, offset], index) => {
    const [previousTime, previousOffset] = distinct[index];
    return (8 * (offset - previousOffset)) / (time - previousTime);
  });
  return [distinct.map(([time]) => time), [...rates, rates.at(-1) ?? 0]];
}

/** @param {Title} title @param {AbortSignal} signal */
function showCurves({ renditions }, signal) {
  const options = {
    title: "Minimum constant rate by buffer size",
    labels: ["Buffer", ...renditions.map((_, index) => `Rendition ${index}`)],
    formatX: formatBytes,
    formatY: formatRate,
    isCurve: true,
  };
  /** @type {[number[], number[]][]} */
  const curves = renditions.map(({ curve }) => [
    curve.map((point) => point.buffer_bytes),
    curve.map((point) => point.rate_bps),
  ]);
  addChart("curves", options, signal).setData(uPlot.join(curves));
}

/**
 * Returns the function that loads the selected schedule, unless the chart has it.
 * @param {Title} title @param {AbortSignal} signal
 */
function showSchedules(title, signal) {
  const menu = getElement("select", "schedule-menu");
  const choices = title.renditions.flatMap(({ curve, mean_rate_bps: meanRate }, rendition) =>
    curve.map(({ buffer_bytes }) => {
      const label = `Rendition ${rendition} (mean ${formatRate(meanRate)})`;
      const url = buildUrl(`${getTitlePath(title.id)}/schedule`, { rendition, buffer_bytes });
      return new Option(`${label}, buffer ${formatBytes(buffer_bytes)}`, url);
    }),
  );
  menu.replaceChildren(...choices);
  menu.selectedIndex = Math.floor(title.renditions[0].curve.length / 2);

  const labels = ["Position", "Video, between keyframes", "Schedule"];
  const options = { title: "Rate over time", labels, formatX: formatDuration, formatY: formatRate };
  const chart = addChart("schedule", options, signal);
  let loadedUrl = "";
  async function loadSchedule() {
    const url = menu.value;
    if (url === loadedUrl) return;
    loadedUrl = "";
    chart.setData([[], [], []]);
    const { keyframes, points } = await fetchAsOperator(url, { signal });
    if (url !== menu.value) return;
    chart.setData(uPlot.join([keyframes, points].map(computeRates)));
    loadedUrl = url;
  }
  menu.onchange = () => runAndShowError(loadSchedule, signal);
  return loadSchedule;
}

/** @param {Title} title */
function summarizeTitle({ id, duration_s: duration, origins, damaged_origins: damaged = [] }) {
  // `origins` lacks those whose media is damaged.
  const names = [...new Set([...origins, ...damaged])].sort();
  const replicas = names.map((name) => (damaged.includes(name) ? `${name} (damaged)` : name));
  return `${id} · ${formatDuration(duration)} · on ${replicas.join(", ") || "no origin"}`;
}

/** Empty for a title without restrictions. @param {Title} title */
function summarizeRights({ available_from: from, available_until: until, territories }) {
  return [
    from && ` · available from ${from}`,
    until && ` · available until ${until}`,
    territories && ` · only in ${territories.join(", ")}`,
  ].join("");
}

/** @param {AbortSignal} signal */
export function showTitle(signal) {
  const id = getFragmentParameters().get("title") ?? "";
  const details = getElement("div", "title-details");
  const commands = getElement("p", "title-commands");
  getElement("h2", "title-name").textContent = id;
  details.hidden = true;
  commands.replaceChildren();

  /** @type {(() => Promise<void>) | undefined} */
  let loadSchedule;
  let shownVersion = "";
  let charts = new AbortController();
  signal.addEventListener("abort", () => charts.abort());
  pollView(async () => {
    // Unlike a title, the status needs the token.
    /** @type {ClusterStatus} */
    const { settings } = await fetchAsOperator("v1/resources", { signal });
    const confirmation = `Take down ${id}? Every stream of it ends now.`;
    updateChildren(commands, [
      createToggleButton(settings, "Pin", "pin", id),
      createToggleButton(settings, "Take down", "takedown", id, confirmation),
    ]);
    /** @type {Title} */
    const title = await fetchAsOperator(getTitlePath(id), { signal });
    signal.throwIfAborted();
    getElement("h2", "title-name").textContent = title.name || id;
    getElement("p", "title-summary").textContent = summarizeTitle(title) + summarizeRights(title);
    if (!loadSchedule || title.version !== shownVersion) {
      charts.abort();
      charts = new AbortController();
      shownVersion = title.version;
      details.hidden = false;
      showCurves(title, charts.signal);
      loadSchedule = showSchedules(title, charts.signal);
    }
    await loadSchedule();
  }, signal);
}
