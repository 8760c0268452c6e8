// The whole cluster: totals, problems, settings and refusals. The controllers decide what is a
// problem and whom it affects.

import { showCapacity, showResourceTable } from "./console_capacity.js";
import { createUndoButton } from "./console_commands.js";
import { fetchAsOperator, pollView } from "./console_requests.js";
import { createElement, createLink, getElement, replaceRows, updateChildren } from "./dom.js";
import { formatCount, formatIdentifier, formatRate, sumValues } from "./format.js";

const MAX_REFUSAL_ROW_COUNT = 15;
const LISTED_VIEWER_COUNT = 5;
const MAX_LISTED_DRAIN_COUNT = 6; // A browser opens that many connections to one server.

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

/**
 * Links to the events of the first viewers.
 * @param {Record<string, string>} viewersByStream @param {number} totalCount
 */
function createViewerLinks(viewersByStream, totalCount) {
  const entries = Object.entries(viewersByStream).slice(0, LISTED_VIEWER_COUNT);
  const links = entries.flatMap(([stream, viewer], index) => [
    index === 0 ? ": " : ", ",
    createLink({ view: "events", stream }, viewer || stream),
  ]);
  return entries.length > 0 && totalCount > entries.length ? [...links, ", …"] : links;
}

/** @param {Problem} problem @param {Set<string>} resourceNames */
function createProblemItem(problem, resourceNames) {
  const { resource: name, stream_count: count } = problem;
  const subject = resourceNames.has(name) ? createLink({ view: "resource", name }, name) : name;
  return createElement(
    "li",
    { className: problem.severity },
    createElement("strong", {}, subject),
    `: ${problem.problem}`,
    count > 0 ? `; affects ${formatCount(count, "viewer")}` : "",
    ...createViewerLinks(problem.viewers_by_stream, count),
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
  return titleCount > 0 ? `${formatCount(titleCount, "title")} to copy, ${streams}` : streams;
}

/**
 * The links to the viewers that each drain waits for, by the node's name.
 * @param {ClusterStatus} status @param {AbortSignal} signal
 */
async function fetchDrainViewers({ nodes, settings }, signal) {
  const drainedNames = settings.filter(({ kind }) => kind === "drain").map(({ target }) => target);
  const requests = nodes
    .filter((node) => node.stream_count > 0 && drainedNames.includes(node.name))
    .slice(0, MAX_LISTED_DRAIN_COUNT)
    .map(async ({ name, stream_count: count }) => {
      const url = `v1/nodes/${encodeURIComponent(name)}/streams?limit=${LISTED_VIEWER_COUNT}`;
      const reply = await fetchAsOperator(url, { signal });
      return [name, createViewerLinks(reply.viewers_by_stream, count)];
    });
  /** @type {Record<string, import("./dom.js").Content[]>} */
  const linksByNode = Object.fromEntries(await Promise.all(requests));
  return new Map(Object.entries(linksByNode));
}

/** @param {ClusterStatus} status @param {Map<string, import("./dom.js").Content[]>} drainViewers */
function showSettings(status, drainViewers) {
  const rows = status.settings.map((setting) => [
    setting.name,
    createElement(
      "span",
      {},
      describeProgress(setting, status),
      ...((setting.kind === "drain" && drainViewers.get(setting.target)) || []),
    ),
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
    // The overview is of use without these lists.
    const drainViewers = await fetchDrainViewers(status, signal).catch(() => new Map());
    signal.throwIfAborted();
    status.resources.sort((left, right) => collator.compare(left.name, right.name));
    showTotals(status);
    showProblems(status);
    showCapacity(status);
    showSettings(status, drainViewers);
    showRefusals(status.refusals);
    getElement("input", "resource-filter").oninput = () => showResourceTable(status);
    figures.hidden = false;
  }
  pollView(updateView, signal);
}
