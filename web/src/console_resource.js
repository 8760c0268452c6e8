// One link or buffer: its recent history and its future reservations.

import { addChart } from "./chart.js";
import { pollUrl } from "./console_requests.js";
import { getElement, getFragmentParameters } from "./dom.js";
import { formatBytes, formatCount, formatDuration, formatRate } from "./format.js";

const HISTORY_AMOUNTS = ["limit", "measured", "reserved", "used"];

/** @param {ResourceAmounts} amounts @param {string} name */
export function getAmount(amounts, name) {
  return amounts[`${name}_bps`] ?? amounts[`${name}_bytes`] ?? 0;
}

/** @param {string} resourceName */
export function getAmountFormatter(resourceName) {
  return resourceName.endsWith("/buffer") ? formatBytes : formatRate;
}

/** @param {Resource} resource */
export function getResourceState({ availability, overcommitted }) {
  return availability === "up" && overcommitted ? "overcommitted" : availability;
}

/** @param {string} name @param {AbortSignal} signal */
function addResourceCharts(name, signal) {
  const formatY = getAmountFormatter(name);
  const history = {
    title: "Recent history",
    firstLineWidth: 5,
    labels: ["Time", "Limit", "Measured", "Reserved", "Used"],
    formatX: (/** @type {number} */ seconds) => new Date(seconds * 1000).toLocaleTimeString(),
    formatY,
  };
  const forecast = {
    title: "Future reservations",
    firstLineWidth: 5,
    labels: ["From now", "Limit", "Measured", "Reserved"],
    formatX: formatDuration,
    formatY,
  };
  return [addChart("history", history, signal), addChart("forecast", forecast, signal)];
}

/** @param {AbortSignal} signal */
export function showResource(signal) {
  const name = getFragmentParameters().get("name") ?? "";
  getElement("h2", "resource-name").textContent = name;
  const [historyChart, forecastChart] = addResourceCharts(name, signal);

  /** @param {Resource & ResourceDetail} resource */
  function showDetail(resource) {
    getElement("p", "resource-summary").textContent = [
      getResourceState(resource),
      formatCount(resource.stream_count, "stream"),
      `${resource.unprotected_count} without a backup path`,
      `${getAmountFormatter(name)(getAmount(resource, "backup_spare"))} kept for failover`,
    ].join(" · ");

    const samples = Object.entries(resource.history);
    historyChart.setData([
      samples.map(([time]) => Number(time)),
      ...HISTORY_AMOUNTS.map((amount) => samples.map(([, sample]) => getAmount(sample, amount))),
    ]);
    /** @type {number[]} */
    const forecast = resource.forecast_bps ?? resource.forecast_bytes ?? [];
    forecastChart.setData([
      forecast.map((_, index) => index * resource.forecast_interval_s),
      ...["limit", "measured"].map((amount) => forecast.map(() => getAmount(resource, amount))),
      forecast,
    ]);
  }
  const path = name.split("/").map(encodeURIComponent).join("/");
  pollUrl(`v1/resources/${path}`, showDetail, signal);
}
