// The whole cluster: totals, problems, settings and refusals. The controllers decide what is a
// problem and whom it affects.

import { showCapacity, showResourceTable } from "./console_capacity.js";
import { createUndoButton } from "./console_commands.js";
import { fetchAsOperator, pollView } from "./console_requests.js";
import { createElement, createLink, getElement, replaceRows, updateChildren } from "./dom.js";
import { formatCount, formatIdentifier, formatRate, sumValues } from "./format.js";

const MAX_REFUSAL_ROW_COUNT = 15;
const LISTED_VIEWER_COUNT = 5;

/** @param {ClusterStatus} status */
function showTotals({ shards, regions, nodes, control_nodes: controlNodes }) {
  /** @param {keyof ShardCounts} field */
  const sumShards = (field) => sumValues(shards, (shard) => shard[field] ?? 0).toLocaleString();
  /** @param {{availability: string}[]} members */
  const countUp = (members) =>
    `${members.filter((node) => node.availability === "up").length} / ${members.length}`;
  const totals = {
    Streams: sumShards("stream_count"),
    Queued: sumShards("queued_count"),
    Paused: sumShards("paused_count"),
    Parked: sumShards("parked_count"),
    Suspended: sumShards("suspended_count"),
    Unprotected: sumValues(regions, (region) => region.unprotected_count).toLocaleString(),
    "Stalled, last minute": sumShards("stalled_count"),
    "Relays and origins up": countUp(nodes),
    "Controllers and stores up": countUp(controlNodes),
  };
  const tiles = Object.entries(totals).map(([label, value]) =>
    createElement("div", {}, createElement("strong", {}, value), createElement("small", {}, label)),
  );
  updateChildren(getElement("div", "totals"), tiles);
}

/** @param {Problem} problem @param {Set<string>} resourceNames */
function createProblemItem(problem, resourceNames) {
  const { resource: name, stream_count: count } = problem;
  const subject = resourceNames.has(name) ? createLink({ view: "resource", name }, name) : name;
  const viewers = Object.entries(problem.viewers_by_stream)
    .slice(0, LISTED_VIEWER_COUNT)
    .flatMap(([stream, viewer], index) => [
      index === 0 ? ": " : ", ",
      createLink({ view: "events", stream }, viewer || stream),
    ]);
  return createElement(
    "li",
    { className: problem.severity },
    createElement("strong", {}, subject),
    `: ${problem.problem}`,
    count > 0 ? `; affects ${formatCount(count, "viewer")}` : "",
    ...viewers,
    viewers.length > 0 && count > viewers.length / 2 ? ", …" : "",
  );
}

/** @param {ClusterStatus} status */
function showProblems({ problems, resources }) {
  const names = new Set(resources.map(({ name }) => name));
  const items = problems.map((problem) => createProblemItem(problem, names));
  updateChildren(getElement("ul", "problems"), items);
}

/** @param {Setting} setting @param {ClusterStatus} status */
function describeProgress({ kind, target, rate_bps: rate }, status) {
  const { nodes, catalog, shards, unreachable_shards: unreachableShards = [] } = status;
  if (kind === "cap") return `at ${formatRate(rate ?? 0)}`;
  if (kind !== "drain") return "";
  // The status lacks such a shard's relays, and its streams on the origins.
  if (unreachableShards.length > 0 || shards.some(({ available }) => !available)) {
    return "progress unknown: a shard has no leader";
  }
  const node = nodes.find(({ name }) => name === target);
  if (!node) return "stopped";
  const titleCount = catalog?.dependent_titles_by_origin?.[target] ?? 0;
  const streams = `${formatCount(node.stream_count, "stream")} left`;
  return titleCount > 0 ? `${streams}, ${formatCount(titleCount, "title")} to copy` : streams;
}

/** @param {ClusterStatus} status */
function showSettings(status) {
  const rows = status.settings.map((setting) => [
    setting.name,
    describeProgress(setting, status),
    createUndoButton(setting.kind, setting.target),
  ]);
  replaceRows("setting-rows", rows);
}

/** @param {ClusterStatus["refusals"]} refusals */
function showRefusals(refusals) {
  refusals.sort((left, right) => right.count - left.count);
  const rows = [...new Set(refusals.map(({ reason }) => reason))].flatMap((reason) => {
    const matches = refusals.filter((refusal) => refusal.reason === reason);
    const total = sumValues(matches, ({ count }) => count);
    const resourceRows = matches
      .filter(({ resource }) => resource)
      .map(({ resource, count }) => ["", resource, count.toLocaleString()]);
    const totalRow = [formatIdentifier(reason), "all", total.toLocaleString()];
    return [totalRow, ...resourceRows].slice(0, MAX_REFUSAL_ROW_COUNT);
  });
  replaceRows("refusal-rows", rows);
}

/** @param {AbortSignal} signal */
export function showOverview(signal) {
  const collator = new Intl.Collator("en", { numeric: true });
  const figures = getElement("div", "overview-figures");
  figures.hidden = true;
  async function updateView() {
    /** @type {ClusterStatus} */
    const status = await fetchAsOperator(`v1/resources?viewers=${LISTED_VIEWER_COUNT}`, { signal });
    status.resources.sort((left, right) => collator.compare(left.name, right.name));
    showTotals(status);
    showProblems(status);
    showCapacity(status);
    showSettings(status);
    showRefusals(status.refusals);
    getElement("input", "resource-filter").oninput = () => showResourceTable(status);
    figures.hidden = false;
  }
  pollView(updateView, signal);
}
