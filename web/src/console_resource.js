// One link or buffer: its recent history and its future reservations.

import { addChart } from "./chart.js";
import { createDrainButton } from "./console_commands.js";
import { pollUrl } from "./console_requests.js";
import { getElement, getFragmentParameters, updateChildren } from "./dom.js";
import {
  formatBytes,
  formatCount,
  formatDuration,
  formatIdentifier,
  formatPercentage,
  formatRate,
} from "./format.js";

const HISTORY_AMOUNTS = ["limit", "measured", "demand", "reserved", "used"];

/** @param {ResourceAmounts} amounts @param {string} name */
export function getAmount(amounts, name) {
  return amounts[`${name}_bps`] ?? amounts[`${name}_bytes`] ?? 0;
}

/** Formats `value` in the unit of a resource or pool. @param {{name: string}} subject
 * @param {number} value */
export function formatAmount({ name }, value) {
  return name.endsWith("/buffer") ? formatBytes(value) : formatRate(value);
}

/** @param {Resource} resource */
export function hasLimit({ availability, shared_link: link }) {
  return availability !== "down" && link?.has_known_limit !== false;
}

/** @param {Resource} resource */
export function formatDemand(resource) {
  return hasLimit(resource) ? formatPercentage(resource.demand_fraction) : "–";
}

/** @param {Resource} resource */
export function getResourceState({ availability, overcommitted, dropped, closure, ...resource }) {
  if (availability !== "up") return availability;
  const loss = resource.loss_fraction ? ` ${formatPercentage(resource.loss_fraction)}` : "";
  const states = [
    dropped && `dropped${loss}`,
    overcommitted && "overcommitted",
    closure && `held for ${formatIdentifier(closure)}`,
  ];
  return states.filter(Boolean).join(", ") || availability;
}

/** @param {string} name @param {AbortSignal} signal */
function addResourceCharts(name, signal) {
  const formatY = (/** @type {number} */ value) => formatAmount({ name }, value);
  const history = {
    title: "Recent history",
    firstLineWidth: 5,
    labels: ["Time", "Limit", "Measured", "Demand", "Reserved", "Used"],
    formatX: (/** @type {number} */ seconds) => new Date(seconds * 1000).toLocaleTimeString(),
    formatY,
  };
  const forecast = {
    title: "Future reservations",
    firstLineWidth: 5,
    labels: ["From now", "Limit", "Measured", "With the spare", "Reserved"],
    formatX: formatDuration,
    formatY,
  };
  return [addChart("history", history, signal), addChart("forecast", forecast, signal)];
}

/** @param {Resource} resource */
function summarizeResource(resource) {
  return [
    getResourceState(resource),
    `demand ${formatDemand(resource)}`,
    formatCount(resource.stream_count, "stream"),
    `${resource.unprotected_count} without a backup path`,
    `${formatAmount(resource, getAmount(resource, "backup_spare"))} kept for failover`,
  ].join(" · ");
}

/** @param {AbortSignal} signal */
export function showResource(signal) {
  const name = getFragmentParameters().get("name") ?? "";
  const summary = getElement("p", "resource-summary");
  const commands = getElement("span", "resource-commands");
  getElement("h2", "resource-name").textContent = name;
  summary.replaceChildren();
  commands.replaceChildren();
  const [historyChart, forecastChart] = addResourceCharts(name, signal);

  /** @param {Resource & ResourceDetail} resource */
  function showDetail(resource) {
    summary.textContent = summarizeResource(resource);
    const button = createDrainButton(resource);
    updateChildren(commands, button ? [button] : []);

    const samples = Object.entries(resource.history);
    historyChart.setData([
      samples.map(([time]) => Number(time)),
      ...HISTORY_AMOUNTS.map((amount) => samples.map(([, sample]) => getAmount(sample, amount))),
    ]);
    const forecast = resource.forecast_bps ?? resource.forecast_bytes ?? [];
    forecastChart.setData([
      forecast.map((_, index) => index * resource.forecast_interval_s),
      ...["limit", "measured"].map((amount) => forecast.map(() => getAmount(resource, amount))),
      resource.demand_forecast_bps ?? resource.demand_forecast_bytes ?? forecast,
      forecast,
    ]);
  }
  pollUrl(`v1/resources/${encodeURIComponent(name).replace("%2F", "/")}`, showDetail, signal);
}
