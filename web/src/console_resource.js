// One link or buffer: its recent history and its future reservations.

import { addChart } from "./chart.js";
import { createDrainButton } from "./console_commands.js";
import { fetchAsOperator, pollView } from "./console_requests.js";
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
    resource.shared_link?.has_known_limit === false
      ? "limit unknown"
      : `demand ${formatDemand(resource)}`,
    formatCount(resource.stream_count, "stream"),
    `${resource.unprotected_count} without a backup path`,
    `${formatAmount(resource, getAmount(resource, "backup_spare"))} kept for failover`,
  ].join(" · ");
}

/** @param {Resource & ResourceDetail} resource @param {ClusterStatus} status */
function describeMissingShards({ node, unreachable_shards: shards = [] }, { nodes }) {
  // A relay belongs to one shard, which has answered.
  const isRelay = nodes.some(({ name, role }) => name === node && role === "relay");
  if (isRelay || shards.length === 0) return "";
  return `These figures lack the share of shard ${shards.join(", ")}: it does not answer.`;
}

/** @param {AbortSignal} signal */
export function showResource(signal) {
  const name = getFragmentParameters().get("name") ?? "";
  const summary = getElement("p", "resource-summary");
  const warning = getElement("p", "resource-warning");
  const commands = getElement("span", "resource-commands");
  getElement("h2", "resource-name").textContent = name;
  for (const element of [summary, commands, warning]) element.replaceChildren();
  const [historyChart, forecastChart] = addResourceCharts(name, signal);

  /** @param {Resource & ResourceDetail} resource @param {ClusterStatus} status */
  function showDetail(resource, status) {
    // Only the status says whether a shared link's limit is known.
    resource.shared_link = status.resources.find((other) => other.name === name)?.shared_link;
    const hasKnownLimit = resource.shared_link?.has_known_limit !== false;
    /** @param {ResourceAmounts} amounts @param {string} amount */
    const getKnownAmount = (amounts, amount) =>
      hasKnownLimit || !["limit", "demand"].includes(amount) ? getAmount(amounts, amount) : null;
    warning.textContent = describeMissingShards(resource, status);
    summary.textContent = summarizeResource(resource);
    const button = createDrainButton(resource, status.settings);
    updateChildren(commands, button ? [button] : []);

    const samples = Object.entries(resource.history);
    historyChart.setData([
      samples.map(([time]) => Number(time)),
      ...HISTORY_AMOUNTS.map((amount) =>
        samples.map(([, sample]) => getKnownAmount(sample, amount)),
      ),
    ]);
    const forecast = resource.forecast_bps ?? resource.forecast_bytes ?? [];
    forecastChart.setData([
      forecast.map((_, index) => index * resource.forecast_interval_s),
      ...["limit", "measured"].map((amount) =>
        forecast.map(() => getKnownAmount(resource, amount)),
      ),
      resource.demand_forecast_bps ?? resource.demand_forecast_bytes ?? forecast,
      forecast,
    ]);
  }
  const path = `v1/resources/${encodeURIComponent(name).replace("%2F", "/")}`;
  pollView(async () => {
    const replies = [path, "v1/resources"].map((url) => fetchAsOperator(url, { signal }));
    const [resource, status] = await Promise.all(replies);
    showDetail(resource, status);
  }, signal);
}
